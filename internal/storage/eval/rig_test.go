package eval_test

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
	"github.com/cellstone/cellstone/internal/storage/store/interleave"
)

const (
	table       keyspace.TableID = 1
	retryWindow                  = 10 * time.Minute

	start kv.Timestamp = 1_800_000_000_000_000 // The wall time at which a test begins.
)

// A rig is a range without Raft: a leader's Evaluator, the entries that it has
// sealed, and a real store that takes them in when the test says so.
type rig struct {
	t       rapid.TB
	now     eval.Time
	full    bool
	leader  *eval.Evaluator
	pending [][]byte
	store   *store.Store
	state   store.State

	applied time.Duration // When the store took the last entry, or the node restarted.

	background interleave.Runner // It holds the store's background work, for a test that starts any.
}

func newRig(t rapid.TB) *rig {
	r := &rig{t: t, now: eval.Time{Wall: start}}
	r.state.Range = cell.NewRange(2, keyspace.Whole(table), []cell.NodeID{1})
	var err error
	r.store, err = store.Open(store.Options{
		FS: vfs.NewMem(), Dir: "store", Logger: slog.New(slog.DiscardHandler), Interleaver: &r.background,
	})
	r.must(err)
	r.elect()
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

func (r *rig) close() {
	r.background.FinishAll()
	r.must(r.store.Close())
}

// elect starts a new term, in which the pending entries never committed.
func (r *rig) elect() {
	r.pending = nil
	r.leader = eval.New(r.store, r.state.Range.Bounds, r.state.Meta, eval.Limits{RetryWindow: retryWindow, BacklogSize: 1 << 20, ClockKey: clockKey("ours")}, r.now)
	r.leader.Resume(r.now.Mono - r.applied)
}

// restart ends an outage of the whole range, over which the cell time has moved by some amount.
func (r *rig) restart(cellTimeMoved time.Duration) {
	r.now.Wall = r.now.Wall.Add(cellTimeMoved)
	r.applied = r.now.Mono
	r.elect()
}

func (r *rig) wait(d time.Duration) { r.now.Wall, r.now.Mono = r.now.Wall.Add(d), r.now.Mono+d }

// run runs one batch. Its effects are nil if it needed no entry.
func (r *rig) run(commands ...kv.Command) (results []kv.Result, effects *eval.Effects) {
	r.leader.Begin(r.now)
	for _, cmd := range commands {
		if cmd.Table = table; !cmd.IsInternal() {
			r.must(cmd.Validate())
		}
		result, err := r.leader.Run(&cmd, cmd.Position(), r.full)
		r.must(err)
		results = append(results, result)
	}
	return results, r.seal()
}

// sweep runs one page of the sweep, if it is due.
func (r *rig) sweep() (due bool, effects *eval.Effects) {
	if r.leader.Begin(r.now); !r.leader.SweepDue() {
		return false, nil
	}
	stale, err := r.leader.Sweep()
	r.must(err)
	if stale > 0 {
		r.t.Fatalf("the sweep found %d entries of the expiry index that disagree with their rows", stale)
	}
	return true, r.seal()
}

func (r *rig) seal() *eval.Effects {
	entry, ok := r.leader.Seal(nil, r.state.Index+uint64(len(r.pending))+1)
	if !ok {
		return nil
	}
	r.pending = append(r.pending, entry)
	effects := new(eval.Effects)
	r.must(effects.Parse(entry))
	return effects
}

// apply gives the store the next n entries, without telling the leader.
func (r *rig) apply(n int) {
	for _, entry := range r.pending[:n] {
		r.state.Index, r.state.Meta = r.state.Index+1, eval.ReadMeta(codec.NewReader(entry))
		r.applied = r.now.Mono
		r.must(r.store.Apply([]store.Update{{State: r.state, Effects: [][]byte{entry}, Reshaped: true}}))
	}
	r.pending = r.pending[n:]
}

func (r *rig) catchUp() {
	r.apply(len(r.pending))
	r.leader.Stored(r.state.Index)
}

// expiring returns the keys in the store's index of expiries.
func (r *rig) expiring() (keys []string) {
	for row, err := range r.store.Expiring(r.state.Range.Bounds, nil) {
		r.must(err)
		keys = append(keys, string(row.Key))
	}
	return keys
}

// storedBytes returns the size of all that the store holds.
func (r *rig) storedBytes() int {
	export, err := r.store.Export(r.state.Range.ID)
	r.must(err)
	defer export.Close()
	all, err := export.Next(1 << 30)
	r.must(err)
	return len(all)
}

func command(ops ...kv.Op) kv.Command { return kv.Command{Ops: ops} }

func put(key, value string) kv.Op { return kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte(value)} }

func get(key string) kv.Op { return kv.Op{Kind: kv.Get, Key: []byte(key)} }

func clockKey(secret string) *kv.ClockKey {
	key := new(kv.ClockKey)
	key.SetSecret(secret)
	return key
}
