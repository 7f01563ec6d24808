package stream

import (
	"testing"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/codec"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	golden.Sample(f, "segment", golden.Full[[]shipment](), func(s *[]shipment) []byte {
		plain, err := snappy.Decode(nil, encodeSegment(*s)) // Another version of Snappy may compress differently.
		if err != nil {
			t.Fatal(err)
		}
		return plain
	}, decodeShipments)
	golden.Sample(f, "receipts", golden.Full[receipts](), (*receipts).encode, decodeReceipts)
	golden.Sample(f, "watched range", golden.Full[watchedRange](), func(w *watchedRange) []byte { return w.append(nil) },
		golden.Reading(func(r *codec.Reader) watchedRange { return *readWatchedRange(r, 1) }))
	f.Linef("key of a part: %s", (&rows{tag: partitionTag(1, 2)}).partKey(false, 3))
	f.Linef("in the second set: %s", (&rows{tag: partitionTag(1, 2)}).partKey(true, 3))
}
