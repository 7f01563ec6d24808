package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A contestedFleet has a table that another backup holds, and one that takes a mark late, even if its caller has stopped waiting.
type contestedFleet struct {
	marks  atomic.Int32
	marked atomic.Bool
}

func (f *contestedFleet) Call(ctx context.Context, method string, request, reply any) error {
	switch req, _ := request.(StepRequest); method {
	case MethodLayout.Name:
		*reply.(*Layout) = Layout{Tables: []adminapi.TableSpec{{Name: "held"}, {Name: "slow"}}, Parts: []Part{
			{Table: "held", Cell: "east-1", Bounds: keyspace.Whole(fleet.FirstCopy)},
			{Table: "slow", Cell: "west-1", Bounds: keyspace.Whole(fleet.FirstCopy + 1)},
		}}
	case MethodStep.Name:
		report := &reply.(*StepReply).Report
		*report = eval.Report{Verdict: eval.Done, Last: req.Step.Bounds.Last}
		switch verb, isHeld := req.Step.Verb, req.Cell == "east-1"; {
		case verb == eval.Mark && isHeld:
			report.Verdict = eval.Taken
			return sleep(ctx, time.Millisecond)
		case verb == eval.Mark:
			time.AfterFunc(time.Second, func() { f.marks.Add(1); f.marked.Store(true) })
			return sleep(ctx, time.Second+time.Millisecond)
		case verb == eval.Release && !isHeld:
			f.marked.Store(false)
		}
	}
	return nil
}

// Its cut would refuse the next backup in turn, so one that is tried again and again might never run.
func TestABackupThatIsRefusedLeavesNoCut(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		f := new(contestedFleet)
		if _, err := Create(t.Context(), f, Folder(dir), quiet); !hasCode(err, CodeRunning) {
			t.Errorf("the backup gave %v", err)
		}
		time.Sleep(time.Minute)
		if f.marks.Load() != 1 || f.marked.Load() {
			t.Errorf("after %d marks, the range has a cut: %v", f.marks.Load(), f.marked.Load())
		}
	})
}
