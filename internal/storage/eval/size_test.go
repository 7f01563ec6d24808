package eval_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// largestKey returns a key of the largest size. All have one tag.
func largestKey(i int) string {
	prefix := fmt.Sprintf("{t}%03d", i)
	return prefix + strings.Repeat("k", kv.MaxKeySize-len(prefix))
}

// noise returns a value that does not compress.
func noise(backfill, size int) string {
	value := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(backfill)}).Read(value)
	return string(value)
}

// withLargestRows returns a home with a standby, and n rows of the largest size.
func withLargestRows(t *testing.T, n int) copyRig {
	r := newCopyRig(t)
	limits := eval.Limits{RetryWindow: retryWindow, BacklogSize: 1 << 30}
	r.leader = eval.New(r.store, wholeCopy, r.state.Meta, limits, r.now)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}, standbyCopy)
	for i := range n {
		r.write(largestKey(i), noise(i, kv.MaxValueSize))
	}
	return r
}

// onLargestRows returns a command with a request ID, which has an operation of each kind on the next of the rows.
func onLargestRows(kinds ...kv.OpKind) kv.Command {
	cmd := kv.Command{ID: kv.ParseRequestID(fmt.Sprint(kinds))}
	for i, kind := range kinds {
		op := kv.Op{Kind: kind, Key: []byte(largestKey(i))}
		switch kind {
		case kv.Expire:
			op.TTL = time.Hour
		case kv.Put:
			op.Value = []byte(noise(i+100, kv.MaxValueSize-2*kv.MaxKeySize))
		}
		cmd.Ops = append(cmd.Ops, op)
	}
	return cmd
}

func (r copyRig) beginBackup() (at kv.Timestamp) {
	at = r.state.Meta.Clock.Add(time.Second)
	mark := eval.Step{Verb: eval.Mark, Bounds: wholeCopy, Backup: 1, At: at}
	if report, _ := control[eval.Report](r, eval.Control{Step: &mark}); report.Verdict != eval.Done {
		r.t.Fatalf("the backup could not begin: %s", report.Verdict)
	}
	r.wait(2 * time.Second)
	return at
}

func (r copyRig) versions(n int) (versions []kv.Version) {
	for i := range n {
		item := r.batch(command(kv.Op{Kind: kv.Check, Key: []byte(largestKey(i))}))[0].Items[0]
		versions = append(versions, item.Version)
	}
	return versions
}

// writeLargestEntry seals a batch that is one byte short of full when its last command, the largest, begins. Many of
// its changes are tiny. It returns the clock just before the entry.
func (r copyRig) writeLargestEntry() (before kv.Timestamp) {
	before = r.state.Meta.Clock
	r.wait(time.Millisecond)
	r.leader.Begin(r.now)
	run := func(cmd kv.Command) {
		result, err := r.leader.Run(&cmd, cmd.Position(), false)
		if r.must(err); result.Code != kv.OK {
			r.t.Fatalf("got %v %s", result.Code, result.Detail)
		}
	}
	for r.leader.Size() < eval.BatchSize-100 {
		run(command(put("k", "")))
	}
	last := onLargestRows(kv.Expire, kv.Expire, kv.Expire, kv.Expire)
	last.Ops = append(last.Ops, put("{t}rest", noise(0, 60_000)))
	run(last)
	r.seal()
	if size := len(r.pending[0]); size < eval.MaxEntrySize*9/10 || size > eval.MaxEntrySize {
		r.t.Fatalf("the entry has %d bytes, and the limit is %d", size, eval.MaxEntrySize)
	}
	r.catchUp()
	return before
}

func TestEveryMessageHasRoomForTheLargestEntry(t *testing.T) {
	const envelope = 4 << 10 // Raft's fields, or the JSON header of a control.
	for name, size := range map[string]int{
		"a Raft message":          eval.MaxEntrySize,
		"an apply at the standby": max(eval.MaxEntrySize, eval.MaxPageSize),
		"the answer to a pull":    snappy.MaxEncodedLen(eval.MaxPulledSize),
		"a chunk of a snapshot":   snapshot.MaxChunkSize,
		"a page of a backup":      eval.MaxBackupPageSize,
		"a command or its result": kv.MaxCommandSize + kv.MaxScanLimit*64,
	} {
		if size+envelope > wire.MaxMessageSize {
			t.Errorf("%s can have %d bytes, and a message only %d", name, size+envelope, wire.MaxMessageSize)
		}
	}
	if eval.MaxPageSize > kv.MaxWriteSize {
		t.Errorf("a backfill's page of %d bytes might never fit in the standby's batch", eval.MaxPageSize)
	}
}

