package job

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/cellstone/cellstone/internal/model/jsonyaml"
)

// Parse reads a valid Spec from YAML or JSON, and fills in its defaults. Its
// error is a *FieldError, with the line at fault.
func Parse(text []byte) (Spec, error) {
	root, err := oneDocument(text)
	if err != nil {
		return Spec{}, &FieldError{Problem: err.Error()}
	}
	spec, lines := Defaults(), lines{}
	err = lines.decode(root, "", reflect.ValueOf(&spec).Elem())
	if err == nil {
		spec.completeDestinations()
		err = spec.Validate()
		spec.Count = spec.Scale.Clamp(spec.Count)
	}
	if bad, ok := errors.AsType[*FieldError](err); ok {
		bad.Line = lines.of(bad.Field)
		return Spec{}, bad
	}
	return spec, err
}

func oneDocument(text []byte) (*yaml.Node, error) {
	if len(text) > MaxSize {
		return nil, fmt.Errorf("a job's file is at most %v; fetch large inputs as files", Bytes(MaxSize))
	}
	root, err := jsonyaml.Document(text)
	if root == nil && err == nil {
		return nil, errors.New("the file is empty")
	}
	return root, err
}

// lines remembers where each field was given. It walks the document itself,
// because the library names Go's types in its errors, reads 1.5 as 1 and 010 as
// 8, and gives no line for a value that a type of ours refuses.
type lines map[string]int

// of returns the line of a field, or of what should have held it.
func (l lines) of(field string) int {
	for field != "" && l[field] == 0 {
		field = field[:max(strings.LastIndexAny(field, ".["), 0)]
	}
	return l[field]
}

var wholeNumber = regexp.MustCompile(`^(0|-?[1-9][0-9]{0,15})$`)

func (l lines) decode(node *yaml.Node, field string, into reflect.Value) error {
	node = cmp.Or(node.Alias, node)
	switch t := into.Type(); {
	case jsonyaml.IsNull(node) && t == reflect.TypeFor[*TableAccess]():
		// Treating it as absent would give all the submitter's rights to a job whose last table was commented out.
		return require(false, field, "it is empty; write {} for no tables, or leave it out for the submitter's")
	case jsonyaml.IsNull(node) && slices.Contains([]reflect.Kind{reflect.Slice, reflect.Map, reflect.Pointer}, t.Kind()),
		jsonyaml.IsNull(node) && t == reflect.TypeFor[Update]():
		return nil // A heading with nothing under it.
	case jsonyaml.IsNull(node):
		return require(false, field, "it is blank, null or a comment; give it a value or leave it out, and put text such as null or #1 in quotes")
	case t.Kind() == reflect.Pointer:
		into.Set(reflect.New(t.Elem()))
		return l.decode(node, field, into.Elem())
	case t.Kind() == reflect.Struct || t.Kind() == reflect.Map:
		return l.decodeFields(node, field, into)
	case t == reflect.TypeFor[Command]() && node.Kind == yaml.ScalarNode:
		into.Set(reflect.ValueOf(Command{"/bin/sh", "-c", node.Value}))
		return require(strings.TrimSpace(node.Value) != "", field, "it is empty")
	case t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.String && node.Kind == yaml.ScalarNode && t != reflect.TypeFor[Args]():
		return l.decodeItems(&yaml.Node{Kind: yaml.SequenceNode, Content: []*yaml.Node{node}}, field, into)
	case t.Kind() == reflect.Slice:
		return l.decodeItems(node, field, into)
	}
	return decodeValue(node, field, into)
}

