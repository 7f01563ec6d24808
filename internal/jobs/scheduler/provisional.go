package scheduler

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// This is a migration. In folder format 6, a cell that might have been on old disks accepted requests about jobs all the
// same, and kept each in its metadata range as a provisional request. Some may have reached no other cell. So each is
// replayed at its job's home, in order, and is deleted once that home's standby has it. Nothing stores new ones.

const (
	provisionalPrefix = "{scheduler}provisional/"

	replayEvery = time.Second
)

// A replay is the body of methodReplay.
type replay struct {
	Request engine.Request `json:"request"`
	Stopped bool           `json:"stopped,omitempty"`  // A later request stops the job.
	InOrder bool           `json:"in_order,omitempty"` // All the earlier requests of its job shard are settled.
}

// A replayResult answers a replay.
type replayResult struct {
	Verdict  engine.Verdict `json:"verdict,omitempty"`
	Conflict string         `json:"conflict,omitempty"` // Why it cannot be carried out yet, if there is no verdict.

	// Unprotected says that the home has no standby yet, so the request must still be kept.
	Unprotected bool `json:"unprotected,omitempty"`
}

type provisionalRow struct {
	key []byte
	engine.Request
}

// A replayPass goes once through the provisional requests.
type replayPass struct {
	*Scheduler
	lastStop  map[string]kv.Timestamp // By job.
	unsettled map[engine.ShardID]bool // These shards have a request that must be kept.
	stalled   map[engine.ShardID]bool // Their later requests must not overtake one that had no answer.
	waiting   map[string]bool         // These jobs have a request in conflict.
	logged    map[string]string       // The conflicts, by key. It outlasts the pass.
}

// replayProvisional returns once the metadata range has no provisional request.
func (s *Scheduler) replayProvisional(t *actor.Task) {
	t.Sleep(job.LeaseWait) // This cell may have run a job's tasks, in a history that its real home does not have.
	for logged := map[string]string{}; ; t.Sleep(replayEvery) {
		p := &replayPass{
			Scheduler: s, lastStop: map[string]kv.Timestamp{}, logged: logged,
			unsettled: map[engine.ShardID]bool{}, stalled: map[engine.ShardID]bool{}, waiting: map[string]bool{},
		}
		err := s.scanProvisional(t, p.noteStops)
		if err == nil {
			err = s.scanProvisional(t, func(rows []provisionalRow) { p.replayPage(t, rows) })
		}
		if err != nil {
			s.config.Logger.Debug("cannot read the provisional requests", "error", err)
		} else if len(p.unsettled) == 0 {
			return
		}
	}
}

// execOwn runs one operation in the metadata range.
func (s *Scheduler) execOwn(t *actor.Task, op kv.Op) (kv.Result, error) {
	result := t.Exec(s.config.Name, kv.Command{Table: cell.GroupTable, Ops: []kv.Op{op}}, actor.Timeout)
	if result.Code != kv.OK {
		return result, fmt.Errorf("%v %s", result.Code, result.Detail)
	}
	return result, nil
}

// scanProvisional visits the requests a page at a time, in the order in which they were accepted.
func (s *Scheduler) scanProvisional(t *actor.Task, visit func([]provisionalRow)) error {
	for scan := (kv.Op{Kind: kv.Scan, Key: []byte(provisionalPrefix), Limit: kv.MaxScanLimit}); ; {
		page, err := s.execOwn(t, scan)
		if err != nil {
			return err
		}
		var rows []provisionalRow
		for _, item := range page.Items {
			if scan.After = item.Key; !item.Found {
				continue
			}
			row := provisionalRow{key: item.Key}
			if err := json.Unmarshal(item.Value, &row.Request); err != nil {
				return fmt.Errorf("reading %s: %w", item.Key, err)
			}
			rows = append(rows, row)
		}
		if visit(rows); !page.More {
			return nil
		}
	}
}

