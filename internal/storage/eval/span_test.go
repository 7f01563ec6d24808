package eval_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	ownCopy = fleet.FirstCopy + iota
	standbyCopy
	incomingCopy
)

var wholeCopy = keyspace.Whole(ownCopy)

// A copyRig is a rig whose range is all of a span's copy.
type copyRig struct{ *rig }

func newCopyRig(t testing.TB) copyRig {
	r := newRig(t)
	r.state.Range.Bounds = wholeCopy
	r.elect()
	t.Cleanup(r.close)
	return copyRig{r}
}

func newHome(t testing.TB, followers ...keyspace.TableID) copyRig {
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}, followers...)
	return r
}

// batch runs commands as a leadership would, and has the store take them in.
func (r copyRig) batch(commands ...kv.Command) []kv.Result {
	r.wait(time.Millisecond)
	r.leader.Begin(r.now)
	results := make([]kv.Result, len(commands))
	for i := range commands {
		var err error
		results[i], err = r.leader.Run(&commands[i], commands[i].Position(), false)
		r.must(err)
	}
	r.seal()
	for i := range commands {
		if !commands[i].IsInternal() {
			r.leader.Annotate(&commands[i], &results[i])
		}
	}
	r.catchUp()
	return results
}

func (r copyRig) write(key, value string) kv.Result { return r.batch(command(put(key, value)))[0] }

func control[Answer any](r copyRig, c eval.Control) (answer Answer, shipments []byte) {
	shipments, err := eval.ParseAnswer(r.batch(c.Command(wholeCopy, nil))[0], &answer)
	r.must(err)
	return answer, shipments
}

func (r copyRig) assign(role eval.Role, followers ...keyspace.TableID) eval.Assigned {
	a := &eval.Assign{Bounds: wholeCopy, Role: role}
	copy(a.Followers[:], followers)
	answer, _ := control[eval.Assigned](r, eval.Control{Assign: a})
	return answer
}

// pull returns the values in the entries that come back.
func (r copyRig) pull(p eval.Pull) (answer eval.Pulled, values []string) {
	p.Bounds, p.Epoch, p.Limit = wholeCopy, 1, 1<<20
	answer, deflated := control[eval.Pulled](r, eval.Control{Pull: &p})
	entries, _ := eval.Inflate(deflated) // A refusal has none.
	for reader := codec.NewReader(entries); reader.More(); {
		var effects eval.Effects
		r.must(effects.Parse(reader.Bytes()))
		for _, c := range effects.Changes {
			values = append(values, string(c.Row.Value))
		}
	}
	return answer, values
}

func TestEachRoleServesOnlyItsOwnClients(t *testing.T) {
	remote := command(get("k"))
	remote.Remote = true
	for mode, want := range map[eval.Mode][2]kv.Code{
		eval.Unassigned: {kv.NotHome, kv.NotHome},
		eval.Home:       {kv.OK, kv.NotHome},
		eval.Frozen:     {kv.NotHome, kv.NotHome},
		eval.Following:  {kv.NotHome, kv.OK},
		eval.Retired:    {kv.NotHome, kv.NotHome},
	} {
		r := newCopyRig(t)
		r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: mode})
		if got := r.batch(command(put("k", "v")), remote); got[0].Code != want[0] || got[1].Code != want[1] {
			t.Errorf("mode %d answered a write %v and a remote read %v, want %v", mode, got[0].Code, got[1].Code, want)
		}
	}
}

func TestARangeTakesOnlyANewerRoleThatCoversIt(t *testing.T) {
	r, held := newCopyRig(t), eval.Role{Epoch: 2, Revision: 5, Mode: eval.Home}
	r.assign(held)
	left, _ := wholeCopy.SplitAt(wholeCopy.Middle())
	for _, a := range []eval.Assign{
		{Bounds: wholeCopy, Role: eval.Role{Epoch: 2, Revision: 5, Mode: eval.Frozen}},
		{Bounds: wholeCopy, Role: eval.Role{Epoch: 1, Revision: 9, Mode: eval.Frozen}},
		{Bounds: left, Role: eval.Role{Epoch: 2, Revision: 6, Mode: eval.Frozen}},
	} {
		if got, _ := control[eval.Assigned](r, eval.Control{Assign: &a}); got.Role != held {
			t.Errorf("%+v gave it the role %+v", a, got.Role)
		}
	}
}

