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
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Until the directory has confirmed the map, the cell may be on old disks, and its standby may be a former one. Both of
// their copies would then be dropped. So a request that is accepted meanwhile is provisional: before it is acknowledged,
// it is also stored in the metadata range. Once the map is confirmed, it is replayed at the job's home, which is usually
// this cell, and is deleted when that home's standby has it.
// See journal/2381-a-restored-home-beside-cells-that-are-as-stale.md.

const (
	provisionalPrefix = "{scheduler}provisional/"

	replayEvery = time.Second

	// replayDelay follows the confirmation of the map. Until then this cell may have renewed the span leases of a former
	// standby, which ran some of a job's tasks. Those leases must run out, and then the tasks' own, before the job is
	// created again. So must the leases of earlier schedulers. See journal/2800-a-replayed-job-ran-beside-its-first-tasks.md.
	replayDelay = fleet.LeaseWait + job.LeaseWait

	// maxReplayBytes bounds the stored requests that are in memory at once. A long outage of the directory can leave any number.
	maxReplayBytes = 32 << 20
)

// provisionalKey orders the requests of a job shard as they were accepted.
func provisionalKey(r engine.Request) []byte {
	return fmt.Appendf(nil, "%s%016x/%016x", provisionalPrefix, uint64(r.At), r.Session)
}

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

func (s *Scheduler) mapIsConfirmed() bool { return s.atlas.alone() || s.config.Confirmed() }

// execOwn runs one operation in the metadata range.
func (s *Scheduler) execOwn(t *actor.Task, op kv.Op) (kv.Result, error) {
	result := t.Exec(s.config.Name, kv.Command{Table: cell.GroupTable, Ops: []kv.Op{op}}, actor.Timeout)
	if result.Code != kv.OK {
		return result, fmt.Errorf("%v %s", result.Code, result.Detail)
	}
	return result, nil
}

// makeProvisional completes a request that will be replayed.
func (s *Scheduler) makeProvisional(f *file, r *engine.Request) {
	r.Session = f.nonce
	f.NoteReceipt(*r)
	r.Guests = f.Guests(r.Name)
	for _, c := range s.atlas.fleet.Cells {
		if id := s.atlas.Into(c.Name, f.ID); id != 0 && c.Name != s.config.Name {
			r.Guests = append(r.Guests, id)
		}
	}
}

// storeProvisional reports whether a request is stored where this scheduler and any successor will find it.
func (s *Scheduler) storeProvisional(t *actor.Task, r engine.Request) bool {
	s.mayHaveProvisional = true
	value, _ := json.Marshal(r) // Plain data.
	_, err := s.execOwn(t, kv.Op{Kind: kv.Put, Key: provisionalKey(r), Value: value})
	return err == nil && s.record.Confirm(t) == nil
}

// keepReplaying replays the stored requests, once the map has been confirmed for replayDelay.
func (s *Scheduler) keepReplaying(t *actor.Task) {
	conflicts := map[string]string{}
	for notBefore := t.Now() + replayDelay; ; t.Sleep(replayEvery) {
		if !s.mapIsConfirmed() {
			notBefore = t.Now() + replayEvery + replayDelay
		}
		if t.Now() < notBefore || !s.mayHaveProvisional || s.provisionalCommits > 0 {
			continue
		}
		s.mayHaveProvisional = false
		requests, more, err := s.readProvisional(t)
		s.mayHaveProvisional = s.mayHaveProvisional || more
		if err != nil {
			s.config.Logger.Debug("cannot read the provisional requests", "error", err)
			s.mayHaveProvisional = true
			continue
		}
		actor.Each(t, slices.Sorted(maps.Keys(requests)), func(t *actor.Task, id engine.DocketID) {
			if !s.replayAll(t, id, requests[id], conflicts) {
				s.mayHaveProvisional = true
			}
		})
	}
}