func (p *replayPass) noteStops(rows []provisionalRow) {
	for _, row := range rows {
		if row.IsStop() {
			p.lastStop[row.Name] = row.At
		}
	}
}

func (p *replayPass) replayPage(t *actor.Task, rows []provisionalRow) {
	byShard := map[engine.ShardID][]provisionalRow{}
	for _, row := range rows {
		id := p.shardRoutes.headOf(row.Name)
		byShard[id] = append(byShard[id], row)
	}
	actor.Each(t, slices.Sorted(maps.Keys(byShard)), func(t *actor.Task, id engine.ShardID) {
		for _, row := range byShard[id] {
			// A scaling may be meant for a job that is yet to be created.
			if p.stalled[id] || p.waiting[row.Name] && row.Count != nil || !p.settle(t, id, row) {
				p.unsettled[id] = true
			}
		}
	})
}

// settle replays one request, and reports whether it has then deleted it.
func (p *replayPass) settle(t *actor.Task, id engine.ShardID, row provisionalRow) bool {
	home := p.shardRoutes.home(id)
	req := replay{Request: row.Request, Stopped: p.lastStop[row.Name] > row.At, InOrder: !p.unsettled[id]}
	result, err := actor.Call[replayResult](t, actor.CellLeader(home), methodReplay, req, 3*sealPatience)
	switch logger := p.config.Logger.With("job", row.Name, "home", home); {
	case err != nil:
		p.stalled[id] = true
		return false
	case result.Conflict != "":
		p.waiting[row.Name] = true
		if p.logged[string(row.key)] != result.Conflict {
			p.logged[string(row.key)] = result.Conflict
			logger.Warn("a request that was accepted before the upgrade is waiting at the job's home", "reason", result.Conflict)
		}
		return false
	case result.Verdict == engine.TooOld:
		logger.Error("a submission from before the upgrade is too old to be replayed; submit the job again if it never ran")
	case result.Verdict != engine.Known:
		logger.Info("replayed a request that was accepted before the upgrade", "verdict", result.Verdict)
	}
	if result.Unprotected {
		return false
	}
	_, err = p.execOwn(t, kv.Op{Kind: kv.Delete, Key: row.key})
	return err == nil
}

var errNotReplayed = errors.New("the request is not stored at the job's home and its standby yet")

// replay serves methodReplay.
func (s *Scheduler) replay(t *actor.Task, req replay) (result replayResult, err error) {
	r := req.Request
	var cells []string
	if r.Submit != nil && slices.Contains(r.Submit.Spec.Spread, job.OverCells) {
		cells, _ = s.poll(t, r.Submit.Spec, false) // It was accepted, so it may queue.
	} else if r.Count != nil {
		cells = s.cellsToSpreadOver(t, r.Name)
	}
	f, err := s.headOf(t, r.Name)
	if err != nil {
		return result, err
	}
	if f.Waiting() { // A remote shard may yet say that it has the job, and is running its tasks.
		return result, errNotReplayed
	}
	before := f.lastChange()
	if result.Verdict, err = f.Replay(r, req.Stopped); err != nil {
		return replayResult{Conflict: err.Error()}, nil
	}
	if result.Verdict == engine.Applied {
		f.Deal(r.Name, cells, s.shardRoutes)
	}
	changed := f.lastChange() != before

	// The receipt is in the header, which would otherwise be stored before the job.
	if !f.stored(t, sealPatience) {
		return result, errNotReplayed
	}
	before = f.lastChange()
	if req.InOrder {
		f.NoteReceipt(r)
	}
	result.Unprotected = s.shardRoutes.awaitsStandby(f.ID)
	key := fmt.Sprintf("replay %d %d", r.At, r.Session) // No job has such a name. Each repeat waits for the seal of the first.
	if !s.await(t, f, f.sealFor(key, methodReplay, changed || f.lastChange() != before, t.Now())) {
		return result, errNotReplayed
	}
	return result, nil
}
