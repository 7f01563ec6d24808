package inventorysim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A mistake is one of the model's wrong variants, planted in the real protocol by changing the commands that it sends.
type mistake struct {
	name string

	// Change is applied to each operation of this kind whose key contains this text.
	table  inventory.Table
	kind   kv.OpKind
	key    string
	change func(*kv.Command, *kv.Op)

	durable       bool // Only a durable sale shows it.
	oneGeneration bool // The layout's never rises.
	trustsSilence bool // The salvage of a cell that is away is taken to be empty.
	readsOnce     bool // The second round of a count gets the answers of the first.
}

func skipStandby(cmd *kv.Command, _ *kv.Op)  { cmd.WaitRemote = false }
func dropCondition(_ *kv.Command, op *kv.Op) { op.If = kv.Condition{} }
func dropGuard(_ *kv.Command, op *kv.Op)     { op.Guard = kv.Guard{} }

func skipStandbyToCancel(cmd *kv.Command, op *kv.Op) {
	if record, _ := inventory.DecodeRecord(op.Value); record.State == inventory.Canceled && !record.Sealed {
		skipStandby(cmd, op)
	}
}

func skipStandbyToReturn(cmd *kv.Command, op *kv.Op) {
	if record, _ := inventory.DecodeRecord(op.Value); record.State == inventory.Placed && record.Returned != nil && !record.Sealed {
		skipStandby(cmd, op)
	}
}

func checkOnlyAbsence(_ *kv.Command, op *kv.Op) { op.If = kv.Condition{Test: kv.IfAbsent} }

// only limits a change to the operations with one test.
func only(test kv.Test, change func(*kv.Command, *kv.Op)) func(*kv.Command, *kv.Op) {
	return func(cmd *kv.Command, op *kv.Op) {
		if op.If.Test == test {
			change(cmd, op)
		}
	}
}

func (m mistake) exec(table inventory.Table, cmd kv.Command, reads map[string]kv.Result, exec func(kv.Command) kv.Result) kv.Result {
	if table == m.table {
		cmd.Ops = slices.Clone(cmd.Ops)
		for i := range cmd.Ops {
			if op := &cmd.Ops[i]; op.Kind == m.kind && bytes.Contains(op.Key, []byte(m.key)) {
				m.change(&cmd, op)
			}
		}
	}
	isCount := !cmd.Writes() && (table == inventory.Items || cmd.Timeout == time.Second)
	if !m.readsOnce || !isCount {
		return exec(cmd)
	}
	text := describe(cmd)
	if first, found := reads[text]; found {
		delete(reads, text)
		return first
	}
	reads[text] = exec(cmd)
	return reads[text]
}

func TestEveryPlantedMistakeIsCaught(t *testing.T) {
	const items, carts, archive = inventory.Items, inventory.Carts, inventory.Archive
	in := func(name string, table inventory.Table, kind kv.OpKind, key string, change func(*kv.Command, *kv.Op)) mistake {
		return mistake{name: name, table: table, kind: kind, key: key, change: change}
	}
	durable := func(name string, kind kv.OpKind, key string, change func(*kv.Command, *kv.Op)) mistake {
		return mistake{name: name, table: carts, kind: kind, key: key, change: change, durable: true}
	}
	for _, m := range []mistake{
		durable("a plain order does not check that its shard is plain", kv.Check, "/durable", dropCondition),
		durable("a customer's limit is not tested", kv.Add, "/own/", dropGuard),
		durable("a replay drops a key's ttl", kv.Put, "/own/", func(_ *kv.Command, op *kv.Op) { op.Until = 0 }),
		durable("a read shows an order that the standby lacks", kv.Check, "/cart/", only(kv.IfConfirmed, dropCondition)),
		{name: "a change of the setting begins no generation", durable: true, oneGeneration: true},
		in("a grant does not wait for the standby", items, kv.Add, "/granted/", skipStandby),
		in("a return does not wait for the standby", carts, kv.Add, "/returned", skipStandby),
		in("a receipt adds an amount", carts, kv.Add, "/received", dropGuard),
		in("a reclaim adds an amount", items, kv.Add, "/reclaimed/", dropGuard),
		in("a cart takes units that the shard lacks", carts, kv.Add, "/free", dropGuard),
		in("a retry does not check the cart's row", carts, kv.Put, "/cart/", only(kv.IfAbsent, dropCondition)),
		in("a change does not check the cart's row", carts, kv.Put, "/cart/", only(kv.IfValue, dropCondition)),
		in("a change of an archived order only checks that its row is absent", carts, kv.Put, "/cart/", only(kv.IfAbsentSince, checkOnlyAbsence)),
		in("a late copy replaces a later one in the archive", archive, kv.Put, "", dropCondition),
		in("a cart is deleted though it has changed since its copy", carts, kv.Delete, "/cart/", dropCondition),
		in("the return of an order that waited does not", carts, kv.Put, "/cart/", skipStandbyToReturn),
		in("a cart is a key with a ttl", carts, kv.Put, "/cart/", func(_ *kv.Command, op *kv.Op) { op.TTL = time.Second }),
		in("an order ignores wait_remote", carts, kv.Put, "/cart/", only(kv.IfAbsent, skipStandby)),
		in("the cancel of an order that waited does not", carts, kv.Put, "/cart/", only(kv.IfValue, skipStandbyToCancel)),
		in("a shard sells on after a failover", carts, kv.Check, "/open", dropCondition),
		in("a shard opens before settled is on its standby", carts, kv.Put, "/settled", skipStandby),
		in("a replayed write does not check settled", carts, kv.Check, "/settled", only(kv.IfAbsent, dropCondition)),
		in("a reopening does not notice a second failover", carts, kv.Check, "/settled", only(kv.IfLossEpoch, dropCondition)),
		in("a cart is copied before its shard's standby has the seal", carts, kv.Get, "/horizon", skipStandby),
		in("a cart is deleted before the archive's standby has it", archive, kv.Put, "", skipStandby),
		in("a new cart does not check the horizon", carts, kv.Check, "/horizon", dropCondition),
		{name: "a shard reopens by itself while its old cell is away", trustsSilence: true},
		{name: "a count has one round of reads", readsOnce: true},
	} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			const seeds = 2000
			for seed := uint64(1); seed <= seeds; seed++ {
				if failure := playSeed(seed, m, tally{}, nil); strings.Contains(failure, "invariant") {
					t.Logf("seed %d, %s", seed, failure)
					return
				}
			}
			t.Errorf("%d seeds broke no invariant", seeds)
		})
	}
}
