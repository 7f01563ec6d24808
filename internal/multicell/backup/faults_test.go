package backup

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A failingFleet has one span, whose standby gets the home's keys only when the test says so.
type failingFleet struct {
	mu            sync.Mutex
	failedOver    bool
	standbyFailed bool
	hasThirdCell  bool // It may hold a standby after the failover, and never gets one.
	noStandby     bool // The policy of the table.
	home, standby map[string]bool
	copied        kv.Timestamp
	restoring     string

	before func(method string, verb eval.Verb) // It is called first in each call.
}

func newFailingFleet() *failingFleet {
	return &failingFleet{home: map[string]bool{}, standby: map[string]bool{}}
}

func (f *failingFleet) catchUp() { f.standby = maps.Clone(f.home) }

// failOver promotes the standby, which then has none of its own.
func (f *failingFleet) failOver() {
	if !f.failedOver {
		f.failedOver = true
		f.home = f.standby
	}
}

func (f *failingFleet) part() Part {
	if f.failedOver {
		return Part{Table: "t", Cell: "west-1", Bounds: keyspace.Whole(fleet.FirstCopy + 1), NoStandbyCell: !f.hasThirdCell}
	}
	return Part{Table: "t", Cell: "east-1", Bounds: keyspace.Whole(fleet.FirstCopy), StandbyFailed: f.standbyFailed}
}

func (f *failingFleet) Call(_ context.Context, method string, request, reply any) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	req, _ := request.(StepRequest)
	f.before(method, req.Step.Verb)
	switch method {
	case MethodLayout.Name:
		*reply.(*Layout) = Layout{Tables: []adminapi.TableSpec{{Name: "t", NoStandby: f.noStandby}}, Parts: []Part{f.part()}, Restoring: f.restoring}
	case MethodBeginRestore.Name:
		f.restoring = request.(Claim).Backup
	case MethodEndRestore.Name:
		f.restoring = ""
	case MethodStep.Name:
		if req.Cell != f.part().Cell {
			return errors.New("the cell does not answer")
		}
		rows, err := eval.ParseBackedUp(req.Rows)
		report := eval.Report{Verdict: eval.Done, Last: req.Step.Bounds.Last, Rows: len(rows), Copied: f.copied}
		had := maps.Clone(f.home)
		for i, row := range rows {
			if req.Step.Verb == eval.Load {
				if i > 0 && had[string(row.Key)] != had[string(rows[i-1].Key)] {
					report.Breaks = append(report.Breaks, i)
				}
				f.home[string(row.Key)] = true
			}
			report.Lacks = report.Lacks || !f.home[string(row.Key)]
		}
		report.HasRows = len(f.home) > 0
		if req.Step.Verb == eval.Confirm && (f.failedOver || len(f.standby) < len(f.home)) {
			report.Verdict = eval.Lagging
		}
		reply.(*StepReply).Report = report
		return err
	}
	return nil
}

func restoreInto(t *testing.T, f Fleet, dir string) error {
	r, err := Plan(t.Context(), f, Folder(dir), quiet)
	must(t, err)
	return r.Run(t.Context())
}

// The failover comes before each of the restore's calls in turn, and at last just after the restore has ended.
func TestARestoreThatSucceedsAcrossAFailoverHasStoredEveryKey(t *testing.T) {
	dir, m := smallBackup(t, adminapi.TableSpec{Name: "t"})
	want, _ := m.Totals()
	for failAt, ended := 1, false; !ended; failAt++ {
		bubble.Test(t, func(t *testing.T) {
			f := newFailingFleet()
			calls, confirms := 0, 0
			f.before = func(_ string, verb eval.Verb) {
				calls++
				if calls == failAt {
					f.failOver()
				}
				if verb == eval.Confirm {
					confirms++
				}
				if confirms > 8 {
					f.catchUp()
				}
			}
			must(t, restoreInto(t, f, dir))
			ended = !f.failedOver
			f.failOver()
			if int64(len(f.home)) != want {
				t.Errorf("with a failover at call %d of %d, the fleet has %d of %d keys", failAt, calls, len(f.home), want)
			}
		})
	}
}

