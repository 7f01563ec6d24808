package adminserver

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// LookupForDNS is Lookup for a name that has been put in lower case. If no job is spelled so, it takes the only one that
// differs in case. A name that has only jobs below it exists, and has no tasks: see RFC 8020.
func (d *Server) LookupForDNS(ctx context.Context, req adminapi.LookupRequest) (adminapi.Lookup, error) {
	found, absence := d.Lookup(ctx, req)
	if failure, ok := errors.AsType[*adminapi.Error](absence); !ok || failure.Kind != adminapi.NotFound && failure.Kind != adminapi.Invalid {
		return found, absence
	}
	answers, silent, err := askSchedulers[engine.Kin](ctx, d, scheduler.MethodKin, req.Name)
	if err != nil || len(silent) > 0 {
		return found, adminapi.Errorf(adminapi.Refused, adminapi.CodeNoScheduler, "not every cell has said which jobs it has")
	}
	kin := mergeKin(answers)
	if len(kin.Spellings) == 1 && kin.Spellings[0] != req.Name {
		found, absence = d.Lookup(ctx, adminapi.LookupRequest{Name: kin.Spellings[0], Port: req.Port})
	}
	if kin.HasBelow && req.Port == "" && (hasCode(absence, adminapi.CodeUnknownJob) || hasCode(absence, "unknown_port")) {
		return found, nil
	}
	return found, absence
}

func mergeKin(answers []engine.Kin) (all engine.Kin) {
	for _, kin := range answers {
		all.Spellings, all.HasBelow = append(all.Spellings, kin.Spellings...), all.HasBelow || kin.HasBelow
	}
	slices.Sort(all.Spellings)
	all.Spellings = slices.Compact(all.Spellings)
	return all
}

// authorizeSpelling refuses a job that would take the DNS callers of another, whose name differs only in case, unless its submitter
// may change that other too. It goes by the cells that answer, since a job must be accepted while some cell is down.
func (d *Server) authorizeSpelling(ctx context.Context, spec job.Spec, submitter access.Grant) error {
	if len(spec.Ports) == 0 || submitter.May(adminapi.NeedAdmin) {
		return nil
	}
	answers, _, err := askSchedulers[engine.Kin](ctx, d, scheduler.MethodKin, strings.ToLower(spec.Name))
	spellings := mergeKin(answers).Spellings
	others := slices.DeleteFunc(slices.Clone(spellings), func(name string) bool { return name == spec.Name })
	if err != nil || len(others) == 0 {
		return err
	}
	if len(others) < len(spellings) {
		if own, err := d.jobStatus(ctx, adminapi.JobRequest{Name: spec.Name}); err == nil && !own.State.Ended() {
			return nil // An update takes no caller that the job does not have already.
		}
	}
	for _, name := range others {
		other, err := d.jobStatus(ctx, adminapi.JobRequest{Name: name})
		if hasCode(err, wire.RejectForbidden) || err == nil && (other.Restricted || submitter.Scope().Check(&other.Spec) != nil) {
			return adminapi.Errorf(adminapi.Refused, wire.RejectForbidden, "DNS ignores case, so %s would take the callers of %s, which this token may not change", spec.Name, name).
				Advise("Choose another name.")
		}
		if err != nil && !hasCode(err, adminapi.CodeUnknownJob) {
			return err
		}
	}
	return nil
}
