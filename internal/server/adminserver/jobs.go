package adminserver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// changeTimeout leaves a job's home the time to ask other cells, and its standby.
	changeTimeout = 8 * time.Second
	homePatience  = 4 * time.Second
)

func (d *Server) jobRoutes() []adminapi.Route {
	return []adminapi.Route{
		{Name: adminapi.MethodSubmitJob.Name, Handler: adminapi.Serve(d.submitJob)},
		adminapi.MethodJobStatus.Serve(d.jobStatus),
		adminapi.MethodJobs.Serve(d.jobs),
		adminapi.MethodPromoteJob.Serve(d.steer(scheduler.MethodPromote)),
		adminapi.MethodRollBackJob.Serve(d.steer(scheduler.MethodRollBack)),
		adminapi.MethodQuotas.Serve(d.quotas),
		adminapi.MethodLookup.Serve(d.Lookup),
		adminapi.MethodStopJob.Serve(func(ctx context.Context, req adminapi.JobRequest) (adminapi.None, error) {
			stop := scheduler.Stop{JobRequest: req, Caller: access.From(ctx).Tables(), Scope: access.From(ctx).Scope()}
			return nil, d.changeJob(ctx, req.Name, scheduler.MethodStop, &stop, &stop.If)
		}),
		adminapi.MethodScaleJob.Serve(func(ctx context.Context, req adminapi.ScaleRequest) (adminapi.None, error) {
			caller := access.From(ctx)
			scaling := scheduler.Scaling{ScaleRequest: req, Caller: caller.Tables(), Scope: caller.Scope(), Revocations: d.cfg.Revocations(req.Name)}
			return nil, d.changeJob(ctx, req.Name, scheduler.MethodScale, &scaling, &scaling.If)
		}),
	}
}

func (d *Server) steer(method string) func(context.Context, adminapi.JobRequest) (adminapi.None, error) {
	return func(ctx context.Context, req adminapi.JobRequest) (adminapi.None, error) {
		caller := access.From(ctx)
		steering := scheduler.Steering{JobRequest: req, By: caller.Name, Caller: caller.Tables(), Scope: caller.Scope(), Revocations: d.cfg.Revocations(req.Name)}
		return nil, d.changeJob(ctx, req.Name, method, &steering, &steering.If)
	}
}

// changeJob fills in a request's precondition, and sends it. It tries again while others keep changing the job, but only
// for as long as its caller waits.
func (d *Server) changeJob(ctx context.Context, name, method string, request any, precondition **engine.Precondition) (err error) {
	for began := time.Now(); ; {
		*precondition, err = askHome[*engine.Precondition](ctx, d, changeTimeout, name, scheduler.MethodPrecondition, adminapi.JobRequest{Name: name})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		_, err = askHome[adminapi.None](ctx, d, changeTimeout, name, method, request)
		failure, ok := errors.AsType[*adminapi.Error](err)
		if !ok || failure.Code != engine.CodeJobChanged || time.Since(began) > changeTimeout {
			return err
		}
	}
}

// A submission's spec is read as strictly as a file is, and has the same defaults.
type submission struct {
	adminapi.SubmitRequest
	Spec json.RawMessage `json:"spec"`
}

func (d *Server) submitJob(ctx context.Context, s submission) (_ adminapi.Acceptance, err error) {
	req := s.SubmitRequest
	if req.Spec, err = job.Parse(s.Spec); err != nil {
		return adminapi.Acceptance{}, adminapi.Errorf(adminapi.Invalid, "bad_job", "%v", err)
	}
	if len(req.RequestID) > 128 {
		return adminapi.Acceptance{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "a request id has at most 128 bytes")
	}
	submitter := access.From(ctx)
	req.Spec.Delegation, err = delegate(submitter, req.Spec.Tables)
	req.Spec.Delegation.Admin = req.Spec.UsesSecrets() && submitter.May(adminapi.NeedAdmin)
	if err == nil {
		err = confine(&req.Spec, submitter)
	}
	if err == nil && req.Spec.Image != "" {
		req.Spec.Image, err = d.cfg.PinImage(ctx, req.Spec)
	}
	if err == nil { // This comes last, since its claim lasts only so long.
		err = d.authorizeSpelling(ctx, req.Spec, submitter)
	}
	if err != nil {
		return adminapi.Acceptance{}, err
	}
	checked := scheduler.Submission{SubmitRequest: req, Caller: submitter.Tables(), Scope: submitter.Scope(), Revocations: d.cfg.Revocations(req.Spec.Name)}
	return askHome[adminapi.Acceptance](ctx, d, changeTimeout, req.Spec.Name, scheduler.MethodSubmit, checked)
}

func (d *Server) jobStatus(ctx context.Context, req adminapi.JobRequest) (adminapi.JobStatus, error) {
	if req.From < 0 || req.From > job.MaxCount {
		return adminapi.JobStatus{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "no task has the index %d", req.From)
	}
	status, err := askHome[adminapi.JobStatus](ctx, d, homePatience, req.Name, scheduler.MethodStatus, req)
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Kind == adminapi.Unknown {
		failure.Kind = adminapi.Refused // It was only a question.
	}
	if err = cmp.Or(err, status.CheckTeam(access.From(ctx).Scope())); err != nil {
		return adminapi.JobStatus{}, err
	}
	status.RestrictTo(access.From(ctx).Tables())
	return status, err
}

