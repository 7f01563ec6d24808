package adminapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// rejectGaps looks in a request's JSON for what a missing variable leaves, and what encoding/json would read as a zero.
// A larger body than MaxRequestSize is a program's bulk data, and is not read twice.
func rejectGaps(body []byte, request any) error {
	into := reflect.TypeOf(request).Elem()
	hasRequired := into.Kind() == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(into), isRequired)
	if len(body) > MaxRequestSize || !hasRequired && !bytes.Contains(body, []byte("null")) {
		return nil
	}
	var written any
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if err := decoder.Decode(&written); err != nil || written == nil {
		return err // A body that is null is the same as none.
	}
	return findGap(written, into, "the request")
}

func isRequired(field reflect.StructField) bool { return field.Tag.Get("request") == "required" }

// findGap compares what was written with the type that it was read into. It allows a null where Go's encoder sends one:
// for an empty list or map, and for a nil pointer.
func findGap(written any, into reflect.Type, name string) (err error) {
	kind := into.Kind()
	if written == nil && !slices.Contains([]reflect.Kind{reflect.Slice, reflect.Map, reflect.Pointer, reflect.Interface}, kind) {
		return nullError(name)
	}
	list, _ := written.([]any)
	object, isObject := written.(map[string]any)
	switch {
	case written == nil || into == reflect.TypeFor[json.RawMessage]():
	case kind == reflect.Pointer:
		return findGap(written, into.Elem(), name)
	case kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		for _, item := range list {
			err = cmp.Or(err, findGap(item, into.Elem(), "an item of "+name))
		}
		for _, item := range object {
			err = cmp.Or(err, findGap(item, into.Elem(), "an item of "+name))
		}
	case kind == reflect.Struct && isObject:
		for _, field := range reflect.VisibleFields(into) {
			err = cmp.Or(err, findGapInField(object, field))
		}
	}
	return err
}

func findGapInField(object map[string]any, field reflect.StructField) error {
	name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
	name = cmp.Or(name, field.Name)
	written, given := object[name]
	switch {
	case !given && isRequired(field):
		return fmt.Errorf("it needs %s", name)
	case !given:
		return nil
	case written == nil && field.Type.Kind() == reflect.Pointer && strings.Contains(options, "omit"):
		return nullError(name)
	}
	return findGap(written, field.Type, name)
}

func nullError(name string) error {
	return fmt.Errorf("%s is null; give it a value, or leave it out", name)
}
