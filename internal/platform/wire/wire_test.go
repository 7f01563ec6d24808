package wire

import (
	"bytes"
	"context"
	"errors"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestAnyDamageToAFrameIsNoticed(t *testing.T) {
	frame := Frame(KindCommands, []byte("the body"))
	if kind, body, err := ReadFrame(bytes.NewReader(frame)); err != nil || kind != KindCommands || string(body) != "the body" {
		t.Fatalf("got %v, %q, %v", kind, body, err)
	}
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, _, err := ReadFrame(bytes.NewReader(damaged)); err == nil {
			t.Errorf("bit %d was flipped unnoticed", bit)
		}
	}
	for n := range frame {
		if _, _, err := ReadFrame(bytes.NewReader(frame[:n])); err == nil {
			t.Errorf("the first %d bytes passed for a frame", n)
		}
	}
}

func TestSizeLimits(t *testing.T) {
	if _, _, err := ReadFrame(bytes.NewReader(Frame(KindPeer, make([]byte, MaxFrameSize+1)))); !errors.Is(err, ErrMalformed) {
		t.Errorf("a frame that is too long: got %v", err)
	}
	hello := JSONFrame(KindHello, Hello{Token: strings.Repeat("x", maxHelloSize)})
	if _, err := ReadHello(bytes.NewReader(append([]byte(Magic), hello...))); !errors.Is(err, ErrMalformed) {
		t.Errorf("a hello that is too long: got %v", err)
	}
}

func TestCallsAndAnswersRoundTrip(t *testing.T) {
	cmd := kv.Command{Table: 3, ID: kv.RequestID{Born: 1, Session: 2, Seq: 3}, Ops: []kv.Op{{Kind: kv.Add, Key: []byte("k"), By: -1}}}
	res := kv.Result{Items: []kv.Item{{Found: true, Value: []byte("4")}}}
	b := AppendEncodedCall(AppendCall(nil, 1, &cmd), 1<<40, &cmd, kv.AppendOps(nil, cmd.Ops))
	r := codec.NewReader(AppendAnswer(b, 9, &res))
	for _, want := range []CallID{1, 1 << 40} {
		if call, got := ReadCall(r); call != want || !reflect.DeepEqual(got, cmd) {
			t.Errorf("got call %d: %+v", call, got)
		}
	}
	if call, got := ReadAnswer(r); call != 9 || !reflect.DeepEqual(got, res) || r.Finish() != nil {
		t.Errorf("got answer %d: %+v, %v", call, got, r.Err())
	}
}

func TestConnect(t *testing.T) {
	for name, tc := range map[string]struct {
		reply func(net.Conn)
		want  error
	}{
		"welcome":   {func(c net.Conn) { Welcome(c) }, nil},
		"rejection": {func(c net.Conn) { Reject(c, RejectToken, "no") }, &Rejection{Code: RejectToken, Message: "no"}},
		"nonsense":  {func(c net.Conn) { c.Write(Frame(KindResults, nil)) }, ErrMalformed},
		"silence":   {func(net.Conn) {}, context.DeadlineExceeded},
	} {
		bubble.Test(t, func(t *testing.T) {
			dial := func(context.Context, string) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go func() {
					if hello, err := ReadHello(ours); err != nil || hello != (Hello{Version: ClientVersion, Token: "t"}) {
						t.Errorf("%s: got hello %+v, %v", name, hello, err)
					}
					tc.reply(ours)
				}()
				return theirs, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := Connect(ctx, dial, "node", Hello{Token: "t"}); !reflect.DeepEqual(err, tc.want) {
				t.Errorf("%s: got %v, want %v", name, err, tc.want)
			}
		})
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(Frame(KindWelcome, nil))
	f.Add(JSONFrame(KindLocate, Locate{Table: "default"}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if kind, body, err := ReadFrame(bytes.NewReader(input)); err == nil && !bytes.HasPrefix(input, Frame(kind, body)) {
			t.Fatalf("%x was read as kind %d and body %x", input, kind, body)
		}
	})
}

// FuzzBodies gets past the checksum, which a fuzzer would not guess.
func FuzzBodies(f *testing.F) {
	f.Add([]byte(`{"version":1,"purpose":"client"}`))
	f.Add([]byte(`{"code":"not_ready"}`))
	f.Add(AppendCall(nil, 1, &kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte("k")}}}))
	f.Add(AppendAnswer(nil, 1, &kv.Result{Items: []kv.Item{{Found: true}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := ReadHello(bytes.NewReader(append([]byte(Magic), Frame(KindHello, body)...))); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("a hello failed with %v", err)
		}
		if ParseRejection(body) == nil {
			t.Fatal("a rejection was no error")
		}
		for _, read := range []func(*codec.Reader){func(r *codec.Reader) { ReadCall(r) }, func(r *codec.Reader) { ReadAnswer(r) }} {
			for r, n := codec.NewReader(body), 0; r.More(); n++ {
				if read(r); n > len(body) {
					t.Fatal("a decoder made no progress")
				}
			}
		}
	})
}
