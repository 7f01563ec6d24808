package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Protobuf's habit is to skip a field that it does not know. Here that field
// could be a misspelt condition, or a newer one, and the write would go ahead
// without it. So both encodings are read strictly.

// strictJSON also writes "applied": false, which the default would leave out,
// and the field names of the definition.
type strictJSON struct{ name string }

func (c strictJSON) Name() string { return c.name }

func (strictJSON) Marshal(message any) ([]byte, error) {
	b, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message.(proto.Message))
	return append(b, '\n'), err
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	if countObjects(data) > maxParts {
		return errTooManyParts
	}
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return err
	}
	return rejectNullGuards(data)
}

// rejectNullGuards looks for a guard that is null in valid JSON. Protobuf takes that for no guard, but it is also what
// a missing variable, or JavaScript's NaN, is encoded as.
func rejectNullGuards(data []byte) error {
	if !bytes.Contains(data, []byte("null")) {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var previous json.Token
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		// No request has a list of strings, so a string that comes just before a null is a field's name.
		if token == nil && (previous == "min" || previous == "max" || previous == "condition") {
			return fmt.Errorf("%s is null; give it a value, or leave it out", previous)
		}
		previous = token
	}
	return nil
}

func rejectUnknownFields(request any) error {
	return protorange.Range(request.(proto.Message).ProtoReflect(), func(path protopath.Values) error {
		if m, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok && len(m.GetUnknown()) > 0 {
			return invalid(fmt.Sprintf("%s has a field that this version of Cellstone does not know", m.Descriptor().Name()))
		}
		return nil
	})
}
