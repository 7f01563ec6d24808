package eval_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	firstLog = incomingCopy + 1 + iota
	secondLog
)

type tables = [2]keyspace.TableID

// keptBy gives a home a revision of its first epoch, and confirms that if the range is cold.
func (r copyRig) keptBy(revision fleet.Revision, followers, keepers tables) eval.Assigned {
	a := eval.Assign{Bounds: wholeCopy, Role: eval.Role{Epoch: 1, Revision: revision, Mode: eval.Home}, Followers: followers, Keepers: keepers}
	answer, _ := control[eval.Assigned](r, eval.Control{Assign: &a})
	a.Confirms = answer.Leadership
	answer, _ = control[eval.Assigned](r, eval.Control{Assign: &a})
	return answer
}

func newKeptHome(t *testing.T, followers tables) copyRig {
	r := newCopyRig(t)
	r.keptBy(1, followers, tables{firstLog})
	return r
}

// A testLog is a keeper that stores whatever it is sent.
type testLog struct {
	id     keyspace.TableID
	last   eval.Kept
	has    eval.LogExtent
	values []string
}

// pull confirms what the last one brought.
func (l *testLog) pull(r copyRig) eval.Kept {
	keep := eval.Keep{Bounds: wholeCopy, Epoch: 1, Log: l.id, Has: l.has, Limit: 1 << 20, AtLeast: 1, Covers: wholeCopy, Copied: l.has.Closed, Leadership: l.last.Leadership}
	answer, deflated := control[eval.Kept](r, eval.Control{Keep: &keep})
	if l.last = answer; answer.Open {
		l.has = answer.Has
	}
	entries, _ := eval.Inflate(deflated)
	for reader := codec.NewReader(entries); reader.More(); {
		var effects eval.Effects
		r.must(effects.Parse(reader.Bytes()))
		for _, c := range effects.Changes {
			l.values = append(l.values, string(c.Row.Value))
		}
	}
	return answer
}

func (l *testLog) catchUp(r copyRig) {
	for l.pull(r).Last > l.has.Closed {
	}
	l.pull(r)
}

// confirmAll has a follower fetch and confirm every entry.
func (r copyRig) confirmAll(follower keyspace.TableID) {
	answer, _ := r.pull(eval.Pull{Follower: follower, Close: true})
	r.pull(eval.Pull{Follower: follower, After: answer.To, Copied: answer.To})
}

func TestAKeeperConfirmsWritesWithNoStandbyButGrantsNoLease(t *testing.T) {
	r, log := newKeptHome(t, tables{}), testLog{id: firstLog}
	write := command(put("k", "v"))
	write.WaitRemote = true
	if result := r.batch(write)[0]; result.Code != kv.OK {
		t.Fatalf("a write that waits was answered %v", result.Code)
	}
	clock := r.leader.Shipped()
	if log.pull(r); r.leader.Confirmed(clock, true) || log.has.Start() != 0 {
		t.Errorf("the write counts before the log has said that it has it, or the log has only %+v", log.has)
	}
	if log.pull(r); !r.leader.Confirmed(clock, false) || r.leader.Copied(clock) || !slices.Equal(log.values, []string{"v"}) {
		t.Errorf("the log has %q, and the write does not count, or counts as the standby's", log.values)
	}
	if _, leased := r.leader.Leased(); leased {
		t.Error("the range needs a lease from its keeper")
	}
}

func TestANewKeeperGetsAllThatTheStandbyLacksAndSkipsTheRest(t *testing.T) {
	r, log := newHome(t, standbyCopy), testLog{id: firstLog}
	r.write("a", "copied")
	r.confirmAll(standbyCopy)
	r.write("b", "before")
	r.keptBy(2, tables{standbyCopy}, tables{firstLog})
	r.write("c", "after")
	if log.catchUp(r); !slices.Equal(log.values, []string{"before", "after"}) || log.has.Missed != 0 {
		t.Errorf("the log has %q, within %+v", log.values, log.has)
	}
}