// askHome calls the scheduler that answers for a job. It turns to the directory
// only if the node's own map has led nowhere.
func askHome[Reply any](ctx context.Context, d *Server, timeout time.Duration, name, method string, body any) (reply Reply, err error) {
	home, ok := d.homeOf(name)
	if !ok && d.refresh(ctx, statusPatience) == nil {
		home, ok = d.homeOf(name)
	}
	if !ok {
		return reply, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the fleet has yet to make its table of jobs")
	}
	reply, err = call[Reply](ctx, d, timeout, home, method, body)
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Code == "unreachable" {
		err = adminapi.Errorf(failure.Kind, adminapi.CodeNoScheduler, "%s, the job's home, did not answer", home).
			Advise("`cellstone status` shows what is down. If the cell is lost, `cellstone cell failover` moves its jobs too.")
	}
	if hasCode(err, adminapi.CodeNoScheduler) && !d.alone() {
		d.refresh(ctx, statusPatience) // For the next attempt.
	}
	return reply, err
}

func (d *Server) homeOf(name string) (string, bool) {
	if d.alone() {
		return d.cfg.Name, true
	}
	return scheduler.Home(d.knownMap(), name)
}

// askSchedulers asks every cell that holds jobs, and names those that did not answer.
// Any other failure is returned only if no cell had a reply.
func askSchedulers[Reply any](ctx context.Context, d *Server, method string, body any) (replies []Reply, silent []string, err error) {
	var asking sync.WaitGroup
	var mu sync.Mutex
	cells := d.cellsWithJobs(ctx)
	for _, name := range cells {
		asking.Go(func() {
			reply, failure := call[Reply](ctx, d, cellPatience, name, method, body)
			mu.Lock()
			defer mu.Unlock()
			if e, ok := errors.AsType[*adminapi.Error](failure); !ok {
				replies = append(replies, reply)
			} else if e.Kind == adminapi.Refused || e.Kind == adminapi.Unknown {
				silent = append(silent, name)
			} else if err == nil || e.Kind == adminapi.Invalid {
				err = e
			}
		})
	}
	asking.Wait()
	slices.Sort(silent)
	switch {
	case len(replies) > 0:
		err = nil
	case len(silent) > 0 || len(cells) == 0:
		err = adminapi.Errorf(adminapi.Refused, adminapi.CodeNoScheduler, "no cell that answered has any such job, and %d did not answer", len(silent))
	}
	return replies, silent, err
}

func (d *Server) cellsWithJobs(ctx context.Context) (names []string) {
	if d.alone() {
		return []string{d.cfg.Name}
	}
	if _, known := d.knownMap().Table(fleet.JobsTable); !known {
		d.refresh(ctx, statusPatience)
	}
	for _, s := range d.knownMap().Spans {
		if s.System() && !slices.Contains(names, s.Home.Cell) {
			names = append(names, s.Home.Cell)
		}
	}
	return names
}

func (d *Server) jobs(ctx context.Context, req adminapi.JobsRequest) (adminapi.JobList, error) {
	pages, silent, err := askSchedulers[[]engine.Account](ctx, d, scheduler.MethodAccounts, req)
	merged := map[string]engine.Account{}
	for _, share := range slices.Concat(pages...) {
		whole := merged[share.Summary.Name]
		whole.Merge(share)
		merged[share.Summary.Name] = whole
	}
	list, names := adminapi.JobList{Jobs: []adminapi.JobSummary{}, Silent: silent}, slices.Sorted(maps.Keys(merged))
	if len(names) >= engine.PageSize { // Beyond that, some cell may have more to add.
		names = names[:engine.PageSize]
		list.Next = names[len(names)-1]
	}
	reach := scheduler.ReachOf(d.knownMap(), silent)
	for _, name := range names {
		a := merged[name]
		summary := a.Total(reach)
		if !a.IsHead {
			summary.Home, _ = d.homeOf(name)
		}
		if a.IsHead || slices.Contains(silent, summary.Home) { // Otherwise its home has swept it.
			list.Jobs = append(list.Jobs, summary)
		}
	}
	return list, err
}

// Lookup asks every cell for a job's healthy tasks.
func (d *Server) Lookup(ctx context.Context, req adminapi.LookupRequest) (adminapi.Lookup, error) {
	lists, silent, err := askSchedulers[[]adminapi.Endpoint](ctx, d, scheduler.MethodLookup, req)
	found := adminapi.Lookup{Endpoints: append([]adminapi.Endpoint{}, slices.Concat(lists...)...), Silent: silent}
	slices.SortFunc(found.Endpoints, func(a, b adminapi.Endpoint) int { return cmp.Compare(a.Task, b.Task) })
	return found, err
}

// drainCell is done only once the cell's tasks have exited, which can be a whole grace after its last span has left.
// A scheduler that does not answer renews no lease, so it is not waited for.
func (d *Server) drainCell(ctx context.Context, req adminapi.CellRequest) (adminapi.Progress, error) {
	progress, err := direct[adminapi.Progress](ctx, d, actor.Timeout, directory.MethodDrain, req)
	if err == nil && progress.Done() {
		if leases, _ := call[int](ctx, d, cellPatience, req.Cell, scheduler.MethodLeases, nil); leases > 0 {
			progress.WaitsFor = fmt.Sprintf("%d of its tasks are still stopping", leases)
		}
	}
	return progress, err
}
