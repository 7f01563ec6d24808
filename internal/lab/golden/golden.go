// Package golden pins what nodes store and send, so that no format changes by accident.
// A test writes samples to a File, which must then equal testdata/TESTNAME.golden. The flag -rewrite rewrites that file.
// A new one starts as the two lines "pinned" and "----".
package golden

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/model/codec"
)

const advice = `A stored or sent format has changed. Follow "Changing a format after a release" in docs/reference/formats.md before you use -rewrite.`

// A File collects one test's samples.
type File struct {
	t    *testing.T
	text strings.Builder
}

// New returns an empty file. The caller defers Check.
func New(t *testing.T) *File {
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(advice)
		}
	})
	return &File{t: t}
}

// Check compares the samples with the pinned ones.
func (f *File) Check() {
	if !f.t.Failed() {
		path := filepath.Join("testdata", f.t.Name()+".golden")
		datadriven.RunTest(f.t, path, func(*testing.T, *datadriven.TestData) string { return f.text.String() })
	}
}

// Linef pins a line of text.
func (f *File) Linef(format string, args ...any) { fmt.Fprintf(&f.text, format+"\n", args...) }

// Sample pins a value's encoding, and checks that it decodes to a value with the same encoding.
// It also pins the checksum of the encoding with each field cleared in turn, which ties each flag's bit to its meaning.
func Sample[T any](f *File, name string, value T, encode func(*T) []byte, decode func([]byte) (T, error)) {
	f.t.Helper()
	checkDecodes := func(name string, encoded []byte) {
		if decoded, err := decode(encoded); err != nil {
			f.t.Errorf("%s does not decode: %v", name, err)
		} else if again := encode(&decoded); !bytes.Equal(again, encoded) {
			f.t.Errorf("%s is\n%x, but decodes to a value that is\n%x", name, encoded, again)
		}
	}
	whole := encode(&value)
	f.Linef("%s: %x", name, whole)
	checkDecodes(name, whole)

	walk(reflect.ValueOf(&value).Elem(), "", func(field reflect.Value, path string) {
		if !isScalar(field) || field.IsZero() {
			return
		}
		saved := reflect.ValueOf(field.Interface())
		field.SetZero()
		if encoded := encode(&value); !bytes.Equal(encoded, whole) {
			f.Linef("  without %s: %08x", path, codec.Checksum(0, encoded))
			if field.Kind() == reflect.Bool { // A decoder may require any other field.
				checkDecodes(name+" without "+path, encoded)
			}
		}
		field.Set(saved)
	})
}

// Appending makes an encoder for Sample of a function that appends.
func Appending[T any](appendTo func([]byte, *T) []byte) func(*T) []byte {
	return func(value *T) []byte { return appendTo(nil, value) }
}

// Reading makes a decoder for Sample of a function that reads, which must use every byte.
func Reading[T any](read func(*codec.Reader) T) func([]byte) (T, error) {
	return func(encoded []byte) (T, error) {
		r := codec.NewReader(encoded)
		value := read(r)
		return value, r.Finish()
	}
}

// Full returns a value with every field set, so that a new field joins its sample unasked.
// A field's value depends only on its path. Each slice has one element.
func Full[T any]() (value T) {
	walk(reflect.ValueOf(&value).Elem(), "", func(field reflect.Value, path string) {
		hash := codec.Checksum(0, []byte(path))
		switch kind := field.Kind(); {
		case kind == reflect.Bool:
			field.SetBool(true)
		case kind == reflect.Uint8: // Usually an enumeration.
			field.SetUint(1)
		case kind == reflect.Int: // Usually a count, which decoders limit.
			field.SetInt(int64(1 + hash%60))
		case field.CanInt():
			field.SetInt(int64(1 + hash>>12))
		case field.CanUint():
			field.SetUint(uint64(1 + hash>>12))
		case isScalar(field):
			field.Set(reflect.ValueOf(fmt.Sprintf("%04x", hash>>16)).Convert(field.Type()))
		case kind == reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		case kind == reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		}
	})
	return value
}

// isScalar reports whether v is a boolean, an integer, a string or bytes.
func isScalar(v reflect.Value) bool {
	isBytes := v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8
	return isBytes || v.Kind() == reflect.Bool || v.Kind() == reflect.String || v.CanInt() || v.CanUint()
}

// walk visits v and then all that it holds. Unexported fields can be set too.
func walk(v reflect.Value, path string, visit func(v reflect.Value, path string)) {
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
	visit(v, path)
	switch kind := v.Kind(); {
	case isScalar(v):
	case kind == reflect.Pointer && !v.IsNil():
		walk(v.Elem(), path, visit)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			walk(v.Field(i), path+"."+v.Type().Field(i).Name, visit)
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			walk(v.Index(i), fmt.Sprintf("%s[%d]", path, i), visit)
		}
	}
}
