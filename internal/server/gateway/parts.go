package gateway

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cellstone/cellstone/client"
)

// maxParts bounds the objects of a JSON message, and the outer fields of a binary one. It is checked before decoding,
// because 4 MiB of empty operations would take hundreds of MiB to hold. A valid operation has at most four objects.
const maxParts = 8 * client.MaxOps

const maxImportLines = 1000

var errTooManyParts = fmt.Errorf("a request takes 1 to %d operations, a cart at most %d lines, and an import of stock at most %d",
	client.MaxOps, client.MaxCartLines, maxImportLines)

// boundedProto is the usual binary codec, but is strict, and checks maxParts. Only a message's outer fields can be lists.
type boundedProto struct{}

func (boundedProto) Name() string { return "proto" }

func (boundedProto) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (boundedProto) Unmarshal(data []byte, message any) error {
	for rest, fields := data, 0; len(rest) > 0; fields++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break // Decoding stops here too, and says why.
		}
		if fields == maxParts {
			return errTooManyParts
		}
		rest = rest[size:]
	}
	if err := proto.Unmarshal(data, message.(proto.Message)); err != nil {
		return err
	}
	return rejectGuardedAddOfNothing(message)
}

// countObjects counts the opening braces of JSON that are not in strings.
func countObjects(data []byte) (objects int) {
	quoted := false
	for i := 0; i < len(data); i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] == '"':
			quoted = !quoted
		case data[i] == '{' && !quoted:
			objects++
		}
	}
	return objects
}