func TestTheWidestNumbersAreWithinTheCountedOverheads(t *testing.T) {
	const wide = math.MinInt64
	follower := eval.Follower{Copy: math.MaxUint32, Copied: wide, Confirmed: wide}
	meta := eval.Meta{
		Clock: wide, Time: 1, NextExpiry: wide,
		Window: eval.Window{
			Age: wide, Forgotten: wide, Newest: [eval.Slots]kv.Timestamp{wide, wide, wide},
			Extended: true, OwnIDAge: wide, Unwatched: wide, Steps: wide + 1, Bytes: [eval.AllSlots]uint32{1 << 14, 1 << 14, 1 << 14, 1 << 14, 1 << 14, 1 << 14},
		},
		Span: eval.Span{
			Role: eval.Role{
				Epoch: math.MaxUint64, Revision: math.MaxUint64, Mode: eval.Home, Source: math.MaxUint32,
				LagLimit: wide,
			},
			Reopenings: math.MaxUint32, EpochSum: math.MaxUint64, Cut: eval.Cut{At: wide, Until: wide}, Applied: math.MaxUint64, Through: wide,
			KeptLead: wide, DeleteLog: eval.DeleteLog{Open: true, Floor: 1, Newest: [...]kv.Version{1, 1}, Bytes: [...]uint64{math.MaxInt64, math.MaxInt64}},
			Replaced: eval.Replaced{Copy: math.MaxUint32, Earlier: math.MaxUint32, Clock: wide},
			Backlog: eval.Backlog{
				Followers: [2]eval.Follower{follower, follower},
				Start:     wide, Floor: wide, Last: wide, Since: wide, Written: math.MaxUint64, Trimmed: math.MaxUint64,
			},
		},
	}
	for i := range meta.Span.Backlog.FirstWrites {
		meta.Span.Backlog.FirstWrites[i] = eval.FirstWrite{Version: wide}
		meta.Span.Replaced.Runs[i] = fleet.Run{FirstWrite: wide, LastEntry: wide}
	}
	meta.Span.Replaced.Sent = wide
	keeper := eval.Keeper{Log: math.MaxUint32, Copied: math.MaxInt64 / 2}
	meta.Span.Backlog.Keepers = eval.Keepers{Current: keeper, Old: keeper, Replaced: wide, Gap: wide, Fresh: 1}
	for i := range meta.Span.Former {
		meta.Span.Former[i] = eval.FormerFollower{Copy: math.MaxUint32, Sent: wide, Unchecked: true}
	}
	for i := range meta.Span.Gaps {
		meta.Span.Gaps[i] = eval.Gap{Left: math.MaxUint64, After: wide, Until: wide}
	}
	meta.Span.Evicted = eval.Evicted{Greatest: wide, LeastUnchecked: wide}
	header := eval.MaxEntrySize - eval.BatchSize - kv.MaxWriteSize
	if size := len(eval.AppendEffects(nil, &eval.Effects{Meta: meta})); size+16 > header {
		t.Errorf("an empty entry has %d bytes, and %d are allowed for it", size, header)
	}

	// Seal asserts that the count covers the encoding. So many rows would show one byte too few for each.
	r := newRig(t)
	defer r.close()
	var commands []kv.Command
	for i := range 2 * header {
		op := put(fmt.Sprintf("%0200d", i), strings.Repeat("v", 200))
		op.Until = 1<<53 - 1
		id := kv.RequestID{Born: start, Seq: math.MaxUint64 - uint64(i)}
		commands = append(commands, kv.Command{ID: id, Ops: []kv.Op{op}})
	}
	r.run(commands...)
}

func TestARequestThatWouldStoreTooMuchIsRefusedAndChangesNothing(t *testing.T) {
	const get, put, del, expire = kv.Get, kv.Put, kv.Delete, kv.Expire
	for name, c := range map[string]struct {
		ops     []kv.OpKind
		backup  bool
		refusal string // Empty if it fits.
	}{
		"four new ttls": {ops: []kv.OpKind{expire, expire, expire, expire}},
		"five new ttls": {
			ops: []kv.OpKind{expire, expire, expire, expire, expire}, refusal: "a change of ttl",
		},
		"five deletes":             {ops: []kv.OpKind{del, del, del, del, del}},
		"four deletes in a backup": {ops: []kv.OpKind{del, del, del, del}, backup: true},
		"five deletes in a backup": {
			ops: []kv.OpKind{del, del, del, del, del}, backup: true, refusal: "running backup",
		},
		"the largest request in a backup": {ops: []kv.OpKind{put, put}, backup: true},
		"the largest request and answer":  {ops: []kv.OpKind{put, put, get, get}},
		"the same in a backup": {
			ops: []kv.OpKind{put, put, get, get}, backup: true, refusal: "kept for a retry",
		},
		"three new ttls and a large answer": {
			ops: []kv.OpKind{get, get, expire, expire, expire}, refusal: "kept for a retry",
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withLargestRows(t, len(c.ops))
			if c.backup {
				r.beginBackup()
			}
			before, cmd := r.versions(len(c.ops)), onLargestRows(c.ops...)
			r.must(cmd.Validate())
			result := r.batch(cmd)[0]
			if c.refusal == "" {
				if result.Code != kv.OK {
					t.Fatalf("got %v %s", result.Code, result.Detail)
				}
				return
			}
			if result.Code != kv.BadRequest || !strings.Contains(result.Detail, c.refusal) {
				t.Fatalf("got %v %s", result.Code, result.Detail)
			}

			// A copy of the request that was delayed until after the backup must not take effect either.
			control[eval.Report](r, eval.Control{Step: &eval.Step{Verb: eval.Release, Bounds: wholeCopy, Backup: 1}})
			if again := r.batch(cmd)[0]; again.Code != kv.BadRequest {
				t.Errorf("a retry got %v", again.Code)
			}
			if after := r.versions(len(c.ops)); fmt.Sprint(after) != fmt.Sprint(before) {
				t.Errorf("the versions went from %v to %v", before, after)
			}
		})
	}
}

