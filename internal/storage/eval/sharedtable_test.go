package eval_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// runIn runs a client's command in a shared table, or with no name, in the range's own.
func (r *rig) runIn(table string, cmd kv.Command) kv.Result {
	var restore func(kv.Result) kv.Result
	if table != "" {
		cmd.Ops = slices.Clone(cmd.Ops)
		restore = sharedtable.Rewrite(&cmd, sharedtable.Owner{Name: table})
		r.must(cmd.ValidateStored())
	}
	results, _ := r.run(cmd)
	if restore != nil {
		results[0] = restore(results[0])
	}
	for i := range results[0].Items {
		results[0].Items[i].Version = 0 // Other tables' writes move the clock.
	}
	return results[0]
}

// listAcrossTags returns the keys of all of a scan's pages, sorted.
func (r *rig) listAcrossTags(table string, scan kv.Op) (keys []string) {
	for more := true; more; {
		page, listed := r.runIn(table, command(scan)), len(keys)
		for _, item := range page.Items {
			if item.Found {
				keys = append(keys, string(item.Key))
			} else {
				scan.After, scan.Value = item.Key, item.Value
			}
		}
		if len(keys)-listed > scan.Limit || strings.Contains(string(scan.After), "secret") {
			r.t.Fatalf("a page has %d keys, and goes on from %q", len(keys)-listed, scan.After)
		}
		more = page.More
	}
	slices.Sort(keys)
	return keys
}

func TestSharedTablesAnswerAsTablesWithRangesOfTheirOwnDo(t *testing.T) {
	names := []string{"a", "a1", "aB"}
	anyKey := rapid.SliceOfN(rapid.SampledFrom([]byte("{}x")), 1, 4)
	anyOp := rapid.Custom(func(t *rapid.T) kv.Op {
		op := kv.Op{Kind: rapid.SampledFrom([]kv.OpKind{kv.Put, kv.Add, kv.Scan, kv.Get, kv.Delete}).Draw(t, "kind"), By: 1, Limit: 2}
		op.Key = append([]byte(rapid.SampledFrom([]string{"", "{x}"}).Draw(t, "tag")), anyKey.Draw(t, "key")...)
		switch op.Kind {
		case kv.Put:
			op.Value, op.If.Test = []byte("text"), rapid.SampledFrom([]kv.Test{kv.Always, kv.IfAbsent}).Draw(t, "if")
		case kv.Scan:
			op.Key, op.After = []byte("{x}"), op.Key
		}
		return op
	})
	rapid.Check(t, func(t *rapid.T) {
		group, own := newRig(t), map[string]*rig{}
		defer group.close()
		for _, name := range names {
			own[name] = newRig(t)
			defer own[name].close()
		}
		for range 60 {
			name := rapid.SampledFrom(names).Draw(t, "table")
			cmd := command(rapid.SliceOfN(anyOp, 1, 2).Draw(t, "ops")...)
			cmd.ID = kv.ParseRequestID(rapid.SampledFrom([]string{"", "", "once"}).Draw(t, "id"))
			if cmd.Validate() != nil {
				continue
			}
			if got, want := fmt.Sprint(group.runIn(name, cmd)), fmt.Sprint(own[name].runIn("", cmd)); got != want {
				t.Fatalf("the shared table answers %s, want %s", got, want)
			}
		}
		scan := scanOfAllTags(rapid.SampledFrom([]string{"", "x", "{"}).Draw(t, "prefix"), rapid.IntRange(1, 4).Draw(t, "limit"))
		for _, name := range names {
			if got, want := group.listAcrossTags(name, scan), own[name].listAcrossTags("", scan); !slices.Equal(got, want) {
				t.Fatalf("table %s lists %q, want %q", name, got, want)
			}
		}
	})
}

func TestAScanOfASharedTablePassesOtherTablesKeysAndShowsNone(t *testing.T) {
	r := newRig(t)
	defer r.close()
	want := []string{"{p}", "{q}"}
	for _, tag := range want {
		r.runIn("m", command(put(tag, "")))
		for i := range 8 { // Each page ends after a few of these.
			for _, other := range []string{"a", "m1", "z"} {
				r.runIn(other, command(put(fmt.Sprint(tag, "secret", i), strings.Repeat("v", 100<<10))))
			}
		}
	}
	if got := r.listAcrossTags("m", scanOfAllTags("", 10)); !slices.Equal(got, want) {
		t.Errorf("the scan lists %q", got)
	}
}

func TestAPageOfASharedTableHoldsAsMuchAsAnyOther(t *testing.T) {
	r := newRig(t)
	defer r.close()
	half := strings.Repeat("v", kv.MaxCommandSize/2-len("{p}1"))
	r.runIn("m", command(put("{p}1", half), put("{p}2", half)))
	if page := r.runIn("m", command(kv.Op{Kind: kv.Scan, Key: []byte("{p}"), Limit: 10})); len(page.Items) != 2 || page.More {
		t.Errorf("the page has %d of the two keys that just fill it", len(page.Items))
	}
}

func TestAScanOfASharedTablePastExpiredKeysShowsOneMoment(t *testing.T) {
	r := newRig(t)
	defer r.close()
	for first := 0; first < 5000; first += 100 {
		var holds kv.Command
		for i := range 100 {
			holds.Ops = append(holds.Ops, putFor(fmt.Sprintf("{q}hold-%04d", first+i), "v", time.Second))
		}
		r.runIn("m", holds)
	}
	r.runIn("m", command(put("{q}waiting", "order")))
	r.runIn("a", command(put("{q}secret", "v")))
	r.wait(2 * time.Second)

	scan := command(kv.Op{Kind: kv.Scan, Key: []byte("{q}"), Limit: 10})
	var reached []string
	for range 3 {
		reached = append(reached, string(r.runIn("m", scan).Items[0].Key))
		if len(reached) == 2 {
			r.runIn("m", command(kv.Op{Kind: kv.Delete, Key: []byte("{q}waiting")}, put("{q}active", "order")))
		}
	}
	if want := []string{"{q}hold-2047", "{q}hold-4094", "{q}active"}; !slices.Equal(reached, want) {
		t.Errorf("the same scan, sent three times, reached %q; want %q", reached, want)
	}
}

func TestAFailedAddQuotesTheKeyThatTheClientKnows(t *testing.T) {
	r := newRig(t)
	defer r.close()
	const key = `a"}b`
	for value, code := range map[string]kv.Code{"text": kv.NotANumber, "9223372036854775807": kv.Overflow} {
		add := command(put(key, value), kv.Op{Kind: kv.Add, Key: []byte(key), By: 1})
		if got, want := r.runIn("m", add), r.runIn("", add); got.Code != code || got.Detail != want.Detail {
			t.Errorf("a shared table answers %v: %s; want %s", got.Code, got.Detail, want.Detail)
		}
	}
}
