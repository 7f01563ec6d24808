package wire

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/model/release"
)

// Magic opens every connection. No HTTP request or TLS record starts with its
// first byte.
const Magic = "\xceLLS"

// ClientVersion is built into users' programs, which take any other for a permanent error. So it stays, and a node sends
// a client nothing that the first client of this version cannot read. Package released tests that. The protocol
// between nodes has numbers of its own: see package release.
const ClientVersion = 11

const maxHelloSize = 16 << 10

// A DialFunc opens a connection. It is the seam for TLS and for the faults of
// a local fleet.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// DialTCP is the plain DialFunc.
func DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{ControlContext: Prepare}).DialContext(ctx, "tcp", addr)
}

type preparationKey struct{}

// WithPreparation asks the DialFunc that is given ctx to pass its socket to prepare,
// before it connects.
func WithPreparation(ctx context.Context, prepare func(socket uintptr) error) context.Context {
	return context.WithValue(ctx, preparationKey{}, prepare)
}

// Prepare is a net.Dialer's ControlContext that honours WithPreparation.
func Prepare(ctx context.Context, _, _ string, raw syscall.RawConn) (err error) {
	if prepare, ok := ctx.Value(preparationKey{}).(func(uintptr) error); ok {
		raw.Control(func(socket uintptr) { err = prepare(socket) })
	}
	return err
}

type clockKey struct{}

// WithClock makes the Connect that is given ctx check certificates by now, in place of the machine's clock.
func WithClock(ctx context.Context, now func() time.Time) context.Context {
	return context.WithValue(ctx, clockKey{}, now)
}

func clockOf(ctx context.Context) func() time.Time {
	if now, ok := ctx.Value(clockKey{}).(func() time.Time); ok {
		return now
	}
	return time.Now
}

// A Purpose says what a connection will carry.
type Purpose string

// The purposes that a node serves.
const (
	ForClient Purpose = "client"
	ForAgent  Purpose = "agent" // As ForClient, but with internal commands and system tables.
	ForPeer   Purpose = "peer"
)

// IsBetweenNodes reports whether only a node may dial for this purpose.
func (p Purpose) IsBetweenNodes() bool { return p == ForAgent || p == ForPeer }

// Hello is the dialer's first frame.
type Hello struct {
	Version int     `json:"version"`
	Purpose Purpose `json:"purpose"`
	Token   string  `json:"token,omitempty"`

	// CellID, if set, is the cell that the dialer expects. Ports get reused,
	// and another cell's node must not answer for this one.
	CellID string `json:"cell_id,omitempty"`
	Cell   string `json:"cell,omitempty"` // Likewise, for a dialer that knows only the name.

	// Between nodes, Version is the dialer's fence, and these are the rest of its release.Protocols.
	Newest release.Protocol `json:"newest,omitempty"`
	Active release.Protocol `json:"active,omitempty"`

	// Between nodes only.
	Fleet string `json:"fleet,omitempty"` // The dialer's, if it knows it. A node of any other fleet rejects the hello.
	From  uint32 `json:"from,omitempty"`
	To    uint32 `json:"to,omitempty"`
	Addr  string `json:"addr,omitempty"` // Where the dialer listens.
	Boot  int64  `json:"boot,omitempty"` // Which run of the dialer's process this is: a cell.Boot.

	// Conversation is a random number that the connections of one conversation between peers share. All but the first are Spare.
	Conversation uint64 `json:"conversation,omitempty"`
	Spare        bool   `json:"spare,omitempty"`

	// RelayTo, if set, asks the node to pass the connection on to the node at this address, which the dialer cannot
	// reach directly. Cell and CellID then describe that node. With ForClient it needs Tunnel, and leads only to
	// a node of the cell that has CellID.
	RelayTo string `json:"relay_to,omitempty"`

	// Tunnel, with RelayTo, asks the node to say no hello to the target. The dialer then opens the connection itself.
	Tunnel bool `json:"tunnel,omitempty"`
}

// Protocols describes a dialer that is a node.
func (h Hello) Protocols() release.Protocols {
	fenced := release.Protocol(h.Version)
	return release.Protocols{Newest: max(h.Newest, fenced), Stage: release.Stage{Fenced: fenced, Active: h.Active}}
}

// IsCompatible reports whether this process and the dialer understand each other.
func (h Hello) IsCompatible() bool {
	if h.Purpose.IsBetweenNodes() {
		return release.Own().CanTalkTo(h.Protocols())
	}
	return h.Version == ClientVersion
}

// A Rejection is why a node hung up.
type Rejection struct {
	Code    string `json:"code"`
	Message string `json:"message"`

	// With RejectSuperseded, these are the Boot and the address of the later process.
	Boot int64  `json:"boot,omitempty"`
	Addr string `json:"addr,omitempty"`
}

