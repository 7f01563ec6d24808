package eval

import (
	"bytes"
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A Machine runs committed scripts. Every replica has one, and all must come to the
// same effects, whenever each was started and however far its store lags.
type Machine struct {
	e       *Evaluator
	cleared bool // An entry has emptied a slot of retry records, and the store may not have.
	encoded []byte
}

// NewMachine returns a Machine for a replica whose applied state is all in reader.
func NewMachine(reader Reader, bounds keyspace.Bounds, meta Meta) *Machine {
	return &Machine{e: New(reader, bounds, meta, Limits{}, Time{})}
}

// Shrink follows a split.
func (m *Machine) Shrink(bounds keyspace.Bounds) { m.e.Shrink(bounds) }

// Stored says that the reader now shows every entry up to index.
func (m *Machine) Stored(index uint64) {
	m.e.Stored(index)
	m.cleared = m.cleared && len(m.e.view.sealed) > 0
}

// NeedsStore reports whether a script must wait until the store has all earlier
// entries. The view hides neither dropped retry records nor the index of expiries.
func (m *Machine) NeedsStore(script []byte) bool {
	return m.cleared || readHeading(codec.NewReader(script)).sweep.running
}

// Run runs the script at index, gives answer each result in order, and returns the
// encoded effects for the store. An error leaves the Machine unusable.
func (m *Machine) Run(script []byte, index uint64, mono time.Duration, answer func(kv.Result)) (effects []byte, err error) {
	e, h := m.e, readHeading(codec.NewReader(script))
	if err := m.begin(&h, mono); err != nil {
		return nil, err
	}
	malformed := EachLine(script, func(cmd *kv.Command, refusal kv.Code) bool {
		var result kv.Result
		if refusal == kv.OK {
			result, err = e.Run(cmd, cmd.Position(), h.Full)
		} else {
			result, err = e.Refuse(cmd, cmd.Position(), refusal)
		}
		answer(result)
		return err == nil
	})
	if err = cmp.Or(err, malformed); err != nil {
		return nil, err
	}
	e.stamp = true // The clocks have moved, if nothing else has.
	m.encoded, _ = e.Seal(m.encoded[:0], index)
	m.cleared = e.batch.ClearSlot
	return bytes.Clone(m.encoded), nil
}

func (m *Machine) begin(h *Heading, mono time.Duration) error {
	e, meta := m.e, &m.e.batch.Meta
	e.now, e.limits.RetryWindow = Time{Wall: h.Wall, Mono: mono}, h.RetryWindow
	meta.Time = max(meta.Time, h.Time)
	meta.Clock = max(meta.Clock, meta.Time)
	meta.Window.Age += h.Elapsed
	if !h.sweep.running {
		return nil
	}
	e.sweep = h.sweep
	return e.Sweep()
}

// Read runs a command that writes nothing, on this replica alone, at a Time or at the last
// script's if that is later. If it is not sure, it has seen a key expire at a Time that is
// in no log, and a later leader might disagree: it must be run again after a script.
func (m *Machine) Read(cmd *kv.Command, p keyspace.Position, at kv.Timestamp) (result kv.Result, sure bool, err error) {
	if cmd.IsInternal() {
		return kv.Failure(kv.BadRequest, "the range is no span's copy"), true, nil
	}
	meta := &m.e.batch.Meta
	logged := meta.Time
	meta.Time = max(logged, at)
	result, err = m.e.Run(cmd, p, false)
	sure = !m.e.stamp || at <= logged
	meta.Time, m.e.stamp = logged, false
	return result, sure, err
}

// SweepDue reports whether a leader should ask for a page of the sweep.
func (m *Machine) SweepDue(at kv.Timestamp, mono time.Duration) bool {
	next := m.e.batch.Meta.NextExpiry
	return m.e.sweep.running || next != 0 && next <= at && mono >= m.e.sweep.rest
}

// AddSweep asks for the next page in h, whose script must be the next that m runs.
func (m *Machine) AddSweep(h *Heading) {
	if h.sweep = m.e.sweep; !h.sweep.running {
		h.sweep = sweep{running: true, at: Keyed{Position: m.e.bounds.First}}
	}
}
