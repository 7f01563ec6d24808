package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// PageSize is how many tasks a status has, and how many jobs a list.
const PageSize = 1000

func (p *part) page(from int) []*task {
	end := min(from+PageSize, p.size(), len(p.tasks))
	return p.tasks[min(max(from, 0), max(end, 0)):max(end, 0)]
}

func (t *task) publicState() adminapi.JobState {
	switch {
	case t.State.ended():
		return adminapi.JobState(t.State)
	case t.State == leased && t.lease.running():
		return adminapi.Running
	}
	return adminapi.Queued
}

func (t *task) status(explained map[Demand]string) adminapi.TaskStatus {
	node, _ := t.lastNode()
	s := adminapi.TaskStatus{
		Index: t.index, State: t.publicState(), Cell: t.Cell, Node: node, LeaseEpoch: t.Epoch, Reason: t.Reason,
		Runs: t.Runs, Failures: t.Failures, Preemptions: t.Preemptions, ExitCode: t.ExitCode, Version: t.Version,
	}
	if t.FailedStarts > 0 && (t.lease == nil || !t.lease.hasSettled) {
		s.FailedStarts, s.LastFailure = t.FailedStarts, t.Reason
	}
	switch t.State {
	case leased:
		t.lease.describe(&s)
	case queued:
		s.Cell, s.Node, s.Reason = t.board().cell, "", t.waitsFor()
		s.Added = t.Reason == scaledDown
		if s.NoRoom = s.Reason == ""; s.NoRoom {
			s.Reason = t.whyNoRoom(explained)
		}
		if t.Reason != "" && !t.Stopping {
			s.Reason += "; its last run ended: " + t.Reason
		}
	}
	return s
}

func (l *lease) describe(s *adminapi.TaskStatus) {
	n, now := l.node, l.task.board().now
	s.PID, s.ExitCode, s.Reason = l.report.PID, nil, l.report.Reason
	for name, port := range l.report.Ports {
		if s.Addrs == nil {
			s.Addrs = map[string]string{}
		}
		s.Addrs[name] = fmt.Sprintf("%s:%d", n.host, port)
	}
	switch {
	case l.healthy():
		s.Healthy, s.HealthyFor, s.Load = true, adminapi.MillisOf(now-l.healthyAt), l.report.Load
	case now-n.heard >= SilentAfter:
		s.Reason = fmt.Sprintf("%s is silent; the task is queued again in %v", n.name, (l.renewed + job.LeaseWait - now).Round(time.Second))
	case l.notice != "":
		s.Reason = "stopping: " + l.notice
	case l.forgotten() && l.shard.Waiting():
		s.Reason = l.whyForgotten() + "; " + l.shard.explainWait()
	case !l.running():
		s.Reason = cmp.Or(s.Reason, "starting")
	}
}

// waitsFor says what a queued task waits for, unless that is only room.
func (t *task) waitsFor() string {
	switch b, d := t.board(), t.part.shard; {
	case t.part.Held:
		return t.part.whyHeld()
	case d.Waiting():
		return d.explainWait()
	case t.Stopping:
		return "it is still stopping in " + t.Cell
	case !t.here():
		return "it is on its way to another cell"
	case t.lease != nil && !t.lease.node.hasRoomFor(t.lease):
		return "it waits for preemptible tasks to leave " + t.lease.node.name
	case t.lease != nil:
		return "it is offered to " + t.lease.node.name
	case !t.ready():
		return fmt.Sprintf("it may run again in %v", max(0, t.wakeAt-b.now).Round(100*time.Millisecond))
	}
	return ""
}

func (t *task) whyNoRoom(explained map[Demand]string) string {
	if explained[t.demand()] == "" {
		explained[t.demand()] = t.board().explain(t.line)
	}
	return explained[t.demand()]
}

// Guests returns the other shards that have been given tasks of a job.
func (d *Shard) Guests(name string) (shards []ShardID) {
	if p := d.parts[name]; p != nil {
		for _, g := range p.Guests {
			shards = append(shards, g.Shard)
		}
	}
	return shards
}

// Status describes a job at its head, given the accounts of other cells.
func (d *Shard) Status(req adminapi.JobRequest, others []Account, reach Reach) (s adminapi.JobStatus, err error) {
	p, err := d.head(req.Name)
	if err != nil {
		return s, err
	}
	a := d.board.Account(req.Name, req.From)
	for _, other := range others {
		if other.Summary.FirstEpoch == p.Serial {
			a.Merge(other)
		}
	}
	s = adminapi.JobStatus{
		JobSummary: a.Total(reach), Spec: p.Spec, Version: p.versions[0].digest, Updating: len(p.Older) > 0,
		Tasks: p.fillIn(req.From, &a, reach), Silent: reach.Silent, RolledBack: p.RolledBack,
		RolledBackBy: p.RolledBackBy, Phase: p.phase(), Versions: p.describeHistory(), FirstRunEpoch: p.Continues,
	}
	s.Submitter, s.ByAdmin = p.Spec.Delegation.Submitter, p.Spec.Delegation.Admin
	s.Tables = p.Spec.Delegation.Tables
	s.Spec.Delegation = job.Delegation{} // The spec can then be submitted again as it is.
	if next := req.From + PageSize; next < p.size() && p.Final == nil {
		s.Next = next
	}
	if len(a.Nodes) < maxNodes {
		s.Nodes = slices.Compact(slices.Sorted(slices.Values(a.Nodes)))
	}
	s.Reason, s.Runs = p.reason(s.Tasks), p.describeRuns(s.State)
	return s, nil
}

