package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	methodLogReport = "log-report"
	methodLogWake   = "log-wake"
	methodLogEnd    = "log-end"
	methodLogFree   = "log-free"
)

// A keeperSet runs the keepers that belong on one node.
type keeperSet struct {
	set   *ReceiverSet
	posts map[keyspace.TableID]*keeperPost
}

// A keeperPost is what outlasts one keeper, for its successor on this node.
type keeperPost struct {
	*actor.Post[*keeper]
	set *ReceiverSet
	log keyspace.TableID

	keepTo    time.Duration // It was called for, and runs until then even if the map does not name it.
	busyTo    time.Duration
	noSpaceTo time.Duration
}

func (p *keeperPost) rouse(t *actor.Task) { p.busyTo = t.Now() + restAfter }

// LogsIn returns the logs that a cell must keep, in order.
func LogsIn(m *fleet.Map, cell string) (logs []keyspace.TableID) {
	for _, s := range m.Spans {
		for _, k := range s.Logs() {
			if k.Cell == cell {
				logs = append(logs, k.Table)
			}
		}
	}
	slices.Sort(logs)
	return slices.Compact(logs)
}

func (ks *keeperSet) review() {
	logs := LogsIn(ks.set.fleet, ks.set.config.Cell)
	for _, log := range slices.Sorted(maps.Keys(ks.posts)) {
		_, named := slices.BinarySearch(logs, log)
		if p := ks.posts[log]; !ks.leads(log) || !named && ks.set.task.Now() >= p.keepTo {
			p.Stop()
			delete(ks.posts, log)
		}
	}
	for _, log := range logs {
		ks.post(log)
	}
}

// size returns the bytes of the logs whose keepers are running.
func (ks *keeperSet) size() (sum uint64) {
	for _, p := range ks.posts {
		if k, running := p.Agent(); running {
			sum += k.record.Value.size()
		}
	}
	return sum
}

func (ks *keeperSet) leads(log keyspace.TableID) bool {
	return ks.set.config.Leads(fleet.StreamTable, LogAddress(fleet.Copy{Table: log}).Position)
}

// post returns a log's post, which it starts if need be, or nil if the log belongs on another node.
func (ks *keeperSet) post(log keyspace.TableID) *keeperPost {
	if ks.posts[log] == nil && ks.leads(log) {
		p := &keeperPost{set: ks.set, log: log}
		p.Post = actor.Keep(ks.set.task, ks.set.config.Logger.With("agent", "keeper", "log", log), p.open)
		ks.posts[log] = p
	}
	return ks.posts[log]
}

type logRequest struct {
	Log    keyspace.TableID `json:"log"`
	Bounds keyspace.Bounds  `json:"bounds,omitzero"` // Their table does not matter.
	Fence  fleet.Revision   `json:"fence,omitempty"`
}

func (ks *keeperSet) addMethods(methods actor.Methods) actor.Methods {
	methods[methodLogReport] = keeperMethod(ks, (*keeper).serveReport)
	methods[methodLogEnd] = keeperMethod(ks, (*keeper).serveEnd)
	methods[methodLogWake] = actor.Typed(ks.wake)
	methods[methodLogFree] = actor.Typed(ks.free)
	return methods
}

// keeperMethod makes a method that runs on a log's keeper. Its reply counts only if that has not been replaced.
func keeperMethod[Reply any](ks *keeperSet, serve func(*keeper, *actor.Task, logRequest) (Reply, error)) actor.Method {
	return actor.Typed(func(t *actor.Task, req logRequest) (reply Reply, err error) {
		returned := false
		if p := ks.post(req.Log); p != nil {
			p.keepTo = t.Now() + callKeeps
			_, returned = p.Visit(t, func(t *actor.Task, k *keeper) {
				if reply, err = serve(k, t, req); err == nil {
					err = k.record.Confirm(t)
				}
			})
		}
		if !returned {
			return reply, adminapi.Errorf(adminapi.Refused, "no_receiver", "log %d has no keeper running just now", req.Log)
		}
		return reply, err
	})
}

// ReportLog asks a keeper what it has of a span.
func ReportLog(t *actor.Task, k fleet.Copy, s fleet.Span) (fleet.LogReport, error) {
	return actor.Call[fleet.LogReport](t, LogAddress(k), methodLogReport, logRequest{Log: k.Table, Bounds: s.Bounds(k)}, time.Second)
}

func (k *keeper) serveReport(t *actor.Task, req logRequest) (fleet.LogReport, error) {
	return k.report(t, req.Bounds), nil
}

// EndLog is ReportLog for a span that a failover has promoted after some fence. The log then never changes again.
func EndLog(t *actor.Task, k fleet.Copy, s fleet.Span, fence fleet.Revision) (EndedLog, error) {
	req := logRequest{Log: k.Table, Bounds: s.Bounds(k), Fence: fence}
	return actor.Call[EndedLog](t, LogAddress(k), methodLogEnd, req, greatestKeepTimeout)
}

func (k *keeper) serveEnd(t *actor.Task, req logRequest) (EndedLog, error) {
	k.endings = append(k.endings, ending{req.Bounds, req.Fence})
	ended := func() bool {
		return !slices.ContainsFunc(k.record.Value.within(req.Bounds), func(p logPart) bool { return !p.Ended })
	}
	if !t.Until(actor.Timeout, ended) {
		return EndedLog{}, errBusy
	}
	return EndedLog{LogReport: k.report(t, req.Bounds), First: k.record.Value.Needed, Next: k.record.Value.Next}, nil
}

// WakeKeeper tells a keeper that its home has been written to, or is cold and waits for it.
func WakeKeeper(t *actor.Task, k fleet.Keeper) {
	if !k.IsLost() {
		actor.Call[struct{}](t, LogAddress(k.Copy), methodLogWake, logRequest{Log: k.Table}, restInterval)
	}
}

func (ks *keeperSet) wake(t *actor.Task, req logRequest) (struct{}, error) {
	if p := ks.posts[req.Log]; p != nil {
		p.rouse(t)
	} else {
		ks.set.config.AskForMap()
	}
	return struct{}{}, nil
}

// FreeLog deletes a log that a map no longer names. A long one takes several calls, of which only the last succeeds.
func FreeLog(t *actor.Task, k fleet.Copy) error {
	_, err := actor.Call[struct{}](t, LogAddress(k), methodLogFree, logRequest{Log: k.Table}, actor.Timeout)
	return err
}

func (ks *keeperSet) free(t *actor.Task, req logRequest) (none struct{}, _ error) {
	if p := ks.posts[req.Log]; p != nil {
		p.keepTo = 0
	}
	if ks.review(); ks.posts[req.Log] != nil {
		return none, errBusy
	}
	record, err := ks.set.claimLog(t, req.Log)
	if err != nil {
		return none, err
	}
	// The head does not count the rows of a batch that was half stored. Without its parts, it vouches for nothing meanwhile.
	next := logHead{logRows: record.Value.logRows}
	next.Milestones, next.Needed = nil, next.Next+maxBatchRows
	for due := t.Now() + actor.Timeout/2; t.Now() < due; {
		deletes := next.trim(req.Log, kv.MaxTimestamp)
		if next.First == next.Needed {
			return none, record.Delete(t, deletes...)
		}
		if err := record.Save(t, next, deletes...); err != nil {
			return none, err
		}
	}
	return none, errBusy
}