// The home loses all that it has, and stays the home, before each call in turn until the keys are read back.
func TestARestoreLoadsAgainWhatAHomeThatWentBackHasLost(t *testing.T) {
	dir, m := smallBackup(t, adminapi.TableSpec{Name: "t"})
	want, _ := m.Totals()
	for loseAt, lost := 1, true; lost; loseAt++ {
		bubble.Test(t, func(t *testing.T) {
			f := newFailingFleet()
			calls, confirmed := 0, false
			lost = false
			f.before = func(_ string, verb eval.Verb) {
				calls++
				if calls == loseAt && !confirmed {
					clear(f.home)
					lost = true
				}
				confirmed = confirmed || verb == eval.Confirm
				f.catchUp()
			}
			must(t, restoreInto(t, f, dir))
			if int64(len(f.home)) != want {
				t.Errorf("with a loss at call %d of %d, the fleet has %d of %d keys", loseAt, calls, len(f.home), want)
			}
		})
	}
}

// An earlier try has left all keys but one. The home then goes back to that state, and so keeps a part of one step's rows.
func TestARepeatedRestoreLoadsAgainWhatItsHomeHasLost(t *testing.T) {
	dir, m := t.TempDir(), &Manifest{ID: "ours", Cut: 1, Tables: []adminapi.TableSpec{{Name: "t"}}}
	must(t, Folder(dir).claim(t.Context()))
	keys := []string{"a", "b", "c"}
	var oneBlock []byte
	for _, key := range keys {
		oneBlock = eval.AppendBackedUp(oneBlock, eval.Keyed{Key: []byte(key)})
	}
	file := File{Name: fileName(0), Table: "t", Last: math.MaxUint64}
	must(t, Folder(dir).writeRows(&file, func(add func([]byte, int) error) error { return add(oneBlock, len(keys)) }))
	m.Files = []File{file}
	must(t, m.save(t.Context(), Folder(dir)))
	bubble.Test(t, func(t *testing.T) {
		for _, lostKey := range keys {
			earlier := map[string]bool{"a": true, "b": true, "c": true}
			delete(earlier, lostKey)
			f := newFailingFleet()
			f.restoring, f.home = m.ID, maps.Clone(earlier)
			wentBack := false
			f.before = func(_ string, verb eval.Verb) {
				if verb == eval.Confirm && !wentBack {
					f.home, wentBack = earlier, true
				}
				f.catchUp()
			}
			must(t, restoreInto(t, f, dir))
			if !f.home[lostKey] {
				t.Errorf("the restore succeeded without the key %q", lostKey)
			}
		}
	})
}

func TestARestoreWaitsForASlowStandbyAndCanBeRepeatedAfterADeadOne(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t"})
	bubble.Test(t, func(t *testing.T) {
		f := newFailingFleet()
		f.before = func(string, eval.Verb) {}
		if err := restoreInto(t, f, dir); !errors.Is(err, ErrInterrupted) || errors.Is(err, ErrEndUnconfirmed) {
			t.Fatalf("with a standby that gets nothing, the restore gave %v", err)
		}
		began := time.Now()
		f.before = func(string, eval.Verb) {
			f.copied++
			if time.Since(began) > 3*patience {
				f.catchUp()
			}
		}
		must(t, restoreInto(t, f, dir))
		if len(f.standby) == 0 {
			t.Error("the restore did not wait for the standby")
		}
	})
}

func TestARestoreDoesNotWaitForAStandbyWhoseCellIsFailedOver(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t"})
	bubble.Test(t, func(t *testing.T) {
		f := newFailingFleet()
		began := time.Now()
		f.before = func(string, eval.Verb) { f.standbyFailed = time.Since(began) > patience/2 }
		must(t, restoreInto(t, f, dir))
	})
}