func decodeValue(node *yaml.Node, field string, into reflect.Value) error {
	if into.Kind() == reflect.Int {
		n, _ := strconv.ParseInt(node.Value, 10, 64) // Whatever wholeNumber matches fits.
		into.SetInt(n)
		return require(wholeNumber.MatchString(node.Value), field, "%q is not a whole number", node.Value)
	}
	err := node.Decode(into.Addr().Interface())
	if _, wrongShape := errors.AsType[*yaml.TypeError](err); wrongShape || node.Kind != yaml.ScalarNode {
		return require(false, field, "this is not the kind of value that it takes")
	}
	if mode, isMode := into.Interface().(Mode); isMode && err == nil {
		// A converter to JSON turns 0644 into 420, which is also octal.
		owner, others := mode>>6, (mode>>3|mode)&7
		return require(others&^owner == 0, field, "%s gives others a right that the owner lacks; write it in octal, as in \"0644\"", node.Value)
	}
	return require(err == nil, field, "%v", err)
}

// completeDestinations puts each file whose destination is written as a folder into that folder, under its own name.
// It is not a rule of Destination, so that a job which is already stored keeps its files where they are.
func (t *Template) completeDestinations() {
	for i, f := range t.Files {
		if strings.HasSuffix(f.To, "/") || path.Base(f.To) == "." && f.To != "" {
			t.Files[i].To = path.Join(f.To, File{Source: f.Source}.Destination())
		}
	}
}

func (l lines) decodeItems(node *yaml.Node, field string, into reflect.Value) error {
	err := require(node.Kind == yaml.SequenceNode, field, "it takes a list")
	into.Set(reflect.MakeSlice(into.Type(), len(node.Content), len(node.Content)))
	for i := 0; i < len(node.Content) && err == nil; i++ {
		item := fmt.Sprintf("%s[%d]", field, i)
		l[item] = node.Content[i].Line
		err = l.decode(node.Content[i], item, into.Index(i))
	}
	return err
}

func (l lines) decodeFields(node *yaml.Node, parent string, into reflect.Value) error {
	err := require(node.Kind == yaml.MappingNode, parent, "it takes lines of the form name: value")
	for i := 0; i < len(node.Content) && err == nil; i += 2 {
		key := node.Content[i]
		field := strings.TrimPrefix(parent+"."+key.Value, ".")
		err = require(l[field] == 0, field, "it was already given, on line %d", l[field])
		l[field] = key.Line
		err = cmp.Or(err, l.decodeField(node.Content[i+1], field, key.Value, into))
	}
	return err
}

func (l lines) decodeField(node *yaml.Node, field, key string, into reflect.Value) error {
	if into.Kind() == reflect.Map {
		if into.IsNil() {
			into.Set(reflect.MakeMap(into.Type()))
		}
		value := reflect.New(into.Type().Elem()).Elem()
		err := l.decode(node, field, value)
		into.SetMapIndex(reflect.ValueOf(key), value)
		return err
	}
	notInFiles := func(f reflect.StructField) bool { return f.Anonymous || f.Tag.Get("file") == "-" }
	fields := slices.DeleteFunc(reflect.VisibleFields(into.Type()), notInFiles)
	var names []string
	for _, f := range fields {
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		if name == key {
			value := into.FieldByIndex(f.Index)
			if err := l.decode(node, field, value); err != nil {
				return err
			}
			return require(!zeroStandsForDefault(f) || !value.IsZero(), field, "it cannot be zero or empty; leave it out for its default")
		}
		names = append(names, name)
	}
	return require(false, field, "unknown field; the fields here are %s", strings.Join(names, ", "))
}

// zeroStandsForDefault reports whether a field that is zero would be taken for one that was left out. A cpu or a memory
// of zero does mean no limit, as it does elsewhere, and a field that is tagged so does mean zero.
func zeroStandsForDefault(f reflect.StructField) bool {
	plain := slices.Contains([]reflect.Type{
		reflect.TypeFor[string](), reflect.TypeFor[int](), reflect.TypeFor[Duration](), reflect.TypeFor[Mode](),
	}, f.Type)
	return plain && strings.HasSuffix(f.Tag.Get("json"), ",omitempty") && f.Tag.Get("file") != "zero"
}