// fillIn returns a whole page of tasks.
func (p *part) fillIn(from int, a *Account, reach Reach) []adminapi.TaskStatus {
	byIndex, page := map[int]adminapi.TaskStatus{}, []adminapi.TaskStatus{}
	for _, t := range slices.Backward(a.Tasks) { // This cell's word is the last.
		byIndex[t.Index] = t
	}
	for _, t := range p.page(from) {
		status, ok := byIndex[t.index]
		if !ok {
			status = t.statusElsewhere(a, reach)
		}
		page = append(page, status)
	}
	return page
}

// statusElsewhere is the head's word on a task that no shard has accounted for.
func (t *task) statusElsewhere(a *Account, reach Reach) adminapi.TaskStatus {
	status := t.status(nil)
	var passed PassedCounts
	passed.add(t)
	if a.unknown(t.In, passed, reach) == 0 {
		status.Cell = ""
		return status
	}
	status.State, status.Cell, status.Node, status.ExitCode = adminapi.StateUnknown, reach.home(t.In), "", nil
	status.Reason = status.Cell + " has it, and cannot read its record just now"
	if reach.isSilent(t.In) {
		status.Reason = status.Cell + " has it, and does not answer; if that cell is down, the task waits for it to return or be failed over"
	}
	return status
}

func (p *part) reason(tasks []adminapi.TaskStatus) string {
	unknown := ""
	if i := slices.IndexFunc(tasks, func(t adminapi.TaskStatus) bool { return t.State == adminapi.StateUnknown }); i >= 0 {
		unknown = fmt.Sprintf("the state of task %d is unknown: %s", tasks[i].Index, tasks[i].Reason)
	}
	switch stopping := p.Outcome != "" && p.Ended == 0; {
	case stopping && unknown != "":
		return "stopping: " + p.Reason + "; " + unknown
	case stopping && p.shard.Waiting():
		return "stopping: " + p.Reason + "; " + p.shard.explainWait()
	case stopping:
		return "stopping: " + p.Reason
	}
	if p.phase() == adminapi.Paused {
		return "its canaries are healthy, and the update waits for `cellstone job promote` or `cellstone job rollback`"
	}
	if t, found := p.awaitedByUpdate(tasks); found {
		return fmt.Sprintf("the update waits for task %d: %s", t.Index, cmp.Or(t.Reason, fmt.Sprint("it has yet to be healthy for ", p.Spec.Update.Settle)))
	}
	for _, t := range tasks {
		if t.State == adminapi.Queued && t.Node == "" {
			return t.Reason
		}
	}
	if i := slices.IndexFunc(tasks, func(t adminapi.TaskStatus) bool { return t.State == adminapi.Queued }); i >= 0 {
		return tasks[i].Reason // It has a node, and has yet to start there.
	}
	return cmp.Or(unknown, p.Reason)
}

// Lookup returns a job's healthy tasks in this cell, and whether it knows the job.
func (b *Board) Lookup(req adminapi.LookupRequest) (found []adminapi.Endpoint, err error) {
	parts := b.partsOf(req.Name)
	if len(parts) == 0 {
		return nil, UnknownJob(req.Name)
	}
	var ports []string // Of every version that an update has yet to replace, the newest first.
	for _, p := range parts {
		for _, v := range p.versions {
			for _, name := range v.Ports {
				if !slices.Contains(ports, name) {
					ports = append(ports, name)
				}
			}
		}
	}
	if len(ports) == 0 || req.Port != "" && !slices.Contains(ports, req.Port) {
		return nil, adminapi.Errorf(adminapi.Invalid, "unknown_port", "the ports of %s are %q", req.Name, ports)
	}
	for _, p := range parts {
		for _, t := range p.tasks {
			if l := t.lease; l != nil && l.healthy() && l.port(req.Port) != 0 {
				addr := fmt.Sprintf("%s:%d", l.node.host, l.port(req.Port))
				found = append(found, adminapi.Endpoint{Task: t.index, Cell: cmp.Or(l.node.cell, b.cell), Node: l.node.ownName(), Addr: addr})
			}
		}
	}
	return found, nil
}

// port returns the number of a task's port, or zero. No name stands for the first of the version that the task runs.
func (l *lease) port(name string) int {
	if ports := l.task.part.versionFor(l.task.index).Ports; name == "" && len(ports) > 0 {
		name = ports[0]
	}
	return l.report.Ports[name]
}