func TestARestoreLeavesKeysWithNoStandbyOnlyIfTheyCanHaveNone(t *testing.T) {
	for name, c := range map[string]struct {
		hasThirdCell, noStandby, notice bool
		err                             error
	}{
		"a cell may hold one":  {hasThirdCell: true, err: ErrInterrupted},
		"no cell may":          {notice: true},
		"the table wants none": {noStandby: true},
	} {
		dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t", NoStandby: c.noStandby})
		bubble.Test(t, func(t *testing.T) {
			f := newFailingFleet()
			f.hasThirdCell, f.noStandby = c.hasThirdCell, c.noStandby
			f.before = func(string, eval.Verb) { f.failOver() }
			var noticed atomic.Bool
			o := quiet
			o.Notice = func(text string) { noticed.CompareAndSwap(false, strings.Contains(text, "only in their home")) }
			r, err := Plan(t.Context(), f, Folder(dir), o)
			must(t, err)
			if err := r.Run(t.Context()); !errors.Is(err, c.err) || noticed.Load() != c.notice {
				t.Errorf("%s: the restore ended in %v, and gave notice: %t", name, err, noticed.Load())
			}
		})
	}
}

// A withScratchTable is a fleet that also has a table "scratch", with no standby.
type withScratchTable struct{ Fleet }

func (f withScratchTable) Call(ctx context.Context, method string, request, reply any) error {
	err := f.Fleet.Call(ctx, method, request, reply)
	if layout, ok := reply.(*Layout); ok {
		layout.Tables = append(layout.Tables, adminapi.TableSpec{Name: "scratch", NoStandby: true})
	}
	return err
}

func TestARestoreUnderANewNameWaitsForThatTablesStandby(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "scratch", Replicas: 3, NoStandby: true})
	bubble.Test(t, func(t *testing.T) {
		f, began, o := newFailingFleet(), time.Now(), quiet
		f.before = func(string, eval.Verb) {
			if time.Since(began) > patience/2 {
				f.catchUp()
			}
		}
		o.Table, o.As = "scratch", "t"
		r, err := Plan(t.Context(), withScratchTable{f}, Folder(dir), o)
		must(t, err)
		if must(t, r.Run(t.Context())); len(f.standby) == 0 {
			t.Error("the restore did not wait for the standby")
		}
	})
}

// A busyFleet refuses every other call, as a node does that is at its limit of requests.
type busyFleet struct {
	Fleet
	calls atomic.Int64
}

func (f *busyFleet) Call(ctx context.Context, method string, request, reply any) error {
	if f.calls.Add(1)%2 == 1 {
		return adminapi.Errorf(adminapi.Refused, kv.Overloaded.String(), "this node is answering all the requests that it can")
	}
	return f.Fleet.Call(ctx, method, request, reply)
}

func TestABackupAndARestoreWaitForANodeThatIsOverloaded(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t"})
	bubble.Test(t, func(t *testing.T) {
		_, err := Create(t.Context(), &busyFleet{Fleet: &growingFleet{tables: []string{"old"}}}, Folder(t.TempDir()), quiet)
		must(t, err)
		f := newFailingFleet()
		f.before = func(string, eval.Verb) { f.catchUp() }
		must(t, restoreInto(t, &busyFleet{Fleet: f}, dir))
	})
}

// A growingFleet has empty tables, whose ranges pass a cut once they have been asked a few times. It gains a table
// at the first step with some verb.
type growingFleet struct {
	mu      sync.Mutex
	tables  []string
	growsAt eval.Verb
	early   int // How many more times a range says that the cut is still ahead.
	calls   []string

	losesCut bool
}

func (f *growingFleet) Call(_ context.Context, method string, request, reply any) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls = append(f.calls, method)
	if method == MethodLayout.Name {
		layout := reply.(*Layout)
		for i, name := range f.tables {
			layout.Tables = append(layout.Tables, adminapi.TableSpec{Name: name})
			layout.Parts = append(layout.Parts, Part{Table: name, Bounds: keyspace.Whole(keyspace.TableID(i + 1))})
		}
	}
	req, isStep := request.(StepRequest)
	if !isStep {
		return nil
	}
	report := eval.Report{Verdict: eval.Done, Last: req.Step.Bounds.Last}
	verb := req.Step.Verb
	if (verb == eval.Await || verb == eval.Read) && f.early > 0 {
		f.early--
		report.Verdict = eval.Early
		verb = eval.Await
	}
	if verb == f.growsAt && len(f.tables) == 1 {
		f.tables = append(f.tables, "new")
	}
	if verb == eval.Read && f.losesCut {
		report.Verdict = eval.Missed
	}
	reply.(*StepReply).Report = report
	return nil
}

