package eval_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A feedRig is a home with a change feed, and one consumer.
type feedRig struct {
	copyRig
	settings changefeed.Settings
	part     changefeed.Part
}

func newFeedRig(t *testing.T) *feedRig {
	r := &feedRig{copyRig: newHome(t, standbyCopy)}
	r.keepFor(time.Minute)
	r.startNow()
	return r
}

func (r *feedRig) keepFor(retention time.Duration) {
	r.settings = r.settings.WithRetention(retention, r.now.Wall)
	role := homeIn(1, r.state.Meta.Span.Role.Revision+1)
	assign := eval.Assign{Bounds: wholeCopy, Role: role, Followers: [2]keyspace.TableID{standbyCopy}, Feed: r.settings}
	control[eval.Assigned](r.copyRig, eval.Control{Assign: &assign})
}

func (r *feedRig) startNow() {
	r.part = changefeed.Start(kv.Segment{Last: math.MaxUint64}, false)[0]
	r.mustGet()
}

func (r *feedRig) changes() (changes []changefeed.Change, _ error) {
	for {
		page, err := r.part.Advance(&r.batch(command(r.part.Request(changefeed.MaxPageSize)))[0])
		if err != nil {
			return nil, err
		}
		if r.part, changes = page.Parts[0], append(changes, page.Changes...); page.CaughtUp {
			return changes, nil
		}
	}
}

func (r *feedRig) mustGet(want ...string) {
	r.t.Helper()
	changes, err := r.changes()
	r.must(err)
	var got []string
	versions := map[string]kv.Version{}
	for _, c := range changes {
		got = append(got, fmt.Sprintf("%s%s%s", c.Key, [...]string{"=", " deleted", " expired"}[c.Kind], c.Value))
		if c.Version <= versions[string(c.Key)] {
			r.t.Errorf("the version of %s did not rise", got[len(got)-1])
		}
		versions[string(c.Key)] = c.Version
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the feed has %q, want %q", got, want)
	}
}

func (r *feedRig) mustFail(want error) {
	r.t.Helper()
	if changes, err := r.changes(); !errors.Is(err, want) {
		r.t.Errorf("the feed gave %d changes and %v, want %v", len(changes), err, want)
	}
}

func (r *feedRig) sweepAfter(d time.Duration) {
	r.wait(d)
	for steps, due := 0, true; due; steps++ {
		if due, _ = r.sweep(); steps == 100 {
			r.t.Fatal("the sweep never ends")
		}
		r.catchUp()
	}
}

func (r *feedRig) hiddenRows() (n int) {
	for row, err := range r.store.Within(wholeCopy, nil) {
		if r.must(err); kv.IsFeedKey(row.Position, row.Key) && !row.Gap {
			n++
		}
	}
	return n
}

func TestTheFeedHasEveryCommittedChangeAndNothingElse(t *testing.T) {
	r := newFeedRig(t)
	add, remove := kv.Op{Kind: kv.Add, Key: []byte("n"), By: 1}, kv.Op{Kind: kv.Delete, Key: []byte("n")}
	unmet := kv.Op{Kind: kv.Check, Key: []byte("{t}z"), If: kv.Condition{Test: kv.IfPresent}}
	once := kv.Command{ID: kv.ParseRequestID("once"), Ops: []kv.Op{add}}
	r.batch(command(add), once, once, command(remove), command(remove), command(put("{t}a", "lost"), unmet),
		command(put("{t}a", "replaced"), put("{t}b", "1"), put("{t}a", "2")))
	r.elect()
	r.batch(once, command(add))
	r.mustGet("n=1", "n=2", "n deleted", "{t}b=1", "{t}a=2", "n=1")
}