// readProvisional returns each job shard's requests, in order. If there are more than maxReplayBytes, it returns the
// earliest, and reads the others only to find the stops.
func (s *Scheduler) readProvisional(t *actor.Task) (requests map[engine.DocketID][]*replay, more bool, err error) {
	requests = map[engine.DocketID][]*replay{}
	unstopped, size := map[string][]*replay{}, 0 // By job.
	for scan := (kv.Op{Kind: kv.Scan, Key: []byte(provisionalPrefix), Limit: kv.MaxScanLimit}); ; {
		page, err := s.execOwn(t, scan)
		for _, item := range page.Items {
			scan.After = item.Key
			if !item.Found {
				continue
			}
			var r engine.Request
			if err := json.Unmarshal(item.Value, &r); err != nil {
				return nil, false, fmt.Errorf("reading %s: %w", item.Key, err)
			}
			if r.IsStop() {
				for _, earlier := range unstopped[r.Name] {
					earlier.Stopped = true
				}
				delete(unstopped, r.Name)
			}
			size += len(item.Value)
			if size <= maxReplayBytes {
				id, req := s.atlas.headOf(r.Name), &replay{Request: r}
				requests[id] = append(requests[id], req)
				unstopped[r.Name] = append(unstopped[r.Name], req)
			}
		}
		if err != nil || !page.More {
			return requests, size > maxReplayBytes, err
		}
	}
}

// replayAll reports whether it has settled all of a job shard's requests. Conflicts has those that were logged, by key.
func (s *Scheduler) replayAll(t *actor.Task, id engine.DocketID, requests []*replay, conflicts map[string]string) bool {
	if s.handOvers[id] > 0 {
		return false // Its tasks may still be running here.
	}
	settled := true
	waiting := map[string]bool{} // The jobs that have a request in conflict.
	for _, req := range requests {
		r := req.Request
		if waiting[r.Name] && r.Count != nil {
			continue // It may be meant for a job that is yet to be created.
		}
		home, key := s.atlas.home(id), provisionalKey(r)
		req.InOrder = settled
		result, err := actor.Call[replayResult](t, actor.Chief(home), methodReplay, req, 3*sealPatience)
		if err != nil {
			return false
		}
		logger := s.config.Logger.With("job", r.Name, "home", home)
		switch {
		case result.Conflict != "":
			waiting[r.Name] = true
			if conflicts[string(key)] != result.Conflict {
				conflicts[string(key)] = result.Conflict
				logger.Warn("a request that was accepted on old disks is waiting at the job's home", "reason", result.Conflict)
			}
		case result.Verdict == engine.TooOld:
			logger.Error("a submission is too old to be replayed; submit the job again if it never ran")
		case result.Verdict != engine.Known:
			logger.Info("replayed a request that was accepted on old disks", "verdict", result.Verdict)
		}
		if result.Conflict != "" || result.Unprotected {
			settled = false
		} else if _, err := s.execOwn(t, kv.Op{Kind: kv.Delete, Key: key}); err != nil {
			return false
		}
	}
	return settled
}

var errNotReplayed = errors.New("the request is not stored at the job's home and its standby yet")

// replay serves methodReplay.
func (s *Scheduler) replay(t *actor.Task, req replay) (result replayResult, err error) {
	r := req.Request
	if !s.mapIsConfirmed() {
		return result, errNotReplayed
	}
	var cells []string
	if r.Submit != nil && slices.Contains(r.Submit.Spec.Spread, job.OverCells) {
		cells, _ = s.survey(t, r.Submit.Spec) // It was accepted, so it may queue.
	} else if r.Count != nil {
		cells = s.cellsToSpreadOver(t, r.Name)
	}
	f, err := s.headOf(t, r.Name)
	if err != nil {
		return result, err
	}
	key := string(provisionalKey(r)) // No job has such a name. Each repeat waits for the seals of the first.

	// A job that is created again must outrank the first one, as must its leases.
	epochs := engine.Parcel{Last: r.Last}
	if f.Reserve(epochs) && !s.await(t, f, f.sealFor(key+" reserved", methodReplay, false, t.Now())) {
		return result, errNotReplayed
	}
	before := f.lastChange()
	f.Receive(epochs)
	if result.Verdict, err = f.Replay(r, req.Stopped); err != nil {
		return replayResult{Conflict: err.Error()}, nil
	}
	if result.Verdict == engine.Applied {
		f.Deal(r.Name, cells, s.atlas)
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
	result.Unprotected = s.atlas.awaitsStandby(f.ID)
	if !s.await(t, f, f.sealFor(key, methodReplay, changed || f.lastChange() != before, t.Now())) {
		return result, errNotReplayed
	}
	return result, nil
}