func TestABackupHasEveryTableFromBeforeItsCut(t *testing.T) {
	for growsAt, want := range map[eval.Verb]int{eval.Look: 2, eval.Mark: 2, eval.Await: 2, eval.Read: 1} {
		bubble.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			_, err := Create(t.Context(), &growingFleet{tables: []string{"old"}, growsAt: growsAt, early: 3}, Folder(dir), quiet)
			must(t, err)
			m, err := Verify(t.Context(), Folder(dir), quiet)
			must(t, err)
			if len(m.Tables) != want {
				t.Errorf("with a table that is created during %s, the backup has %v", growsAt, m.Tables)
			}
		})
	}
}

func TestOnlyAWholeBackupIsReportedAsCreated(t *testing.T) {
	for _, fails := range []bool{false, true} {
		f := &growingFleet{tables: []string{"old"}, losesCut: fails}
		_, err := Create(t.Context(), f, Folder(t.TempDir()), quiet)
		if reported := slices.Contains(f.calls, MethodEnd.Name); (err != nil) != fails || reported == fails {
			t.Errorf("the backup gave %v, and made the calls %q", err, f.calls)
		}
	}
}

// A gappyFleet answers its first looks for rows as a range with very many deleted keys does: with a place to go on from.
type gappyFleet struct{ *failingFleet }

func (f gappyFleet) Call(ctx context.Context, method string, request, reply any) error {
	err := f.failingFleet.Call(ctx, method, request, reply)
	if req, _ := request.(StepRequest); req.Step.Verb == eval.Look && len(req.Step.Key) < 3 {
		report := &reply.(*StepReply).Report
		report.HasRows = false
		report.Next = &eval.Place{Position: req.Step.Bounds.First + 1, Key: append(req.Step.Key, 'k')}
	}
	return err
}

func TestARestoreFindsAKeyThatComesAfterManyDeletedOnes(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t"})
	f := gappyFleet{newFailingFleet()}
	f.before = func(string, eval.Verb) {}
	if _, err := Plan(t.Context(), f, Folder(dir), quiet); err != nil {
		t.Errorf("a table that has only deleted keys was refused: %v", err)
	}
	f.home["live"] = true
	if _, err := Plan(t.Context(), f, Folder(dir), quiet); !hasCode(err, CodeNotEmpty) {
		t.Errorf("a restore into a table that has a key got %v", err)
	}
}

// A movingFleet has one span, which gets a new epoch at each of the first reads, and so loses the cut.
type movingFleet struct {
	growingFleet
	moves, epoch uint64
	dropsWrites  bool
}

func (f *movingFleet) Call(ctx context.Context, method string, request, reply any) error {
	err := f.growingFleet.Call(ctx, method, request, reply)
	if req, _ := request.(StepRequest); req.Step.Verb == eval.Read && f.epoch < f.moves {
		f.epoch++
		reply.(*StepReply).Verdict = eval.Missed
	} else if layout, ok := reply.(*Layout); ok {
		layout.Parts[0].Epoch = f.epoch
		if f.dropsWrites {
			layout.Parts[0].LossEpoch = f.epoch
		}
	}
	return err
}

func TestABackupOutlastsMovesButNotALossOfWrites(t *testing.T) {
	dir := t.TempDir()
	_, err := Create(t.Context(), &movingFleet{growingFleet: growingFleet{tables: []string{"t"}}, moves: 1, dropsWrites: true}, Folder(dir), quiet)
	if !hasCode(err, CodeCutLost) {
		t.Errorf("across a failover, the backup gave %v", err)
	}
	_, err = Create(t.Context(), &movingFleet{growingFleet: growingFleet{tables: []string{"t"}}, moves: 30}, Folder(dir), quiet)
	must(t, err) // So the first has left the folder empty, too.
	_, err = Verify(t.Context(), Folder(dir), quiet)
	must(t, err)
}

func TestAnElectionInTheDirectoryIsWaitedOut(t *testing.T) {
	err := actor.ParseReply(actor.CellLeader(fleet.DirectoryCell), kv.Result{Code: kv.NoQuorum}, nil)
	if adminapi.IsFinal(err) {
		t.Errorf("a backup or a restore gives up on %v", err)
	}
}
