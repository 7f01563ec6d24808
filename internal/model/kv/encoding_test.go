package kv

import (
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
)

var sampleCommands = []Command{
	{Table: 1, Ops: []Op{{Kind: Get, Key: []byte("k")}}},
	{Table: 2, Ops: []Op{{Kind: Scan, Key: []byte("{t}"), After: []byte("{t}a"), Limit: 10}}},
	{Table: 3, ID: RequestID{Born: 1e6, Session: 7, Seq: 9}, Ops: []Op{
		{Kind: Put, Key: []byte("{t}a"), Value: []byte("v"), TTL: time.Second, If: Condition{Test: IfVersion, Version: 5}},
		{Kind: Add, Key: []byte("{t}b"), By: -2, Guard: Guard{HasMin: true, HasMax: true, Min: -1, Max: 8}},
		{Kind: Delete, Key: []byte("{t}c"), If: Condition{Test: IfValue, Value: []byte("w")}},
	}},
	{Table: 4, Ops: []Op{{Kind: Add, Key: []byte("k"), Until: 1e6, Guard: Guard{Canonical: true}}}},
}

var sampleResults = []Result{
	{Code: Moved},
	{Code: ClockSkew, Now: 1e6, Detail: "why"},
	{Code: ConditionFailed, FailedOp: 2, Duplicate: true, Items: []Item{{}}},
	{More: true, Items: []Item{{Found: true, Key: []byte("k"), Value: []byte("v"), Version: 5, Expires: 6}}},
	{DisksExhausted: true, Items: []Item{{}}},
}

func checkRoundTrip[T any](t *testing.T, v T, encode func([]byte, *T) []byte, decode func(*codec.Reader) T) {
	t.Helper()
	b := encode(nil, &v)
	r := codec.NewReader(b)
	if got := decode(r); r.Finish() != nil || !reflect.DeepEqual(got, v) {
		t.Fatalf("%+v reads back as %+v, with error %v", v, got, r.Err())
	}
	r = codec.NewReader(b[:len(b)-1])
	if decode(r); r.Err() == nil {
		t.Fatalf("%+v decodes without its last byte", v)
	}
}

func TestRoundTrip(t *testing.T) {
	for _, cmd := range sampleCommands {
		checkRoundTrip(t, cmd, AppendCommand, ReadCommand)
	}
	for _, res := range sampleResults {
		checkRoundTrip(t, res, AppendResult, ReadResult)
	}
}

// Old clients send these bytes, and retry records on disk hold them.
func TestFormatIsStable(t *testing.T) {
	for got, want := range map[string]string{
		hex.EncodeToString(AppendCommand(nil, &sampleCommands[2])): "010380897a000000000000000709031903047b747d610176030a0080a8d6b9072605047b747d620301100804047b747d6304000177",
		hex.EncodeToString(AppendResult(nil, &sampleResults[3])):   "0100011f016b01760a0c",
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestUnknownFlagsAndCodesAreRejected(t *testing.T) {
	for name, tc := range map[string]struct {
		input []byte
		read  func(*codec.Reader)
	}{
		"command flag": {append(codec.AppendUint(nil, commandFlags+1), 1, 0), func(r *codec.Reader) { ReadCommand(r) }},
		"op flag":      {append(codec.AppendUint([]byte{0, 1, 1}, opFlags+1), 1, 0), func(r *codec.Reader) { ReadCommand(r) }},
		"result flag":  {append(codec.AppendUint(nil, resultFlags+1), 0, 0), func(r *codec.Reader) { ReadResult(r) }},
		"item flag":    {[]byte{0, 0, 1, itemFlags + 1}, func(r *codec.Reader) { ReadResult(r) }},
		"code":         {[]byte{0, byte(codeCount), 0}, func(r *codec.Reader) { ReadResult(r) }},
	} {
		r := codec.NewReader(tc.input)
		if tc.read(r); r.Err() == nil {
			t.Errorf("an unknown %s was accepted", name)
		}
	}
}

func FuzzReadCommand(f *testing.F) {
	for _, cmd := range sampleCommands {
		f.Add(AppendCommand(nil, &cmd))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		r := codec.NewReader(input)
		cmd := ReadCommand(r)
		if r.Err() != nil || cmd.Validate() != nil {
			return
		}
		cmd.Position()
		// Encoding drops fields that mean nothing to their op. The rest must survive.
		checkRoundTrip(t, ReadCommand(codec.NewReader(AppendCommand(nil, &cmd))), AppendCommand, ReadCommand)
	})
}

func FuzzReadResult(f *testing.F) {
	for _, res := range sampleResults {
		f.Add(AppendResult(nil, &res))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		r := codec.NewReader(input)
		res := ReadResult(r)
		if res.Code.String() == "" {
			t.Fatalf("code %d has no name", res.Code)
		}
		if r.Err() == nil {
			checkRoundTrip(t, res, AppendResult, ReadResult)
		}
	})
}

func FuzzRequestIDText(f *testing.F) {
	f.Add(int64(1e15), uint64(7), uint64(9), "order-17")
	f.Add(int64(-1), ^uint64(0), uint64(0), datedPrefix+"AAAA")
	f.Fuzz(func(t *testing.T, born int64, session, seq uint64, suffix string) {
		id := RequestID{Timestamp(born), session, seq}
		if got := ParseRequestID(id.String()); got != id {
			t.Fatalf("%+v reads back as %+v", id, got)
		}
		// Callers derive IDs from one another. Each must be an ID of its own.
		if derived := ParseRequestID(id.String() + suffix); suffix != "" && (derived == id || derived.Dated() || derived.IsZero()) {
			t.Fatalf("%+v with the suffix %q reads as %+v", id, suffix, derived)
		}
	})
}
