package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestTheRowCacheGivesOnlyTheLastThatItWasTold(t *testing.T) {
	cache, dice := newRowCache(5*counterSetSize), rand.New(rand.NewPCG(1, 2))
	want, hits := map[counterName]eval.Row{}, 0
	anyName := func() counterName { return nameOf(dice.Uint64N(2), 0, orderKey(dice.IntN(15))) }
	for i := range 20000 {
		name := anyName()
		row := eval.Row{Value: bytes.Repeat([]byte{byte(i)}, dice.IntN(maxCachedValue+3)), Version: kv.Version(dice.Uint64())}
		row.Expires = kv.Timestamp(dice.Uint64() * dice.Uint64N(2))
		if delete(want, name); cache.note(name, row, dice.IntN(10) > 0) {
			want[name] = row
		}
		name = anyName()
		got, found := cache.get(name)
		if row, exists := want[name]; found && (!exists || got.Version != row.Version || got.Expires != row.Expires || !bytes.Equal(got.Value, row.Value)) {
			t.Fatalf("got %v, and not %v, %v", got, row, exists)
		} else if found {
			hits++
		}
	}
	if hits < 2000 {
		t.Errorf("only %d rows were found", hits)
	}
}

func TestTheRowCacheKeepsItsCountersAsItGrows(t *testing.T) {
	const rows = 10000
	cache, kept := newRowCache(64*rows), 0
	for n := range rows {
		cache.note(nameOf(0, 0, orderKey(n)), eval.Row{Value: []byte("1000000000")}, true)
	}
	for n := range rows {
		if cache.has(nameOf(0, 0, orderKey(n))) {
			kept++
		}
	}
	if kept < rows*9/10 {
		t.Errorf("with 64 bytes for each, the cache kept %d of %d counters", kept, rows)
	}
}
