package wire

import (
	"bytes"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("magic: %x", Magic)
	golden.Sample(f, "frame", []byte("body"), func(body *[]byte) []byte { return Frame(KindPeer, *body) }, func(b []byte) ([]byte, error) {
		_, body, err := ReadFrame(bytes.NewReader(b))
		return body, err
	})
	golden.Sample(f, "call", CallID(300), func(id *CallID) []byte { return AppendCall(nil, *id, &kv.Command{Table: 1}) },
		golden.Reading(func(r *codec.Reader) CallID {
			id, _ := ReadCall(r)
			return id
		}))
	golden.Sample(f, "answer", CallID(300), func(id *CallID) []byte { return AppendAnswer(nil, *id, &kv.Result{More: true}) },
		golden.Reading(func(r *codec.Reader) CallID {
			id, _ := ReadAnswer(r)
			return id
		}))
}