func TestASweepOfTheLongestKeysLeavesRoomForAnyCommand(t *testing.T) {
	r := newRig(t)
	defer r.close()
	for i := range 999 {
		op := put(largestKey(i), "v")
		op.TTL = time.Second
		r.run(command(op))
	}
	r.catchUp()
	r.wait(time.Minute)
	r.leader.Begin(r.now)
	_, err := r.leader.Sweep()
	r.must(err)
	if size := r.leader.Size(); size == 0 || size > eval.BatchSize {
		t.Errorf("one page of the sweep adds %d bytes", size)
	}
}

func TestARestoreOfManyTinyRowsGoesABatchAtATime(t *testing.T) {
	r := newRig(t)
	defer r.close()
	rows := make([]eval.Keyed, 200_000) // Less than two megabytes in a backup, but counted as four times that.
	for i := range rows {
		rows[i].Key = fmt.Append(nil, i)
	}
	report, _ := r.step(eval.Step{Verb: eval.Load}, rows...)
	if report.Rows == 0 || report.Rows == len(rows) || len(r.pending[0]) > eval.MaxEntrySize {
		t.Errorf("it took %d rows in an entry of %d bytes", report.Rows, len(r.pending[0]))
	}
}

// pullAsIs is pull with the caller's own limits. It fails if the answer would not fit in a frame.
func (r copyRig) pullAsIs(p eval.Pull) (answer eval.Pulled, entries [][]byte) {
	p.Bounds, p.Epoch, p.Follower = wholeCopy, 1, standbyCopy
	answer, deflated := control[eval.Pulled](r, eval.Control{Pull: &p})
	inflated, err := eval.Inflate(deflated)
	if err != nil || len(deflated) > wire.MaxMessageSize {
		r.t.Fatalf("the answer has %d bytes: %v", len(deflated), err)
	}
	for reader := codec.NewReader(inflated); reader.More(); {
		entries = append(entries, reader.Bytes())
	}
	return answer, entries
}

func TestTheLargestEntryReachesAStandbyThatIsBeingBackfilled(t *testing.T) {
	home := withLargestRows(t, 4)
	home.write("{s}", noise(0, kv.MaxValueSize-2*kv.MaxKeySize))
	before := home.writeLargestEntry()
	answer, entries := home.pullAsIs(eval.Pull{Copied: before, Limit: 1 << 20})
	if len(entries) != 1 {
		t.Fatalf("got %d entries", len(entries))
	}
	if next, _ := home.pullAsIs(eval.Pull{After: answer.To, Limit: 1 << 20, Page: new(eval.PageRequest)}); next.Page == nil {
		t.Error("the page did not come with the next pull")
	}

	standby := newCopyRig(t)
	standby.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 7})
	apply := func(number uint64, effects *eval.Effects) kv.Command {
		control := eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 7}}
		return control.Command(wholeCopy, eval.AppendShipment(nil, number, answer.To, effects))
	}
	isDone := func(result kv.Result) bool {
		var applied eval.Applied
		_, err := eval.ParseAnswer(result, &applied)
		standby.must(err)
		return applied.Done
	}
	var largest eval.Effects
	for entry, err := range home.store.Backlog(wholeCopy, before) { // The pull left out what is superseded.
		home.must(err)
		home.must(largest.Parse(entry))
	}
	for i := range largest.Changes {
		largest.Changes[i].Superseded = false
	}
	small := eval.Effects{Changes: []eval.Change{{Key: []byte("s"), Row: eval.Row{Value: make([]byte, 100<<10)}}}}
	if results := standby.batch(apply(1, &small), apply(2, &largest)); !isDone(results[0]) || isDone(results[1]) {
		t.Error("a batch that had begun took the largest entry too")
	}
	if !isDone(standby.batch(apply(2, &largest))[0]) {
		t.Error("an empty batch did not take the largest entry")
	}
}

