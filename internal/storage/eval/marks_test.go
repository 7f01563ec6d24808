package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestAHomeBelowItsMarkGivesNoEntriesAndNoPages(t *testing.T) {
	r := newHome(t, standbyCopy)
	lost := fleet.Mark{Bounds: wholeCopy, Epoch: 1, Version: r.write("k", "v").Items[0].Version + 1}
	assign := eval.Assign{Bounds: wholeCopy, Role: homeIn(1, 1), Followers: [2]keyspace.TableID{standbyCopy}, Marks: []fleet.Mark{lost}}
	if answer, _ := control[eval.Assigned](r, eval.Control{Assign: &assign}); !answer.Closure.BelowMark {
		t.Fatalf("the mark did not close the home: %+v", answer)
	}
	for _, page := range []*eval.PageRequest{nil, {Reader: 1}} {
		if answer, values := r.pull(eval.Pull{Follower: standbyCopy, Page: page}); answer.Ready || len(values) > 0 {
			t.Errorf("a pull with the page %v got %q, and %+v", page, values, answer)
		}
	}
}

func TestAHomeStatesBothItsLastWriteAndItsLastEntry(t *testing.T) {
	r := newHome(t, standbyCopy)
	written := r.write("k", "v")
	assign := eval.Assign{Bounds: wholeCopy, Role: homeIn(1, 1), Followers: [2]keyspace.TableID{standbyCopy}, ReportsWrites: true}
	for _, wantEntry := range []kv.Timestamp{0, written.Clock} { // It states no entry before it has answered its standby.
		answer, _ := control[eval.Assigned](r, eval.Control{Assign: &assign})
		if answer.LastWrite != written.Items[0].Version || answer.LastEntry != wantEntry {
			t.Errorf("it states the write %d and the entry %d; want %d and %d", answer.LastWrite, answer.LastEntry, written.Items[0].Version, wantEntry)
		}
		r.pull(eval.Pull{Follower: standbyCopy})
	}
}

func TestTheFeedsOwnRowsRaiseNoMark(t *testing.T) {
	r := newFeedRig(t)
	want := r.write("k", "v").Items[0].Version
	rows := r.hiddenRows()
	if r.sweepAfter(time.Hour); r.hiddenRows() >= rows {
		t.Fatal("the feed was not trimmed")
	}
	r.keepFor(0)
	r.keepFor(time.Minute)
	r.startNow()
	if got := r.state.Meta.Span.LastWrite; got != want {
		t.Errorf("the last write is %d, and the mark is %d", want, got)
	}
}

func TestEntriesAndPagesOfJobsCarryTheirLastChange(t *testing.T) {
	r, jobs := newCopyRig(t), keyspace.Whole(fleet.FirstSystemCopy)
	r.state.Range.Bounds = jobs
	r.elect()
	assign := eval.Assign{Bounds: jobs, Role: homeIn(1, 1), Followers: [2]keyspace.TableID{standbyCopy}}
	control[eval.Assigned](r, eval.Control{Assign: &assign})
	want := r.write("job"+fleet.JobSealSuffix, "v").Items[0].Version
	for _, page := range []*eval.PageRequest{nil, {Reader: 1}} {
		pull := eval.Pull{Bounds: jobs, Epoch: 1, Follower: standbyCopy, Limit: 1 << 20, Page: page}
		_, deflated := control[eval.Pulled](r, eval.Control{Pull: &pull})
		shipped, err := eval.Inflate(deflated)
		r.must(err)
		var effects eval.Effects
		r.must(effects.Parse(codec.NewReader(shipped).Bytes()))
		if got := effects.Meta.Span.LastWrite; got != want {
			t.Errorf("a pull with the page %v gives the last change as %d, want %d", page, got, want)
		}
	}
}