func TestTheFeedHasTheWritesOfEachPartOfATransaction(t *testing.T) {
	r := newFeedRig(t)
	separate := func(op kv.Op) kv.Op { op.Separate = true; return op }
	r.batch(command(putFor("{t}a", "0", time.Second)))
	r.wait(2 * time.Second)
	written := r.batch(command(
		put("{t}a", "1"), put("{t}b", "1"),
		separate(get("{t}b")), put("{t}a", "replaced"), put("{t}a", "2"),
		separate(kv.Op{Kind: kv.Delete, Key: []byte("{t}a")}),
		separate(put("{t}a", "3")),
	))[0]
	before := r.part
	r.mustGet("{t}a=0", "{t}a expired", "{t}a=1", "{t}b=1", "{t}a=2", "{t}a deleted", "{t}a=3")
	r.part = before
	changes, err := r.changes()
	if r.must(err); changes[3].Version != written.Items[1].Version || changes[6].Version != written.Items[6].Version {
		t.Errorf("the last changes of the keys lack their rows' version, %d: %+v", written.Items[6].Version, changes)
	}
}

// A restore cuts the feed at the end of a grain.
func TestTheVersionsOfATransactionAreInOneGrain(t *testing.T) {
	r := newFeedRig(t)
	again := put("{t}a", "2")
	again.Separate = true
	ops := append([]kv.Op{put("{t}a", "1"), put("{t}b", "1")}, slices.Repeat([]kv.Op{again}, 40)...)
	r.batch(slices.Repeat([]kv.Command{command(ops...)}, 100)...) // Their versions run through several grains.
	changes, err := r.changes()
	if r.must(err); len(changes) != 100*len(ops) {
		t.Fatalf("the feed has %d changes", len(changes))
	}
	for ofOne := range slices.Chunk(changes, len(ops)) {
		if first, last := ofOne[0].Version, ofOne[len(ops)-1].Version; changefeed.EndOfGrain(first) != changefeed.EndOfGrain(last) {
			t.Errorf("one transaction has the versions %d and %d", first, last)
		}
	}
}

func TestAnExpiryIsInTheFeedWhetherTheSweepOrAWriteFindsIt(t *testing.T) {
	r := newFeedRig(t)
	for _, key := range []string{"swept", "replaced"} {
		r.batch(command(kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte("1"), TTL: time.Second}))
	}
	r.wait(2 * time.Second)
	r.write("replaced", "2")
	r.sweepAfter(0)
	r.mustGet("swept=1", "replaced=1", "replaced expired", "replaced=2", "swept expired")
}

// Redis's EXPIRE with no time left gives the first date.
func TestTheExpiryOfAnEmptyValueIsInTheFeedWhateverItsDate(t *testing.T) {
	r := newFeedRig(t)
	r.write("flag", "")
	r.batch(command(kv.Op{Kind: kv.Expire, Key: []byte("flag"), Until: 1}))
	r.sweepAfter(time.Minute / 2)
	r.mustGet("flag=", "flag=", "flag expired")
}

func TestACursorIsTooOldOnlyIfItHasMissedAChange(t *testing.T) {
	r := newFeedRig(t)
	behind := r.part
	for i := range 1200 {
		r.write("k", fmt.Sprint(i))
	}
	r.sweepAfter(58 * time.Second)
	if changes, err := r.changes(); len(changes) != 1200 {
		t.Fatalf("within its retention, the feed gave %d changes and %v", len(changes), err)
	}
	r.elect()
	if r.sweepAfter(time.Hour); r.hiddenRows() != 1 {
		t.Errorf("%d rows of the feed are left, want only its head", r.hiddenRows())
	}
	r.write("k", "new")
	r.mustGet("k=new")
	r.part = behind
	r.mustFail(changefeed.ErrTooOld)
}

func TestAChangeMadeWhileTheTimeIsInDoubtIsKeptForItsWholeRetention(t *testing.T) {
	for name, doubt := range map[string]func(*feedRig){
		"a step":  func(r *feedRig) { r.now.Doubt = day },
		"a start": func(r *feedRig) { r.now.Unconfirmed = true; r.restart(day) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newFeedRig(t)
			trueTime := r.now.Wall.Add(day)
			doubt(r)
			r.write("k", "1")
			r.now.Wall, r.now.Doubt, r.now.Unconfirmed = trueTime, 0, false
			r.sweepAfter(58 * time.Second)
			r.mustGet("k=1")
			if r.sweepAfter(time.Minute); r.hiddenRows() != 1 {
				t.Errorf("%d rows of the feed are left, want only its head", r.hiddenRows())
			}
		})
	}
}