// The codes of a Rejection. Only RejectNotReady passes by itself.
const (
	RejectVersion   = "unsupported_version"
	RejectToken     = "unauthenticated"
	RejectForbidden = "forbidden"
	RejectWrongNode = "wrong_node"
	RejectNotReady  = "not_ready"
	RejectMalformed = "malformed_frame"

	RejectSuperseded = "superseded" // The dialer's node has a later process.
)

func (r *Rejection) Error() string { return fmt.Sprintf("%s (%s)", r.Message, r.Code) }

// ParseRejection returns the error in the body of a KindError frame.
func ParseRejection(body []byte) error {
	rejection := new(Rejection)
	if json.Unmarshal(body, rejection) != nil {
		return ErrMalformed
	}
	return rejection
}

// Connect dials addr and says hello. It returns once the node has accepted;
// if the node declines, the error is a *Rejection. It speaks TLS if the token has a Pin.
func Connect(ctx context.Context, dial DialFunc, addr string, hello Hello) (net.Conn, error) {
	conn, _, err := ConnectStamped(ctx, dial, addr, hello)
	return conn, err
}

// Tunnel returns a dial whose connections go through a relay, which only copies their bytes. The hello is the target's.
func Tunnel(dial DialFunc, relay string, hello Hello) DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		onward := hello
		onward.RelayTo, onward.Tunnel = addr, true
		tunnel, err := Connect(ctx, dial, relay, onward)
		if err != nil { // The relay's rejection is not the node's.
			return nil, errors.New("no tunnel through " + relay + ": " + err.Error())
		}
		return tunnel, nil
	}
}

// ConnectStamped is Connect, and also returns the stamp that the other end gave to WelcomeStamped, or zero.
func ConnectStamped(ctx context.Context, dial DialFunc, addr string, hello Hello) (_ net.Conn, stamp int64, _ error) {
	if pin := PinIn(hello.Token); pin != "" {
		dial = Secured(dial, pin.ConfigAt(clockOf(ctx)))
	}
	conn, err := dial(ctx, addr)
	if err != nil {
		return nil, 0, err
	}
	disarm := context.AfterFunc(ctx, func() { conn.Close() })
	stamp, err = greet(conn, hello)
	if !disarm() {
		return nil, 0, ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, 0, err
	}
	return conn, stamp, nil
}

func greet(conn net.Conn, hello Hello) (stamp int64, _ error) {
	hello.Version = ClientVersion
	if own := release.Own(); hello.Purpose.IsBetweenNodes() {
		hello.Version, hello.Newest, hello.Active = int(own.Fenced), own.Newest, own.Active
	}
	if _, err := conn.Write(append([]byte(Magic), JSONFrame(KindHello, hello)...)); err != nil {
		return 0, err
	}
	switch kind, body, err := readFrame(conn, maxHelloSize); {
	case err != nil:
		return 0, err
	case kind == KindError:
		return 0, ParseRejection(body)
	case kind != KindWelcome:
		return 0, ErrMalformed
	case len(body) == 8:
		return int64(binary.BigEndian.Uint64(body)), nil
	}
	return 0, nil
}

// ReadHello reads the opening of a connection, Magic included. The caller then
// answers with Welcome or Reject.
func ReadHello(r io.Reader) (Hello, error) {
	var magic [len(Magic)]byte
	if _, err := io.ReadFull(r, magic[:]); err != nil {
		return Hello{}, err
	}
	if string(magic[:]) != Magic {
		return Hello{}, fmt.Errorf("%w: not Cellstone's protocol", ErrMalformed)
	}
	kind, body, err := readFrame(r, maxHelloSize)
	if err != nil {
		return Hello{}, err
	}
	var hello Hello
	if kind != KindHello || json.Unmarshal(body, &hello) != nil {
		return Hello{}, fmt.Errorf("%w: expected a hello", ErrMalformed)
	}
	// A hello of another version may have other fields. The caller rejects it, and names the version.
	if err := DecodeStrictJSON(body, new(Hello)); err != nil && hello.IsCompatible() {
		return Hello{}, fmt.Errorf("%w: cannot read the hello: %v", ErrMalformed, err)
	}
	return hello, nil
}

// Welcome accepts a hello.
func Welcome(conn net.Conn) error {
	_, err := conn.Write(Frame(KindWelcome, nil))
	return err
}

// WelcomeStamped accepts a hello. The stamp tells a peer the Boot of the process that it has reached, and a client the cell
// time, or zero if that is not agreed yet.
func WelcomeStamped(conn net.Conn, stamp int64) error {
	_, err := conn.Write(Frame(KindWelcome, binary.BigEndian.AppendUint64(nil, uint64(stamp))))
	return err
}

// Reject tells the other end why, if it will listen, and hangs up.
func Reject(conn net.Conn, code, message string) {
	Rejection{Code: code, Message: message}.Send(conn)
}

// Send is Reject, for a rejection that has more than a code and a message.
func (r Rejection) Send(conn net.Conn) {
	conn.SetWriteDeadline(time.Now().Add(time.Second))
	conn.Write(JSONFrame(KindError, r))
	conn.Close()
}
