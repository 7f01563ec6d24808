package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func orderKey(n int) []byte { return fmt.Appendf(nil, "order-%d", n) }

func orderID(n int) kv.RequestID { return kv.ParseRequestID(string(orderKey(n))) }

// follow adds some new orders and reads nothing. It then calls Tend.
func (r rig) follow(t *testing.T, state *State, first, count int) {
	r.addOrders(state, first, count)
	r.must(r.Tend(t.Context()))
}

// addOrders applies and flushes some new orders, each with an undated request ID.
func (r rig) addOrders(state *State, first, count int) {
	var e eval.Effects
	for n := first; n < first+count; n++ {
		e.Changes = append(e.Changes, eval.Change{Key: orderKey(n), Row: eval.Row{Value: []byte("v")}})
		e.Retries = append(e.Retries, eval.Retry{ID: orderID(n), Record: []byte("r")})
	}
	r.apply(state, e)
}

// lookUp looks for some orders and their request IDs. It returns how many lookups found something, and how many
// searched Pebble in vain.
func (r rig) lookUp(table keyspace.TableID, first, count int) (found, wasted int) {
	h := r.holdings.at(table, 0)
	before := h.wasted.Load()
	for n := first; n < first+count; n++ {
		_, hasRow, err := r.Row(table, 0, orderKey(n))
		r.must(err)
		_, hasRecord, err := r.Retry(table, 0, orderID(n))
		r.must(err)
		for _, has := range []bool{hasRow, hasRecord} {
			if has {
				found++
			}
		}
	}
	return found, int(h.wasted.Load() - before)
}

func TestAFollowerKeepsAFilterForWhenItLeads(t *testing.T) {
	const rounds, each = 30, 2000 // The first filter fills several times over.
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	for round := range rounds {
		r.follow(t, &state, round*each, each)
	}
	if found, _ := r.lookUp(1, 0, rounds*each); found != 2*rounds*each {
		t.Errorf("%d of %d rows and records were found", found, 2*rounds*each)
	}
	if found, wasted := r.lookUp(1, rounds*each, 1000); found > 0 || wasted > 200 {
		t.Errorf("of 2,000 lookups for new keys, %d found something and %d searched Pebble", found, wasted)
	}
}

func TestAFilterHasRoomForARangeThatGrowsQuickly(t *testing.T) {
	const rounds, each = 8, 5000
	r := open(t, vfs.NewMem())
	defer r.close()
	r.filterRoom = 1 << 20
	state := stateOf(1, keyspace.Whole(1))
	r.follow(t, &state, 0, each)
	for round := 1; round < rounds; round++ {
		r.addOrders(&state, round*each, each)
	}
	if found, wasted := r.lookUp(1, rounds*each, 1000); found > 0 || wasted > 100 {
		t.Errorf("of 2,000 lookups for new keys, %d found something and %d searched Pebble", found, wasted)
	}
}

func TestALeadersFilterTakesTheMemoryOfAFollowers(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	r.filterRoom = 300   // Enough for one dense filter of 4,000 keys.
	r.maxFilterFiles = 0 // With files, both replicas would get a filter.
	first, second := stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2))
	r.follow(t, &first, 0, 2000)
	r.follow(t, &second, 0, 2000)
	expectOnly := func(with, without keyspace.TableID) {
		t.Helper()
		if r.holdings.at(with, 0).filter == nil || r.holdings.at(without, 0).filter != nil {
			t.Fatalf("table %d should have a filter, and table %d none", with, without)
		}
	}
	expectOnly(1, 2)
	r.lookUp(2, 2000, 1000)
	r.must(r.Tend(t.Context()))
	expectOnly(2, 1)
}
