// Package wire frames the traffic on Cellstone's own connections, and defines
// what a client and a node say to each other.
//
// A connection opens with Magic, which lets a node serve this protocol and
// HTTP on one port. Then come frames: a length, a checksum, a kind and a body.
// A frame that fails its checksum ends the connection.
package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// MaxFrameSize bounds a frame's body, and so what a peer can make us allocate.
const MaxFrameSize = 8 << 20

// Senders put many messages in one frame, and close it once it has passed a size of their choice. The last message
// may thus begin just short of that size, and these two limits together keep the frame within MaxFrameSize.
const (
	// MaxOpenFrameSize is the most that a frame may hold while it is still open for another message.
	MaxOpenFrameSize = 1 << 20

	// MaxMessageSize bounds one encoded command, result or message to a peer.
	MaxMessageSize = MaxFrameSize - MaxOpenFrameSize - 64 // The rest is for a call's ID.
)

// HeaderSize is the number of bytes before a frame's body. The last of them is its kind.
const HeaderSize = 4 + 4 + 1

// ErrMalformed reports a frame that is too long, damaged or out of place.
var ErrMalformed = errors.New("malformed frame")

// A Kind says what a frame's body holds.
type Kind uint8

// The values are part of the wire format.
const (
	KindHello     Kind = iota + 1 // Hello, as JSON.
	KindWelcome                   // Empty, or a stamp: see WelcomeStamped.
	KindError                     // Rejection, as JSON. The sender then hangs up.
	KindCommands                  // See AppendCall.
	KindResults                   // See AppendAnswer.
	KindLocate                    // Locate, as JSON.
	KindRoutes                    // Routes, as JSON.
	KindPeer                      // Messages between two nodes' replicas.
	KindPing                      // Empty. A node sends a client's or a peer's back.
	KindProcesses                 // The latest process of each node, as JSON. It opens a conversation between peers.
	KindSkip                      // The number, in its conversation, of the next frame on this connection between peers. It has 8 bytes.
	KindGoodbye                   // Empty. It ends one connection between peers, and not their conversation.
	KindPart                      // A piece of a numbered frame between peers. It came with protocol 15.
)

// StartFrame appends the header of a frame to b. The caller appends the body,
// and passes the whole frame to SealFrame.
func StartFrame(b []byte, kind Kind) []byte {
	return append(b, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind))
}

// SealFrame fills in the length and checksum of frame, and returns it.
func SealFrame(frame []byte) []byte {
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-HeaderSize))
	binary.BigEndian.PutUint32(frame[4:], codec.Checksum(0, frame[8:]))
	return frame
}

// Frame returns a sealed frame with a copy of body.
func Frame(kind Kind, body []byte) []byte {
	return SealFrame(append(StartFrame(make([]byte, 0, HeaderSize+len(body)), kind), body...))
}

// JSONFrame returns a sealed frame whose body is v, which must be plain data.
func JSONFrame(kind Kind, v any) []byte {
	body, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("wire: %T is not plain data: %v", v, err))
	}
	return Frame(kind, body)
}

// DecodeStrictJSON reads the body of a JSON frame, and refuses a field that v does not have.
func DecodeStrictJSON(body []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("the frame goes on after its JSON value")
	}
	return nil
}

// ReadFrame reads one frame. The body is newly allocated, so what is decoded
// from it may be kept.
func ReadFrame(r io.Reader) (Kind, []byte, error) { return readFrame(r, MaxFrameSize) }

// SmallFrameBuffer is the size of a buffer that holds any frame for which a FrameMemory reserves nothing.
const SmallFrameBuffer = HeaderSize + smallFrame

// PeekFrame returns nil once a whole frame is in r's buffer, and bufio.ErrBufferFull if the next cannot fit there.
func PeekFrame(r *bufio.Reader) error {
	header, err := r.Peek(HeaderSize)
	if err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header)
	if size > uint32(r.Size()-HeaderSize) {
		return bufio.ErrBufferFull
	}
	_, err = r.Peek(HeaderSize + int(size))
	return err
}

func readFrame(r io.Reader, limit uint32) (Kind, []byte, error) {
	header, err := readHeader(r, limit)
	if err != nil {
		return 0, nil, err
	}
	body, err := header.readBody(r)
	if err != nil {
		return 0, nil, err
	}
	return header.kind, body, nil
}

// A frameHeader describes the body that follows it.
type frameHeader struct {
	size         uint32
	checksum     uint32 // Of the kind and the body.
	kind         Kind
	kindChecksum uint32 // Of the kind alone.
}

func readHeader(r io.Reader, limit uint32) (frameHeader, error) {
	var raw [HeaderSize]byte
	if _, err := io.ReadFull(r, raw[:]); err != nil {
		return frameHeader{}, err
	}
	size := binary.BigEndian.Uint32(raw[:])
	if size > limit {
		return frameHeader{}, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrMalformed, size, limit)
	}
	return frameHeader{
		size: size, checksum: binary.BigEndian.Uint32(raw[4:]),
		kind: Kind(raw[8]), kindChecksum: codec.Checksum(0, raw[8:]),
	}, nil
}

func (h frameHeader) readBody(r io.Reader) ([]byte, error) {
	body := make([]byte, h.size)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	return body, h.verify(body)
}

func (h frameHeader) verify(body []byte) error {
	if codec.Checksum(h.kindChecksum, body) != h.checksum {
		return fmt.Errorf("%w: wrong checksum", ErrMalformed)
	}
	return nil
}
