package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// Two copies of a row must be identical, with one exception. A range whose time is far ahead of the cell time subtracts
// that lead from the expiries that it sends to a follower. This file watches every pull, and works out the lead from the
// clocks. Two dates may then differ only if a pull carried one of them, and only by that pull's lead.
// Likewise, a former home that has kept its lead adds exactly that to the expiries that it is sent.

// largestUnconvertedLead is the lead up to which a range must send its expiries as they are.
const largestUnconvertedLead = 2 * time.Second

// A rowVersion names one write of a key.
type rowVersion struct {
	key     string
	version kv.Version
}

// A dateRange is the dates from first to last, inclusive.
type dateRange struct{ first, last kv.Timestamp }

func (d dateRange) overlaps(other dateRange) bool {
	return d.first <= other.last && other.first <= d.last
}

// A conversion is an expiry that a range with a lead has made, and the date that it must have been made from.
type conversion struct {
	made kv.Timestamp
	from dateRange
}

// conversions has every conversion of a run.
type conversions map[rowVersion][]conversion

// pullIn returns the pull that a command carries, or nil.
func pullIn(cmd *kv.Command) *eval.Pull { return controlIn(cmd).Pull }

// controlIn returns the zero Control if a command carries none, or a malformed one.
func controlIn(cmd *kv.Command) (control eval.Control) {
	if len(cmd.Ops) != 1 || cmd.Ops[0].Kind != kv.Control {
		return eval.Control{}
	}
	// A Control is encoded as its answer is.
	if _, err := eval.ParseAnswer(kv.Result{Code: kv.OK, Items: []kv.Item{{Value: cmd.Ops[0].Value}}}, &control); err != nil {
		return eval.Control{}
	}
	return control
}

// watchPull is called as a command reaches a process. It returns the function to call with the answer.
func (c conversions) watchPull(p *process, cmd *kv.Command) func(kv.Result) {
	control := controlIn(cmd)
	pull := control.Pull
	if control.Keep != nil {
		pull = &eval.Pull{Now: control.Keep.Now}
	}
	if pull == nil {
		return func(kv.Result) {}
	}
	arrived := p.cellTime.Now(p.time())
	return func(result kv.Result) {
		var answer eval.Pulled
		var kept eval.Kept
		shipments, err := eval.ParseAnswer(result, &answer)
		if control.Keep != nil {
			shipments, err = eval.ParseAnswer(result, &kept)
			answer.Time = kept.Time
		}
		if err != nil || len(shipments) == 0 {
			return
		}
		// The range read its cell time at some moment in between, and a correction may have moved it meanwhile.
		answered := p.cellTime.Now(p.time())
		earliest := max(pull.Now, min(arrived, answered).Add(-clockError))
		latest := max(pull.Now, max(arrived, answered).Add(clockError))
		if mostLead := answer.Time.Sub(earliest); mostLead > largestUnconvertedLead {
			err = c.addShipments(shipments, max(answer.Time.Sub(latest), largestUnconvertedLead), mostLead)
			p.site.must(err == nil, "%v answered a pull with malformed entries: %v", p.machine, err)
		}
	}
}

func (c conversions) addShipments(shipments []byte, leastLead, mostLead time.Duration) error {
	entries, err := eval.Inflate(shipments)
	if err != nil {
		return err
	}
	for reader := codec.NewReader(entries); reader.More(); {
		var effects eval.Effects
		if err := effects.Parse(reader.Bytes()); err != nil {
			return err
		}
		c.addChanges(effects.Changes, leastLead, mostLead)
	}
	return nil
}

// watchEntry is called with the effects of each new log entry.
func (c conversions) watchEntry(effects *eval.Effects) {
	if added := effects.Meta.Span.KeptLead.Sub(0); added != 0 {
		c.addChanges(effects.Changes, -added, -added)
	}
}

// addChanges records expiries from which something between least and most was subtracted.
func (c conversions) addChanges(changes []eval.Change, least, most time.Duration) {
	for _, change := range changes {
		if made := change.Row.Expires; made != 0 {
			row := rowVersion{string(change.Key), change.Row.Version}
			c[row] = append(c[row], conversion{made, dateRange{made.Add(least), made.Add(most)}})
		}
	}
}

// sources returns a date, and every date that it can have been converted from, in one step or several.
func (c conversions) sources(row rowVersion, date kv.Timestamp) []dateRange {
	found := []dateRange{{date, date}}
	for i := 0; i < len(found); i++ {
		for _, seen := range c[row] {
			if found[i].overlaps(dateRange{seen.made, seen.made}) && !slices.Contains(found, seen.from) {
				found = append(found, seen.from)
			}
		}
	}
	return found
}

// sameRow compares two encoded copies of a key's row.
func (c conversions) sameRow(key, one, other string) bool {
	if one == other {
		return true
	}
	a, errA := eval.ParseRow([]byte(one))
	b, errB := eval.ParseRow([]byte(other))
	if errA != nil || errB != nil || a.Version != b.Version || a.Carried != b.Carried || !bytes.Equal(a.Value, b.Value) {
		return false
	}
	row := rowVersion{key, a.Version}
	ofB := c.sources(row, b.Expires)
	return slices.ContainsFunc(c.sources(row, a.Expires), func(d dateRange) bool {
		return slices.ContainsFunc(ofB, d.overlaps)
	})
}

// sameRows compares two copies of a span.
func (c conversions) sameRows(one, other map[string]string) bool {
	for key, row := range one {
		if otherRow, found := other[key]; !found || !c.sameRow(key, row, otherRow) {
			return false
		}
	}
	return len(one) == len(other)
}