func TestAFeedGivesUpItsSpaceWhenTheDisksAreFull(t *testing.T) {
	r := newFeedRig(t)
	for range 12 {
		r.write("k", strings.Repeat("x", kv.MaxValueSize))
	}
	r.full = true
	r.run(command(put("k", "refused")))
	if r.sweepAfter(0); r.hiddenRows() != 4 {
		t.Errorf("the feed has %d rows, want its head and the newest three", r.hiddenRows())
	}
	r.mustFail(changefeed.ErrTooOld)
}

func TestAFeedThatWasOffTakesNoEarlierCursor(t *testing.T) {
	r := newFeedRig(t)
	r.write("k", "1")
	r.mustGet("k=1")
	r.keepFor(0)
	r.write("k", "unrecorded")
	r.mustFail(changefeed.ErrNoFeed)
	if r.sweepAfter(0); r.hiddenRows() != 1 {
		t.Errorf("a feed that is off keeps %d rows", r.hiddenRows())
	}
	r.keepFor(time.Minute)
	r.mustFail(changefeed.ErrTooOld)
	r.startNow()
	r.write("k", "2")
	r.mustGet("k=2")
}

func TestATableWithoutAFeedStoresNothingForOne(t *testing.T) {
	r := &feedRig{copyRig: newHome(t), part: changefeed.Start(kv.Segment{}, false)[0]}
	r.write("k", "v")
	if r.mustFail(changefeed.ErrNoFeed); r.hiddenRows() != 0 || r.leader.SweepDue() {
		t.Errorf("the table has %d hidden rows, or work for a sweep", r.hiddenRows())
	}
}

func TestTheLargestRequestFitsInAFullBatchWithItsFeed(t *testing.T) {
	r := newFeedRig(t)
	r.leader.Begin(r.now)
	run := func(ops ...kv.Op) {
		cmd := command(ops...)
		r.must(cmd.Validate())
		if result, err := r.leader.Run(&cmd, cmd.Position(), false); err != nil || result.Code != kv.OK {
			t.Fatalf("got %v %s, %v", result.Code, result.Detail, err)
		}
	}
	written := kv.MaxOps
	for ; r.leader.Size() < eval.BatchSize-300; written++ {
		run(put("k", ""))
	}
	var ops []kv.Op
	for i := range kv.MaxOps {
		ops = append(ops, put(fmt.Sprintf("{t}%03d", i), strings.Repeat("x", kv.MaxCommandSize/kv.MaxOps-6)))
	}
	run(ops...)
	r.seal() // It asserts the bound.
	r.catchUp()
	if changes, err := r.changes(); len(changes) != written {
		t.Errorf("the feed gave %d of %d changes, and %v", len(changes), written, err)
	}
}

func TestNoScanBackupOrSalvageShowsTheRowsOfTheFeed(t *testing.T) {
	r := newFeedRig(t)
	if report, _ := control[eval.Report](r.copyRig, eval.Control{Step: &eval.Step{Verb: eval.Look, Bounds: wholeCopy}}); report.HasRows {
		t.Error("a restore would take the empty table for one with rows")
	}
	everything := kv.Op{Kind: kv.Scan, Value: kv.Segment{Last: math.MaxUint64}.Encode(), Limit: 10}
	r.run(command(put("k", "v")))
	for _, where := range []string{"pending", "stored"} {
		if page := r.batch(command(everything))[0]; len(page.Items) != 1 {
			t.Errorf("with the feed's rows %s, a scan gave %+v", where, page.Items)
		}
	}
	read := eval.Step{Verb: eval.Read, Bounds: wholeCopy, Backup: 1, At: r.beginBackup()}
	r.write("k", "later")
	if report, _ := control[eval.Report](r.copyRig, eval.Control{Step: &read}); report.Rows != 1 {
		t.Errorf("a backup read %+v", report)
	}
	list := eval.ListKeys{Bounds: wholeCopy, Comparison: eval.Comparison{Retired: 1, Home: 1}}
	if answer, _ := control[eval.KeyList](r.copyRig, eval.Control{ListKeys: &list}); len(answer.Keys) != 1 {
		t.Errorf("a search for lost deletes compares %+v", answer.Keys)
	}
	if listed, _ := r.retireAndSalvage(eval.Salvage{}); !slices.Equal(listed, []string{"k deleted=false", "k deleted=false"}) {
		t.Errorf("a salvage lists %q", listed)
	}
}

