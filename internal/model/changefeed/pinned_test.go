package changefeed

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("keys: %x %x", headKey(1), recordKey(1, 2))
	golden.Sample(f, "head", golden.Full[head](), (*head).encode, parseHead)
	golden.Sample(f, "record", golden.Full[record](), (*record).encode, parseRecord)
	golden.Sample(f, "block", append(golden.Full[[]Change](), Change{Version: 1}), func(changes *[]Change) []byte {
		var b block
		for _, c := range *changes {
			b.add(&c)
		}
		return b.encoded
	}, func(b []byte) (changes []Change, err error) {
		err = visitBlock(b, func(c *Change) { changes = append(changes, *c) })
		return changes, err
	})

	cursor := golden.Full[Cursor]()
	cursor[0].segment = kv.Segment{First: 1 << 30, Last: 1 << 31} // It may not begin before its log.
	golden.Sample(f, "cursor", cursor, func(c *Cursor) []byte { return []byte(c.String()) }, func(b []byte) (Cursor, error) { return ParseCursor(string(b)) })
	reply := golden.Full[answer]()
	reply.places[0] = cursor[0].place
	golden.Sample(f, "answer", reply, (*answer).encode, parseAnswer)
}
