package check

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// A salvage is what `cell salvage --json` and `node salvage --json` print.
type salvage struct {
	Partial, Uncertain bool
	Writes             []salvaged
}

type salvaged struct {
	Key, Value string
	Version    int64
	Deleted    bool
	Expires    time.Time
}

func (s *salvage) byKey() listing {
	all := listing{}
	for _, w := range s.Writes {
		all[w.Key] = append(all[w.Key], w)
	}
	return all
}

type listing map[string][]salvaged

func (l listing) find(key string, version int64) (salvaged, bool) {
	if i := slices.IndexFunc(l[key], func(w salvaged) bool { return w.Version == version }); i >= 0 {
		return l[key][i], true
	}
	return salvaged{}, false
}

func (l listing) has(key string, version int64) bool {
	_, ok := l.find(key, version)
	return ok
}

// salvageOf finds among the notes the first `cell salvage CELL --json` that succeeded after a failover.
func (c *checker) salvageOf(f *failover) int {
	return slices.IndexFunc(c.Notes, func(n history.Note) bool {
		return n.Begin > f.End && n.Exit == 0 && strings.Contains(n.Command, "cell salvage "+f.Cell)
	})
}

func (c *checker) checkSalvage(all []*ledger, f *failover, failovers []*failover) {
	i := c.salvageOf(f)
	var s salvage
	if i < 0 || json.Unmarshal([]byte(c.Notes[i].Output), &s) != nil {
		return
	}
	c.fact("salvage of %s: %d writes, partial=%t", f.Cell, len(s.Writes), s.Partial)
	for _, w := range s.Writes {
		if !c.expect("salvage-extra", w.Key != "") {
			c.fail("salvage-extra", "it lists a write with no key: %+v", w)
		}
	}
	listed, mayListKept := s.byKey(), s.Uncertain && (len(c.setbacks) > 0 || f.withoutLog)
	if !s.Partial && !mayListKept {
		first := slices.IndexFunc(failovers, func(g *failover) bool { return c.salvageOf(g) == i }) // It lists what each of them dropped.
		c.checkSalvagedSlots(listed, failovers[first])
	}
	for _, l := range all {
		tag := c.Tag(l.key)
		for _, d := range l.dropped {
			if d.by != f || c.setbackOf(d.Cell, d.Begin, d.End) != nil {
				continue
			}
			if !c.expect("salvage", listed.has(tag+history.RowKey(d.ID), d.Version)) {
				c.fail("salvage", "it does not list %v", d.Call)
			}
			c.checkSalvagedVoucher(listed, d.Call)
		}
		for _, row := range l.Rows {
			extra := listed.has(tag+history.RowKey(row.ID), row.Version)
			if sent := l.sent[row.ID]; sent != nil && sent.Voucher.Number != 0 {
				extra = extra || listed.has(tag+sent.Voucher.Key(), row.Version)
			}
			if !c.expect("salvage", !extra || mayListKept) {
				c.fail("salvage", "it lists %v, which was kept", l.sent[row.ID])
			}
		}
	}
}

func (c *checker) checkSalvagedSlots(listed listing, f *failover) {
	deleted := map[int]bool{}
	for _, s := range c.Steps {
		deleted[s.Slot] = deleted[s.Slot] || s.Op == "delete" && (s.End > f.cutOff()-history.DateError || s.Outcome == history.Unknown)
	}
	for id, slot := range c.Slots {
		for _, w := range listed[c.SlotKey(id, slot)] {
			if !c.expect("salvage-extra", !w.Deleted || deleted[id]) {
				c.fail("salvage-extra", "it lists a delete of slot %d at %v, and none was sent after the cut-off", id, history.Time(w.Version))
			}
		}
	}
}

// checkSalvagedVoucher looks at a dropped write. A voucher is put only once, so no overflow excuses the lack of its value or its delete.
func (c *checker) checkSalvagedVoucher(listed listing, call *history.Call) {
	v := call.Voucher
	if v.Number == 0 {
		return
	}
	w, found := listed.find(c.Tag(call.Key)+v.Key(), call.Version)
	ok := found == v.Found && w.Deleted == v.Found
	if !v.Delete {
		dated := w.Expires.IsZero()
		if v.TTL > 0 {
			dated = (history.FromTime(w.Expires) - history.Time(call.Version) - v.TTL).Abs() < history.DateError
		}
		ok = found && !w.Deleted && w.Value == v.Value() && dated
	}
	if !c.expect("salvage-deletes", ok) {
		c.fail("salvage-deletes", "of %+v in %v, it lists %+v", v, call, listed[c.Tag(call.Key)+v.Key()])
	}
}