func TestAFollowerBecomesAHomeOnlyOnceItsStreamHasLetGo(t *testing.T) {
	r, following := newCopyRig(t), eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 7}
	r.assign(following)
	a := eval.Assign{Bounds: wholeCopy, Role: eval.Role{Epoch: 2, Revision: 2, Mode: eval.Home}}
	if got := r.assign(a.Role); got.Role != following {
		t.Fatalf("it took %+v with shipments still to come", got.Role)
	}
	a.Released = following
	if got, _ := control[eval.Assigned](r, eval.Control{Assign: &a}); got.Role != a.Role {
		t.Fatalf("it kept %+v", got.Role)
	}
}

func TestAFrozenHomeDrainsWhenEveryFollowerHasEverything(t *testing.T) {
	r := newHome(t, standbyCopy, incomingCopy)
	last, frozen := r.write("k", "v").Clock, eval.Role{Epoch: 1, Revision: 2, Mode: eval.Frozen}
	for _, follower := range []keyspace.TableID{standbyCopy, incomingCopy} {
		r.pull(eval.Pull{Follower: follower, Copied: last - 1})
		if r.assign(frozen, standbyCopy, incomingCopy).Drained || r.leader.Copied(last) {
			t.Fatalf("it does not wait for copy %d", follower)
		}
		r.pull(eval.Pull{Follower: follower, Copied: last})
	}
	if !r.assign(frozen, standbyCopy, incomingCopy).Drained || !r.leader.Copied(last) {
		t.Error("it is still waiting")
	}
}

func TestNothingIsStampedWithinWhatAPullHasClosed(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("k", "first")
	ahead := start.Add(time.Hour)
	closed, values := r.pull(eval.Pull{Follower: standbyCopy, Close: true, AtLeast: ahead})
	if closed.To < ahead || !slices.Equal(values, []string{"first"}) {
		t.Fatalf("got %+v with %q", closed, values)
	}
	r.elect()
	r.write("k", "second")
	if _, values := r.pull(eval.Pull{Follower: standbyCopy, After: closed.To}); !slices.Equal(values, []string{"second"}) {
		t.Errorf("after a change of leader, the next pull got %q", values)
	}
}

func TestAFullBacklogGivesUpOnlyItsSlowestFollower(t *testing.T) {
	r := newHome(t, standbyCopy, incomingCopy)
	for range 40 {
		r.pull(eval.Pull{Follower: standbyCopy, Copied: r.write("k", strings.Repeat("x", 64<<10)).Clock})
	}
	standby, _ := r.pull(eval.Pull{Follower: standbyCopy})
	incoming, _ := r.pull(eval.Pull{Follower: incomingCopy})
	if standby.Lost || !incoming.Lost || r.state.Meta.Span.Backlog.Size() > 1<<20+65<<10 {
		t.Errorf("the standby got %+v and the incoming copy %+v, with %+v", standby, incoming, r.state.Meta.Span.Backlog)
	}
}

// writeLargeEntry makes one entry of twice the rig's limit on the backlog.
func (r copyRig) writeLargeEntry() kv.Result {
	value := strings.Repeat("x", kv.MaxValueSize-100)
	return r.batch(command(put("{large}a", value), put("{large}b", value)))[0]
}

func (r copyRig) standbyIsLost() bool { return r.state.Meta.Span.Backlog.Followers[0].Lost }