func TestAPullNeverSendsMoreThanTheFollowerHasRoomFor(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("a", "small")
	version := r.write("b", noise(0, 10_000)).Items[0].Version
	answer, entries := r.pullAsIs(eval.Pull{Limit: 1 << 20, Room: 5000})
	if len(entries) != 1 || answer.To != version-1 || answer.NextSize < 10_000 {
		t.Fatalf("got %d entries and %+v, with the next write at %d", len(entries), answer, version)
	}
	if _, entries := r.pullAsIs(eval.Pull{After: answer.To, Limit: 1, Room: answer.NextSize - 1}); len(entries) != 0 {
		t.Error("an entry passed the room")
	}
	if _, entries := r.pullAsIs(eval.Pull{After: answer.To, Limit: 1, Room: answer.NextSize}); len(entries) != 1 {
		t.Error("the entry did not come with the room that it had asked for")
	}
}

func TestAnExpiredPullOnlyTellsTheSizeOfTheNextEntry(t *testing.T) {
	r := newHome(t, standbyCopy)
	version := r.write("a", noise(0, 10_000)).Items[0].Version
	answer, entries := r.pullAsIs(eval.Pull{Limit: 1 << 20, Expires: 1})
	if len(entries) != 0 || answer.To >= version || answer.NextSize < 10_000 {
		t.Fatalf("got %d entries and %+v, with a write at %d", len(entries), answer, version)
	}
	if _, entries := r.pullAsIs(eval.Pull{After: answer.To, Limit: 1 << 20, Expires: answer.Time.Add(time.Minute)}); len(entries) != 1 {
		t.Error("the entry did not come to a pull that was in time")
	}
}

// Clients can make any number of request IDs in one microsecond.
func TestABackfillPagesThroughLargeDedupRecordsOfOneMoment(t *testing.T) {
	const requests = 5
	r := withLargestRows(t, 2)
	for seq := range uint64(requests) {
		cmd := onLargestRows(kv.Get, kv.Get, kv.Put)
		cmd.ID = kv.RequestID{Born: start, Session: 1, Seq: seq}
		r.batch(cmd)
	}
	seen := map[kv.RequestID]bool{}
	for p := (eval.Pull{Copied: r.state.Meta.Clock, Limit: 1 << 20, Page: new(eval.PageRequest)}); ; {
		answer, pages := r.pullAsIs(p)
		var page eval.Effects
		if r.must(page.Parse(pages[0])); len(pages[0]) > eval.MaxPageSize {
			t.Fatalf("a page has %d bytes", len(pages[0]))
		}
		for _, record := range page.Retries {
			seen[record.ID] = true
		}
		if answer.Page.Next.Done {
			break
		}
	}
	if len(seen) != requests {
		t.Errorf("the pages held %d of %d dedup records", len(seen), requests)
	}
}

func TestTheLargestEntryCanBeSalvaged(t *testing.T) {
	r := withLargestRows(t, 4)
	before := r.writeLargestEntry()
	var entry eval.Effects
	for encoded, err := range r.store.Backlog(wholeCopy, before) {
		r.must(err)
		r.must(entry.Parse(encoded))
	}
	r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Retired})
	var listed []fleet.DroppedWrite
	for s := (eval.Salvage{Bounds: wholeCopy, Cut: before}); ; {
		answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &s})
		for i := range answer.Writes {
			answer.Writes[i].Table = strings.Repeat("t", 63)
		}
		if page, _ := json.Marshal(answer.Writes); len(page) > wire.MaxMessageSize {
			t.Fatalf("a page has %d bytes", len(page))
		}
		listed = append(listed, answer.Writes...)
		if s.Place = answer.Place; len(s.Place) == 0 {
			break
		}
	}
	if len(listed) != len(entry.Changes) {
		t.Fatalf("%d of %d changes were listed", len(listed), len(entry.Changes))
	}
	for i, c := range entry.Changes {
		if listed[i].Version != c.Row.Version || string(listed[i].Key) != string(c.Key) {
			t.Fatalf("change %d was listed with version %d, and has %d", i, listed[i].Version, c.Row.Version)
		}
	}
}

func TestTheLargestEntryFitsInAChunkOfASnapshot(t *testing.T) {
	r := withLargestRows(t, 4)
	r.write("filler", noise(0, 250<<10))
	r.writeLargestEntry()
	export, err := r.store.Export(r.state.Range.ID)
	r.must(err)
	defer export.Close()
	for !export.Done() {
		chunk, err := export.Next(256 << 10)
		if r.must(err); len(chunk) > snapshot.MaxChunkSize {
			t.Errorf("a chunk has %d bytes", len(chunk))
		}
	}
}
