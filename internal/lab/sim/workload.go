package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	hotFamilies = 8 // In each table. The first gets the most.
	bulkSize    = 48 << 10
)

// A workload makes up commands. Most fight over a few hot families. The rest
// each write a family of their own, once, so that no later write can hide its loss.
type workload struct {
	site     *site
	families []cellcheck.Family // All that have been used.
	used     map[cellcheck.Family]bool
	seen     map[string]kv.Item // What a client last learned of a key.
	values   int
}

func newWorkload(s *site) workload {
	return workload{site: s, used: map[cellcheck.Family]bool{}, seen: map[string]kv.Item{}}
}

func (w *workload) next() (cellcheck.Family, []kv.Op) {
	d := w.site.dice
	switch roll := d.IntN(100); {
	case roll < 6:
		family := w.family(fmt.Sprint("once", len(w.families)))
		put := w.put(family, cellcheck.First)
		if w.site.settings.bulky {
			put.Value = append(put.Value, bytes.Repeat([]byte{'.'}, bulkSize)...)
		}
		return family, []kv.Op{put}
	case roll < 10 && len(w.families) > 0:
		family := pick(d, w.families...)
		return family, []kv.Op{scan(family)}
	}
	family := w.family(fmt.Sprint("hot", d.IntN(1+d.IntN(hotFamilies))))
	return family, w.contend(family)
}

// family returns a family of any table. Its tag names the table too, so that
// one key means one thing.
func (w *workload) family(tag string) cellcheck.Family {
	table := pick(w.site.dice, w.site.latest.Tables...).ID
	return w.use(cellcheck.Family{Table: table, Prefix: fmt.Sprintf("{%s.%d}/", tag, table)})
}

// within returns a family whose tag is within bounds.
func (w *workload) within(bounds keyspace.Bounds) cellcheck.Family {
	if i := slices.IndexFunc(w.families, isWithin(bounds)); i >= 0 {
		return w.families[i]
	}
	for i := 0; ; i++ {
		if prefix := fmt.Sprintf("{probe%d.%d}/", i, bounds.Table); bounds.Contains(bounds.Table, keyspace.PositionOf([]byte(prefix))) {
			return w.use(cellcheck.Family{Table: bounds.Table, Prefix: prefix})
		}
	}
}

// canAddress reports whether within would return. It tries tags until one has a hash within the bounds, which takes
// too long once a range has been halved over 26 times.
func (w *workload) canAddress(bounds keyspace.Bounds) bool {
	return bounds.Last-bounds.First >= 1<<(64-26)-1 || slices.ContainsFunc(w.families, isWithin(bounds))
}

func isWithin(bounds keyspace.Bounds) func(cellcheck.Family) bool {
	return func(f cellcheck.Family) bool { return bounds.Contains(f.Table, keyspace.PositionOf([]byte(f.Prefix))) }
}

func (w *workload) use(family cellcheck.Family) cellcheck.Family {
	if !w.used[family] {
		w.used[family], w.families = true, append(w.families, family)
	}
	return family
}

func (w *workload) contend(f cellcheck.Family) []kv.Op {
	d := w.site.dice
	register := pick(d, cellcheck.First, cellcheck.Second)
	switch roll := d.IntN(100); {
	case roll < 25:
		return []kv.Op{get(f, pick(d, register, register, cellcheck.Counter, cellcheck.Fleeting))}
	case roll < 35:
		return []kv.Op{scan(f)}
	case roll < 40:
		page := scan(f)
		page.After, page.Limit = f.Key(register), 1
		return []kv.Op{page}
	case roll < 60:
		return []kv.Op{w.add(f)}
	case roll < 80:
		return []kv.Op{w.change(f, register)}
	case roll < 85:
		put := w.put(f, cellcheck.Fleeting)
		put.TTL = d.around(20*ms, 2*time.Second)
		return []kv.Op{put}
	}
	check := kv.Op{Kind: kv.Check, Key: f.Key(cellcheck.Second), If: w.condition(f.Key(cellcheck.Second))}
	return []kv.Op{w.change(f, cellcheck.First), pick(d, check, get(f, cellcheck.Second), w.put(f, cellcheck.Second)), w.add(f)}
}

func get(f cellcheck.Family, m cellcheck.Member) kv.Op { return kv.Op{Kind: kv.Get, Key: f.Key(m)} }

func scan(f cellcheck.Family) kv.Op { return kv.Op{Kind: kv.Scan, Key: []byte(f.Prefix), Limit: 10} }

// put writes a value that no other command does.
func (w *workload) put(f cellcheck.Family, m cellcheck.Member) kv.Op {
	w.values++
	return kv.Op{Kind: kv.Put, Key: f.Key(m), Value: fmt.Append(nil, "v", w.values)}
}

// add takes stock, if there is any, or brings some.
func (w *workload) add(f cellcheck.Family) kv.Op {
	return kv.Op{Kind: kv.Add, Key: f.Key(cellcheck.Counter), By: pick[int64](w.site.dice, -1, -2, -3, 5), Guard: kv.Guard{HasMin: true}}
}

func (w *workload) change(f cellcheck.Family, m cellcheck.Member) kv.Op {
	op := w.put(f, m)
	if w.site.chance(0.15) {
		op = kv.Op{Kind: kv.Delete, Key: op.Key}
	}
	op.If = w.condition(op.Key)
	return op
}

func (w *workload) condition(key []byte) kv.Condition {
	seen := w.seen[string(key)]
	test := pick(w.site.dice, kv.Always, kv.Always, kv.IfAbsent, kv.IfPresent, kv.IfVersion, kv.IfValue)
	switch test {
	case kv.IfVersion:
		return kv.Condition{Test: test, Version: seen.Version}
	case kv.IfValue:
		return kv.Condition{Test: test, Value: seen.Value}
	}
	return kv.Condition{Test: test}
}

// learn keeps what an answer shows, so that conditions have a chance to hold.
func (w *workload) learn(ops []kv.Op, result kv.Result) {
	for i, op := range ops {
		switch {
		case result.Code != kv.OK:
		case op.Kind == kv.Get:
			w.seen[string(op.Key)] = result.Items[i]
		case op.Kind == kv.Put:
			w.seen[string(op.Key)] = kv.Item{Value: op.Value, Version: result.Items[i].Version}
		}
	}
}