func TestOneEntryLargerThanTheBacklogLimitIsStreamed(t *testing.T) {
	for name, meanwhile := range map[string]func(copyRig){
		"with one leader":   func(copyRig) {},
		"with a new leader": func(r copyRig) { r.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newHome(t, standbyCopy)
			for round := range 3 {
				r.writeLargeEntry()
				meanwhile(r)
				r.write("k", "small")
				last := r.write("k", "small again").Clock
				if r.standbyIsLost() {
					t.Fatalf("in round %d, one entry made the home give up its standby", round)
				}
				r.pull(eval.Pull{Follower: standbyCopy, Copied: last})
			}
		})
	}
}

// A trim learns how many bytes it has freed from the next entry in the store. If that entry has yet to commit, the large
// entry is gone but its bytes are still counted.
func TestALargeEntryThatIsTrimmedWhileTheNextCommitsBreaksNoStream(t *testing.T) {
	r := newHome(t, standbyCopy)
	copied := r.writeLargeEntry().Clock

	r.wait(time.Millisecond)
	r.leader.Begin(r.now)
	small := command(put("k", "small"))
	_, err := r.leader.Run(&small, small.Position(), false)
	r.must(err)
	r.seal() // The store does not have it yet.

	r.pull(eval.Pull{Follower: standbyCopy, Copied: copied})
	r.write("k", "small again")
	if r.standbyIsLost() {
		t.Error("the home gave up a standby that lacked only two small entries")
	}
}

func TestALargeEntryDoesNotLiftTheBacklogLimit(t *testing.T) {
	for name, before := range map[string]func(copyRig){
		"while it waits": func(r copyRig) { r.writeLargeEntry() },
		"once it is copied": func(r copyRig) {
			r.pull(eval.Pull{Follower: standbyCopy, Copied: r.writeLargeEntry().Clock})
		},
		"under a new leader": func(r copyRig) {
			r.writeLargeEntry()
			r.elect()
		},
		"in a new epoch": func(r copyRig) {
			r.writeLargeEntry()
			r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Home}, standbyCopy)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHome(t, standbyCopy)
			before(r)
			for range 17 { // The first 16 are just over the limit.
				r.write("k", strings.Repeat("x", 64<<10))
			}
			if !r.standbyIsLost() {
				t.Errorf("the home still keeps %d bytes", r.state.Meta.Span.Backlog.Size())
			}
		})
	}
	t.Run("for a second large entry", func(t *testing.T) {
		r := newHome(t, standbyCopy)
		r.writeLargeEntry()
		r.writeLargeEntry()
		r.write("k", "small")
		if !r.standbyIsLost() {
			t.Errorf("the home still keeps %d bytes", r.state.Meta.Span.Backlog.Size())
		}
	})
}

func TestSalvageListsEveryWriteAfterTheCut(t *testing.T) {
	r := newHome(t, standbyCopy)
	cut := r.write("k", "kept").Clock
	r.batch(command(put("k", "overwritten")), command(put("k", "last")), command(kv.Op{Kind: kv.Delete, Key: []byte("k")}))
	r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Retired})
	answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &eval.Salvage{Bounds: wholeCopy, Cut: cut}})
	var listed []string
	for _, w := range answer.Writes {
		listed = append(listed, fmt.Sprint(string(w.Value), w.Deleted))
	}
	if want := []string{"overwrittenfalse", "lastfalse", "true"}; !slices.Equal(listed, want) || answer.Partial {
		t.Errorf("got %q (partial: %v), want %q", listed, answer.Partial, want)
	}
}

// A hold that an operator writes back without its expiry would never end.
func TestSalvageGivesEachWritesExpiryThoughItHasPassed(t *testing.T) {
	r := newHome(t, standbyCopy)
	want := r.batch(command(putFor("hold", "v", time.Second)))[0].Items[0].Expires
	r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Retired})
	r.wait(time.Minute)
	answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &eval.Salvage{Bounds: wholeCopy}})
	if want == 0 || len(answer.Writes) != 1 || answer.Writes[0].Expires != want {
		t.Errorf("a write that expired at %d is listed as %+v", want, answer.Writes)
	}
}