func TestUsersMayStoreTheVeryKeysThatTheFeedDoes(t *testing.T) {
	r := newFeedRig(t)
	keys := []string{"\xff\xfe\x00feed\xc1", kv.FeedKeyPrefix(keyspace.PositionOf([]byte(kv.FeedKeyPrefix(0))))}
	for row, err := range r.store.Within(wholeCopy, nil) {
		r.must(err)
		keys = append(keys, string(row.Key))
	}
	var changes []string
	for _, key := range keys {
		cmd := command(put(key, "mine"))
		r.must(cmd.Validate())
		r.run(cmd)
		changes = append(changes, key+"=mine")
	}
	everything := kv.Op{Kind: kv.Scan, Value: kv.Segment{Last: math.MaxUint64}.Encode(), Limit: 10}
	for _, where := range []string{"pending", "stored"} {
		rows := r.batch(command(everything))[0].Items
		if len(rows) != len(keys) || slices.ContainsFunc(rows, func(row kv.Item) bool { return string(row.Value) != "mine" }) {
			t.Errorf("with %q %s, a scan gave %+v", keys, where, rows)
		}
	}
	r.elect()
	r.mustGet(changes...)
	read := eval.Step{Verb: eval.Read, Bounds: wholeCopy, Backup: 1, At: r.beginBackup()}
	r.write("k", "later")
	if report, _ := control[eval.Report](r.copyRig, eval.Control{Step: &read}); int(report.Rows) != len(keys) {
		t.Errorf("a backup read %+v", report)
	}
}

// A log grows at the very place that a backfill is reading, so a backfill that is the slower of the two must not follow it.
func TestABackfillPassesALogThatGrowsFasterThanItIsRead(t *testing.T) {
	r := newFeedRig(t)
	value := strings.Repeat("x", 1000)
	for i := range 10 {
		r.write(fmt.Sprint("old-", i), value)
	}
	request := eval.PageRequest{Reader: 1, Streamed: r.state.Meta.Clock}
	missing := map[string]bool{}
	for row, err := range r.store.Within(wholeCopy, nil) {
		if r.must(err); !changefeed.IsHeadKey(row.Position, row.Key) { // The stream carries the head, since every write changes it.
			missing[string(row.Key)] = true
		}
	}
	for pages, done := 0, false; !done; pages++ {
		if pages == 100 {
			t.Fatal("the backfill never ends")
		}
		for range 5 {
			r.write("hot", value)
		}
		r.copyAll(standbyCopy)
		pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: 4 * len(value), Page: &request}
		answer, deflated := control[eval.Pulled](r.copyRig, eval.Control{Pull: &pull})
		encoded, err := eval.Inflate(deflated)
		var page eval.Effects
		r.must(errors.Join(err, page.Parse(codec.NewReader(encoded).Bytes())))
		for _, c := range page.Changes {
			delete(missing, string(c.Key))
		}
		done = answer.Page.Next.Done
	}
	if len(missing) > 0 {
		t.Errorf("no page had %d rows from before the stream began", len(missing))
	}
}

func TestACursorEndsIfAFailoverTakesALogBackToBeforeItsSpanSplit(t *testing.T) {
	r := newFeedRig(t)
	r.write("k", "v")
	r.state.Range.Bounds.Last /= 2
	r.elect()
	role := homeIn(2, r.state.Meta.Span.Role.Revision+1)
	role.LossEpoch = 2
	control[eval.Assigned](r.copyRig, eval.Control{Assign: &eval.Assign{Bounds: r.state.Range.Bounds, Role: role, Feed: r.settings}})
	r.elect()
	r.mustFail(changefeed.ErrTooOld)
}
