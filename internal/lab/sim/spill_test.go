package sim

import (
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// In these stories every range of a span has a large entry with the same timestamp, so the stream needs them all for
// one segment. See journal/598.

const (
	tiedEntrySize = kv.MaxValueSize // With its key and header, an entry then takes two rows.
	tiedLimit     = 256 << 10
)

// writeTiedEntries gives each range of the watched span a large entry with the same timestamp, and then a small one. It
// returns the number of ranges.
func (sc *scene) writeTiedEntries() int {
	span := sc.span()
	keys := map[*history][]byte{}
	var inOrder [][]byte
	for i := range 1000 {
		key := fmt.Appendf(nil, "{tied-%d}", i)
		p := keyspace.PositionOf(key)
		if h := sc.home.rangeAt(span.Home.Table, p); span.First <= p && p <= span.Last && keys[h] == nil {
			keys[h] = key
			inOrder = append(inOrder, key)
		}
	}
	c := newRangeClient(sc.home, nil)
	seen := kv.TimestampOf(epoch.Add(sc.now + 50*ms)) // Each range stamps its next write just after this.
	var clockKey kv.ClockKey
	clockKey.SetSecret(sc.home.latest.Ledger.ClockSecret)
	put := func(key, value []byte) {
		cmd := kv.Command{Table: span.Home.Table, Seen: seen, Ops: []kv.Op{{Kind: kv.Put, Key: key, Value: value}}}
		cmd.SeenSignature = clockKey.Sign(seen)
		c.Exec(sc.home.name, cmd, time.Second, func(r kv.Result) { sc.must(r.Code == kv.OK, "a put got %v", r.Code) })
	}
	for i, key := range inOrder {
		put(key, []byte(strings.Repeat(string(rune('a'+i)), tiedEntrySize)))
	}
	sc.wait(500 * ms)
	for _, key := range inOrder {
		put(fmt.Appendf(nil, "%safter", key), []byte("small"))
	}
	sc.wait(500 * ms)
	return len(keys)
}

// withholdLastTiedEntry writes tied entries, and returns when the receiver has had all but one of them.
func (sc *scene) withholdLastTiedEntry() {
	sc.shoppers.running = false
	sc.wait(time.Second)
	cut := sc.part(sc.home, sc.standby)
	ranges := sc.writeTiedEntries()
	sc.must(ranges >= 4, "the span has only %d ranges", ranges)

	served := map[*history]bool{}
	withheld := false
	sc.routes.detained = func(p *rangeCall) bool {
		if p.cmd.Ops[0].Kind != kv.Control || p.cmd.Table != sc.span().Home.Table {
			return false
		}
		if pull := pullIn(&p.cmd); pull == nil || pull.Room < tiedEntrySize {
			return false
		}
		if len(served) < ranges-1 {
			served[p.within] = true
		}
		withheld = withheld || !served[p.within]
		return !served[p.within]
	}
	sc.routes.mend(cut)
	sc.expect("the receiver asked for the last entry", func() bool { return withheld })
	sc.wait(time.Second)
	buffered := sc.buffered()
	sc.must(buffered <= tiedLimit+tiedEntrySize, "the receiver holds %d bytes; its limit is %d", buffered, tiedLimit)
}

// interruptTiedSegment lets the last entry through, and kills the receiver while it applies the segment.
func (sc *scene) interruptTiedSegment() {
	standby := sc.span().Standby.Copy
	largeApplies := 0
	sc.routes.detained = func(p *rangeCall) bool {
		if p.cmd.Table == standby.Table && len(p.command) > tiedEntrySize {
			largeApplies++
		}
		return p.cmd.Table == standby.Table && largeApplies > 1
	}
	sc.expect("the receiver had applied one of the entries", func() bool { return largeApplies > 1 })
	sc.receiver().cutPower()
}

// spilledRows counts the rows in which the standby's cell has spilled entries.
func (sc *scene) spilledRows() (count int) {
	for key := range sc.rows(fleet.Span{Last: math.MaxUint64}, fleet.Copy{Cell: sc.standby.name, Table: fleet.StreamTable}) {
		if strings.Contains(key, "spill-") {
			count++
		}
	}
	return count
}

func withTiedLimit() fleetSettings {
	s := withManyRanges()
	s.cell.policy.RangesPerNode = 6
	s.cell.limits.streamMemory = tiedLimit
	s.cell.logSize = 64 << 20
	return s
}

func TestStoryEntriesOfOneInstantAreBoundedAcrossRanges(t *testing.T) {
	tellOnAllStreamSettings(t)
	for name, meanwhile := range map[string]func(*scene){
		"with one receiver":                    func(*scene) {},
		"with a new receiver before a segment": func(sc *scene) { sc.receiver().cutPower() },
		"with a new receiver within a segment": (*scene).interruptTiedSegment,
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, withTiedLimit(), func(sc *scene) {
				span := sc.span()
				sc.withholdLastTiedEntry()
				sc.must(sc.spilledRows() > 0, "nothing was spilled")
				meanwhile(sc)
				sc.routes.heal()
				sc.expect("the standby had every row, and nothing spilled", func() bool {
					sc.wait(time.Second)
					return maps.Equal(sc.rows(span, span.Home), sc.rows(span, span.Standby.Copy)) && sc.spilledRows() == 0
				})
				sc.must(*sc.span().Standby == *span.Standby, "the standby was replaced")
			})
		})
	}
}

// The home is gone, so the spilled rows are the only source for the rest of a segment that has been partly applied.
func TestStoryAFailoverFinishesASegmentOfSpilledEntries(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleet(t, withTiedLimit(), func(sc *scene) {
		span := sc.span()
		sc.withholdLastTiedEntry()
		written := sc.rows(span, span.Home)
		sc.interruptTiedSegment()
		sc.isolate(sc.home)
		sc.routes.detained = nil
		sc.standby.each(func(m *machine) {
			if !m.up() {
				m.start()
			}
		})
		sc.wait(3 * time.Second)
		sc.failOver(sc.home, anyLoss)
		kept := sc.rows(span, span.Standby.Copy)
		for key, row := range written {
			sc.must(len(row) < tiedEntrySize || kept[key] == row, "the new home lacks %s", key)
		}
		sc.expect("the spilled rows were deleted", func() bool {
			sc.wait(time.Second)
			return sc.spilledRows() == 0
		})
	})
}
