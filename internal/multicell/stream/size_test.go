package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestALargeShipmentIsAppliedByItself(t *testing.T) {
	whole := keyspace.Whole(7)
	sized := func(size int) *parsed {
		change := eval.Change{Key: []byte("k"), Row: eval.Row{Value: make([]byte, size)}}
		effects := &eval.Effects{Changes: []eval.Change{change}}
		return summarizeEffects(&shipment{bounds: whole, effects: eval.AppendEffects(nil, effects)}, effects)
	}
	const largest = eval.MaxEntrySize - 1000
	parts := 0
	for rest := []*parsed{sized(maxApply / 3), sized(maxApply / 3), sized(largest), sized(1)}; len(rest) > 0; parts++ {
		var p part
		if p, rest = encodePart(rest, whole); len(p.shipments) > eval.MaxEntrySize {
			t.Errorf("a part has %d bytes, more than an entry", len(p.shipments))
		}
	}
	if parts != 3 {
		t.Errorf("there were %d parts, not 3", parts)
	}
}

// rowWorld is a cell that holds rows, and refuses what a node would refuse. It ignores conditions.
type rowWorld map[string][]byte

func (w rowWorld) Ranges(string, keyspace.TableID, func([]keyspace.Bounds)) {}

func (w rowWorld) Exec(_ string, cmd kv.Command, _ time.Duration, done func(kv.Result)) {
	if err := cmd.Validate(); err != nil {
		done(kv.Failure(kv.BadRequest, "%v", err))
		return
	}
	var result kv.Result
	for _, op := range cmd.Ops {
		switch op.Kind {
		case kv.Put:
			w[string(op.Key)] = op.Value
		case kv.Delete:
			delete(w, string(op.Key))
		}
		value, found := w[string(op.Key)]
		result.Items = append(result.Items, kv.Item{Found: found, Value: value})
	}
	done(result)
}

// Ranges that one node leads often stamp their entries with the same microsecond, and those go in one segment.
func TestASegmentOfAnySizeCanBeStoredReadBackAndReplaced(t *testing.T) {
	effects := make([]byte, kv.MaxValueSize)
	rand.NewChaCha8([32]byte{}).Read(effects)
	shipments := make([]shipment, kv.MaxOps+2)
	for i := range shipments {
		shipments[i] = shipment{at: 5, effects: effects}
	}
	world := rowWorld{}
	scheduler := actor.NewScheduler(world)
	defer scheduler.Close()
	task := scheduler.Go(func(task *actor.Task) {
		receiverSet := NewReceiverSet(task, Config{Rand: rand.New(rand.NewPCG(1, 2))})
		own, err := receiverSet.claim(task, tag(1))
		r := &receiver{receiverSet: receiverSet, id: 1, rows: own}
		if err == nil {
			err = r.storeSegment(task, &head{Segment: 1}, shipments, stagedSegment{})
		}
		if err != nil {
			t.Errorf("storing the segment: %v", err)
			return
		}
		loaded, err := r.rows.load(task, 2)
		if err != nil || len(loaded) != len(shipments) || !bytes.Equal(loaded[0].effects, effects) {
			t.Errorf("%d of %d shipments were read back: %v", len(loaded), len(shipments), err)
		}
		r.applied = own.record.Value
		if err := r.storeSegment(task, &head{Segment: 2}, nil, stagedSegment{}); err != nil || len(world) != 1 {
			t.Errorf("the next segment left %d rows: %v", len(world), err)
		}
	})
	if scheduler.Run(0, 0); !task.Ended() {
		t.Error("the task did not end")
	}
}
