package kv

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	command := golden.Full[Command]()
	command.Ops[0].Kind = Scan // Only a scan has every field.
	golden.Sample(f, "command", command, golden.Appending(AppendCommand), golden.Reading(ReadCommand))
	golden.Sample(f, "result", golden.Full[Result](), golden.Appending(AppendResult), golden.Reading(ReadResult))
	golden.Sample(f, "result with no epoch", Result{Clock: 7}, golden.Appending(AppendResult), golden.Reading(ReadResult))
	f.Linef("segment: %x", golden.Full[Segment]().Encode())
	f.Linef("a caller's own request id: %x", AppendRequestID(nil, ParseRequestID("order-17")))
	var key ClockKey
	key.SetSecret("secret")
	f.Linef("signature of a clock: %x", key.Sign(7))
}
