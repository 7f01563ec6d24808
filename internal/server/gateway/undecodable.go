package gateway

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A deferringCodec leaves it to guard to refuse a message that cannot be decoded. Connect would answer a codec's error by
// itself, with no outcome and no code. So the message is emptied, and carries the error in a field that no message defines.
type deferringCodec struct{ connect.Codec }

const decodingErrorField = protowire.MaxValidNumber

func (c deferringCodec) Unmarshal(data []byte, message any) error {
	if err := c.Codec.Unmarshal(data, message); err != nil {
		m := message.(proto.Message)
		proto.Reset(m)
		tag := protowire.AppendTag(nil, decodingErrorField, protowire.BytesType)
		m.ProtoReflect().SetUnknown(protowire.AppendString(tag, shortened(err.Error())))
	}
	return nil
}

func rejectUndecodable(request any) error {
	unknown := request.(proto.Message).ProtoReflect().GetUnknown()
	if number, _, size := protowire.ConsumeTag(unknown); number == decodingErrorField {
		text, _ := protowire.ConsumeString(unknown[size:])
		return invalid(text)
	}
	return nil
}