func TestAKeeperMayNotDropWhatTheNextStandbyLacks(t *testing.T) {
	r, log := newKeptHome(t, tables{standbyCopy, incomingCopy}), testLog{id: firstLog}
	r.confirmAll(incomingCopy)
	r.write("k", "v")
	log.catchUp(r)
	r.confirmAll(standbyCopy)
	if log.pull(r); log.has.Skipped >= log.has.Entry {
		t.Errorf("the log may drop an entry that the incoming copy lacks: %+v", log.has)
	}
	r.confirmAll(incomingCopy)
	if log.pull(r); log.has.Skipped < log.has.Entry {
		t.Errorf("the log must keep an entry that both copies have: %+v", log.has)
	}
}

func TestAnOldKeeperCountsForNothingNewAndIsNeededUntilTheStandbyHasCaughtUp(t *testing.T) {
	r, old := newKeptHome(t, tables{standbyCopy}), testLog{id: firstLog}
	r.write("k", "confirmed")
	old.catchUp(r)
	confirmed := r.leader.Shipped()
	replace := func() eval.Assigned { return r.keptBy(2, tables{standbyCopy}, tables{secondLog, firstLog}) }
	if replace().OldKeeperCovered {
		t.Error("the old keeper is not needed, although it alone has a write")
	}
	r.write("k", "later")
	old.has.Closed = r.leader.Shipped()
	if answer := old.pull(r); r.leader.Confirmed(r.leader.Shipped(), true) || answer.Last != confirmed || len(old.values) != 1 {
		t.Errorf("the old keeper still counts, or was answered %+v", answer)
	}
	if r.confirmAll(standbyCopy); !replace().OldKeeperCovered {
		t.Error("the old keeper is still needed")
	}
}

// A restored log that is verified too early would let a failover pass for whole.
func TestAnOldKeeperIsHeldToWhatAnEarlierLeaderMayHaveCountedOn(t *testing.T) {
	r, old, next := newKeptHome(t, tables{standbyCopy}), testLog{id: firstLog}, testLog{id: secondLog}
	r.write("k", "confirmed")
	old.catchUp(r)
	confirmed := r.leader.Shipped()
	r.elect()
	r.keptBy(2, tables{standbyCopy}, tables{0, firstLog})
	restored := testLog{id: firstLog}
	if last := restored.pull(r).Last; last < confirmed {
		t.Errorf("the log needs only the entries up to %d, and alone confirmed %d", last, confirmed)
	}
	r.keptBy(3, tables{standbyCopy}, tables{secondLog, firstLog})
	if next.catchUp(r); restored.pull(r).Last >= confirmed || !slices.Equal(next.values, []string{"confirmed"}) {
		t.Errorf("the log was answered %+v, and its successor has %q", restored.last, next.values)
	}
}

func TestAfterAnOverflowAKeeperVouchesOnlyForLaterEntries(t *testing.T) {
	r, log := newKeptHome(t, tables{}), testLog{id: firstLog}
	r.write("k", "missed")
	missed := r.leader.Shipped()
	for range 40 {
		r.write("k", strings.Repeat("x", 64<<10))
	}
	if size := r.state.Meta.Span.Backlog.Size(); size > 1<<20+65<<10 {
		t.Errorf("the backlog has %d bytes", size)
	}
	log.catchUp(r)
	last := r.leader.Shipped()
	if r.leader.Confirmed(missed, true) || r.leader.Confirmed(last, false) || !r.leader.Confirmed(last, true) || log.has.Start() < missed {
		t.Errorf("the range has %+v, and the log %+v", r.state.Meta.Span.Backlog.Keepers, log.has)
	}
}