// A home goes on sweeping until it learns that it was failed over, which may be long after its last client.
func TestSalvageListsAClientsDeletesAndNotTheSweeps(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.batch(command(putFor("expired", "v", time.Second)), command(putFor("rewritten", "v", time.Second)))
	r.batch(command(putFor("deleted", "v", time.Hour)))
	cut := r.write("kept", "v").Clock
	r.batch(command(kv.Op{Kind: kv.Delete, Key: []byte("deleted")}))
	r.catchUp()

	r.wait(2 * time.Second)
	r.leader.Begin(r.now)
	_, err := r.leader.Sweep()
	r.must(err)
	r.write("rewritten", "again") // In the same entry as the sweep's deletion of it.
	if keys := r.expiring(); len(keys) > 0 {
		t.Fatalf("the sweep left %q", keys)
	}

	r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Retired})
	answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &eval.Salvage{Bounds: wholeCopy, Cut: cut}})
	var listed []string
	for _, w := range answer.Writes {
		listed = append(listed, fmt.Sprintf("%s deleted=%t", w.Key, w.Deleted))
	}
	if want := []string{"deleted deleted=true", "rewritten deleted=false"}; !slices.Equal(listed, want) {
		t.Errorf("got %q, want %q", listed, want)
	}
}

func TestARangeConfirmsOnlyWhatItsStandbyHas(t *testing.T) {
	confirm := func(r copyRig, at kv.Timestamp) eval.Verdict {
		report, _ := control[eval.Report](r, eval.Control{Step: &eval.Step{Verb: eval.Confirm, Bounds: wholeCopy, At: at}})
		return report.Verdict
	}
	alone := newHome(t)
	if verdict := confirm(alone, alone.write("k", "v").Clock); verdict != eval.Lagging {
		t.Errorf("with no standby: %s", verdict)
	}
	r := newHome(t, standbyCopy)
	first, second := r.write("k", "first").Clock, r.write("k", "second").Clock
	r.pull(eval.Pull{Follower: standbyCopy, Copied: first})
	if a, b := confirm(r, first), confirm(r, second); a != eval.Done || b != eval.Lagging {
		t.Errorf("the copied write is %s, and the other %s", a, b)
	}
	r.pull(eval.Pull{Follower: standbyCopy, Copied: second})
	if verdict := confirm(r, second.Add(time.Minute)); verdict != eval.Done {
		t.Errorf("with nothing left to copy: %s", verdict)
	}
}

func TestAHomesLagRestsOnlyOnItsOwnLeadership(t *testing.T) {
	r := newHome(t, standbyCopy)
	heard, _ := r.pull(eval.Pull{Follower: standbyCopy})
	confirm := eval.Pull{Follower: standbyCopy, Confirmed: heard.Time, Leadership: heard.Leadership}
	r.pull(confirm)
	r.wait(time.Second)
	if lag := r.write("k", "v").Lag; lag < time.Second || lag > 2*time.Second {
		t.Errorf("a second on, the lag is %v", lag)
	}
	r.now = eval.Time{Wall: r.now.Wall.Add(-time.Minute), Mono: r.now.Mono + time.Minute}
	r.elect()
	r.pull(confirm)
	if lag := r.write("k", "v").Lag; lag != kv.LagUnknown {
		t.Errorf("a minute on, a leader whose clock is behind says %v", lag)
	}
}

