package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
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
	addsZero := hasAdd(message, func(add *pb.AddRequest) bool { return add.By == 0 })
	if !addsZero && !bytes.Contains(data, []byte("null")) {
		return nil
	}
	var written any
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if err := decoder.Decode(&written); err != nil {
		return err
	}
	_, isAdd := message.(*pb.AddRequest)
	return rejectGaps(written, isAdd)
}

// mayBeNull lists the fields whose absence can change no key and weaken no read. A loop over the pages of a scan
// naturally begins with a null. Both of JSON's spellings of a name are here.
var mayBeNull = []string{"after", "after_bytes", "afterBytes", "limit", "remote"}

// rejectGaps looks in a valid message, as JSON spelt it, for what a missing variable leaves: a null, which is also how
// JavaScript sends NaN, or an add without an amount. Protobuf would read those as no guard, no expiry, or an amount of 0.
func rejectGaps(written any, isAdd bool) error {
	switch written := written.(type) {
	case []any:
		for _, item := range written {
			if err := rejectGaps(item, false); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(written)) {
			if written[name] == nil && !slices.Contains(mayBeNull, name) {
				return fmt.Errorf("%s is null; give it a value, or leave it out", name)
			}
			if err := rejectGaps(written[name], name == "add"); err != nil {
				return err
			}
		}
		if isAdd && written["by"] == nil {
			return errors.New("an add needs by")
		}
	}
	return nil
}

// rejectGuardedAddOfNothing is for the binary encoding, in which an amount of 0 cannot be told from none. A plain add of 0
// has its uses, but with a guard it would answer that stock was taken when none was.
func rejectGuardedAddOfNothing(message any) error {
	if hasAdd(message, func(add *pb.AddRequest) bool {
		return add.By == 0 && !add.AllowZero && (add.Min != nil || add.Max != nil)
	}) {
		return errors.New("an add with a min or a max needs a by that is not 0, or allow_zero, because gRPC cannot tell 0 from none")
	}
	return nil
}

// hasAdd reports whether a message is, or holds, an add that matches.
func hasAdd(message any, matches func(*pb.AddRequest) bool) bool {
	switch message := message.(type) {
	case *pb.AddRequest:
		return message != nil && matches(message)
	case interface{ GetOps() []*pb.Op }:
		return slices.ContainsFunc(message.GetOps(), func(op *pb.Op) bool { return hasAdd(op.GetAdd(), matches) })
	}
	return false
}

// rejectUnknownFields does not use package protorange, which costs more than all the rest of decoding. No request has a map.
func rejectUnknownFields(m protoreflect.Message) (err error) {
	if len(m.GetUnknown()) > 0 {
		return invalid(fmt.Sprintf("%s has a field that this version of Cellstone does not know", m.Descriptor().Name()))
	}
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && err == nil; i++ {
		switch field := fields.Get(i); {
		case field.Message() == nil || field.IsMap() || !m.Has(field):
		case field.IsList():
			for list, j := m.Get(field).List(), 0; j < list.Len() && err == nil; j++ {
				err = rejectUnknownFields(list.Get(j).Message())
			}
		default:
			err = rejectUnknownFields(m.Get(field).Message())
		}
	}
	return err
}