// Seed 675002 of TestHastyKeeperSeeds showed this.
func TestASilentKeeperLetsNoSlowBackfillOutgrowTheBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		slowness int
		lost     bool
	}{"keeps up": {1, false}, "falls behind": {4, true}} {
		t.Run(name, func(t *testing.T) {
			r := newKeptHome(t, tables{0, incomingCopy})
			sent := []kv.Timestamp{0}
			for i := range 80 {
				r.write("k", strings.Repeat("x", 64<<10))
				answer, _ := r.pull(eval.Pull{Follower: incomingCopy, Close: true, After: sent[i], Copied: sent[i/c.slowness]})
				sent = append(sent, answer.To)
			}
			if backlog := r.state.Meta.Span.Backlog; backlog.Followers[1].Lost != c.lost {
				t.Errorf("the backlog is %+v", backlog)
			}
		})
	}
}

// Seed 676252 showed this.
func TestASilentKeeperAddsNothingToTheBacklogOfSilentFollowers(t *testing.T) {
	r := newKeptHome(t, tables{standbyCopy, incomingCopy})
	first := r.state.Meta.Span.Backlog.Floor
	for range 2*16 + 4 { // Twice the limit, and a few entries.
		r.write("k", strings.Repeat("x", 64<<10))
	}
	if backlog := r.state.Meta.Span.Backlog; backlog.Floor == first {
		t.Errorf("the backlog has every entry: %+v", backlog)
	}
}

func TestAColdHomeIsComparedWithItsKeepers(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*eval.LogExtent)
		ahead  bool
	}{
		"the same":                 {func(*eval.LogExtent) {}, false},
		"a later promise":          {func(x *eval.LogExtent) { x.Closed += 3_600_000_000 }, false},
		"a later entry":            {func(x *eval.LogExtent) { x.Entry, x.Closed = x.Closed+1, x.Closed+1 }, true},
		"another entry":            {func(x *eval.LogExtent) { x.Entry-- }, true},
		"an entry that it has not": {func(x *eval.LogExtent) { x.Entry = 0 }, true},
	} {
		for _, keepers := range []tables{{firstLog}, {secondLog, firstLog}} {
			r, log := newKeptHome(t, tables{}), testLog{id: firstLog}
			r.write("k", "v")
			log.pull(r)
			r.keptBy(2, tables{}, keepers)
			r.restartCold()
			c.change(&log.has)
			(&testLog{id: secondLog, last: log.pull(r)}).pull(r)
			if closure := r.keptBy(2, tables{}, keepers).Closure; closure != (eval.Closure{Follower: firstLog, Behind: c.ahead}) {
				t.Errorf("%s: before the log has named the leader, the closure is %+v", name, closure)
			}
			if log.pull(r); r.leader.Cleared() == c.ahead {
				t.Errorf("%s: cleared: %v", name, r.leader.Cleared())
			}
			if r.leader.SetCold(false); r.leader.Closed() != c.ahead || !c.ahead && r.write("k", "next").Items[0].Version <= log.has.Closed {
				t.Errorf("%s: the range serves without the log's entries, or stamps within what the log has passed", name)
			}
		}
	}
}

// Otherwise the standby's watermark could pass entries that only a keeper has, and a failover would leave them out.
func TestAColdHomeGivesItsStandbyNothingUntilItKnowsItsKeepersAndHasHeardThem(t *testing.T) {
	r, log := newCopyRig(t), testLog{id: firstLog}
	r.keptBy(1, tables{standbyCopy}, tables{})
	r.restartCold()
	first, _ := r.pull(eval.Pull{Follower: standbyCopy, CompareOnly: true})
	r.pull(eval.Pull{Follower: standbyCopy, CompareOnly: true, Leadership: first.Leadership})
	for _, step := range []func(){func() { r.keptBy(2, tables{standbyCopy}, tables{firstLog}) }, func() { log.pull(r) }, func() { log.pull(r) }} {
		if answer, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true}); answer.To != 0 {
			t.Fatalf("the standby was answered %+v", answer)
		}
		step()
	}
	if answer, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true}); answer.To == 0 {
		t.Errorf("the standby was answered %+v", answer)
	}
}
