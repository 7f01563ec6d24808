package eval

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	effects := golden.Full[Effects]()
	window := &effects.Meta.Window
	window.Slot, window.OwnIDSlot = Slots-1, Slots-2
	for slot := range window.Bytes {
		window.Bytes[slot] %= worthAnEntry
	}
	effects.Meta.Span.Backfill.Done, effects.Meta.Span.DeleteLog.Slot = false, 1
	effects.Retries[0].Lasting = false // Its ID is dated.
	effects.Retries = append(effects.Retries, Retry{Position: 1, ID: kv.RequestID{Session: 2, Seq: 3}, Record: []byte("own"), Lasting: true})
	golden.Sample(f, "effects", effects, golden.Appending(AppendEffects), func(b []byte) (e Effects, err error) {
		err = e.Parse(b)
		return e, err
	})
	golden.Sample(f, "row", golden.Full[Row](), func(row *Row) []byte { return AppendRow(nil, *row) }, ParseRow)
	f.Linef("shipment: %x", AppendShipment(nil, 1, 2, &Effects{}))
	pinControl(f, "finished backfill", Cursor{Done: true})
	pinControl(f, "pull", Control{Pull: golden.Full[*Pull]()})
	pinControl(f, "pulled", golden.Full[Pulled]())
	pinControl(f, "apply", Control{Apply: golden.Full[*Apply]()})
	pinControl(f, "applied", golden.Full[Applied]())

	e := New(nil, keyspace.Whole(1), Meta{}, Limits{}, Time{})
	cmd := golden.Full[*kv.Command]()
	cmd.SharedIncarnation = 0 // Its keys are not a shared table's.
	e.remember(&kv.Command{ID: kv.RequestID{Session: 1}}, 2, e.fingerprint(cmd), &kv.Result{More: true})
	golden.Sample(f, "retry record", e.batch.Retries[0], golden.Appending(AppendRetry), golden.Reading(ReadRetry))
}

func pinControl[T any](f *golden.File, name string, header T) {
	golden.Sample(f, name, header, func(h *T) []byte { return appendControl(*h, []byte("rest")) }, func(b []byte) (h T, err error) {
		_, err = parseControl(b, &h)
		return h, err
	})
}