func TestARemoteReadStatesThePositionThatItSaw(t *testing.T) {
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 7})
	apply := func(number uint64, value string) kv.Command {
		change := eval.Change{Position: keyspace.PositionOf([]byte("k")), Key: []byte("k"), Row: eval.Row{Value: []byte(value)}}
		shipment := eval.AppendShipment(nil, number, kv.Timestamp(100*number), &eval.Effects{Changes: []eval.Change{change}})
		return eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 7}}.Command(wholeCopy, shipment)
	}
	read := command(get("k"))
	read.Remote = true
	results := r.batch(apply(1, "first"), read, apply(2, "second"), apply(1, "first"), read)
	for i, want := range map[int]string{1: "first at 100", 4: "second at 200"} {
		if got := fmt.Sprint(string(results[i].Items[0].Value), " at ", results[i].Clock); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// FuzzControl wants no control to stop a node, as an error from Run would.
func FuzzControl(f *testing.F) {
	for _, c := range []eval.Control{
		{Assign: &eval.Assign{Bounds: wholeCopy, Role: eval.Role{Epoch: 2, Mode: eval.Retired}}},
		{Assign: &eval.Assign{Bounds: wholeCopy, Role: eval.Role{Epoch: 2, Mode: eval.Retired + 1}}},
		{Pull: &eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: 100, Page: &eval.PageRequest{Start: eval.Cursor{Place: "\x01\x02"}}}},
		{Backfill: &eval.Backfill{Epoch: 1, Session: 1, Extent: new(eval.PageExtent)}},
		{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1}},
		{Salvage: &eval.Salvage{Bounds: wholeCopy, Place: []byte{1}}},
	} {
		f.Add(c.Command(wholeCopy, eval.AppendShipment(nil, 1, 1, new(eval.Effects))).Ops[0].Value)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		r := newHome(t, standbyCopy)
		r.write("k", "v")
		r.batch(kv.Internal(kv.Control, ownCopy, 0, body))
	})
}

func TestSalvageFromRowsListsAnEntryThatBoundaryEntriesTheCut(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("kept", "v")
	first := r.write("straddler", "v").Items[0].Version
	for range 40 {
		r.write("filler", strings.Repeat("x", 64<<10))
	}
	r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Retired})
	boundaryEntry := fleet.BoundaryEntry{Last: wholeCopy.Last, From: first, At: first + 1}
	answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &eval.Salvage{Bounds: wholeCopy, Cut: first, BoundaryEntries: []fleet.BoundaryEntry{boundaryEntry}}})
	lists := func(key string) bool {
		return slices.ContainsFunc(answer.Writes, func(w fleet.DroppedWrite) bool { return string(w.Key) == key })
	}
	if !answer.Partial || !lists("straddler") || lists("kept") {
		t.Errorf("partial: %v, the straddler: %v, the kept write: %v", answer.Partial, lists("straddler"), lists("kept"))
	}
}

// The cell time is corrected backward, so the range's time runs slow while a write waits for the standby.
func TestALagLimitHoldsWhileARangesTimeIsSlowed(t *testing.T) {
	const limit = 10 * time.Second
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home, LagLimit: limit}, standbyCopy)
	r.pull(eval.Pull{Follower: standbyCopy, Copied: r.write("k", "copied").Clock})
	r.write("k", "waiting")
	r.now.Wall = r.now.Wall.Add(-1500 * time.Millisecond)
	r.wait(limit * 9 / 10)
	if result := r.write("k", "in time"); result.Code != kv.OK {
		t.Errorf("a write within the limit got %+v", result)
	}
	r.wait(limit / 10)
	if result := r.write("k", "too late"); result.Code != kv.Lagging {
		t.Errorf("a write got %v, though another has waited for longer than the limit", result.Code)
	}
}

func TestEveryAnswerToAWriteWaitsIfItsTableDoes(t *testing.T) {
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home, WaitRemote: true}, standbyCopy)
	first, repeat, refused := restock, restock, restock
	r.leader.Begin(r.now)
	for _, cmd := range []*kv.Command{&first, &repeat} {
		_, err := r.leader.Run(cmd, cmd.Position(), false)
		r.must(err)
	}
	result, err := r.leader.Refuse(&refused, refused.Position(), kv.Superseded)
	r.must(err)
	if expectStock(t, result, "100", true); !first.WaitRemote || !repeat.WaitRemote || !refused.WaitRemote {
		t.Errorf("the first waits: %t, a repeat: %t, a repeat that is too late: %t", first.WaitRemote, repeat.WaitRemote, refused.WaitRemote)
	}
}
