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
	"github.com/cellstone/cellstone/internal/model/release"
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
// may change that other too.
func (d *Server) authorizeSpelling(ctx context.Context, spec job.Spec, submitter access.Grant) error {
	if len(spec.Ports) == 0 {
		return nil
	}
	namesakes := d.claimSpelling(ctx, spec)
	if submitter.May(adminapi.NeedAdmin) {
		return nil
	}
	if !namesakes.Complete { // It goes by the cells that answer, since a job must be accepted while some cell is down.
		answers, _, err := askSchedulers[engine.Kin](ctx, d, scheduler.MethodKin, strings.ToLower(spec.Name))
		if err != nil {
			return err
		}
		namesakes.Known = append(namesakes.Known, mergeKin(answers).Spellings...)
	}
	others := slices.Compact(slices.Sorted(slices.Values(slices.Concat(namesakes.Known, namesakes.Intended))))
	if others = slices.DeleteFunc(others, func(name string) bool { return name == spec.Name }); len(others) == 0 {
		return nil
	}
	own, err := d.jobStatus(ctx, adminapi.JobRequest{Name: spec.Name})
	if err == nil && !own.State.Ended() && len(own.Spec.Ports) > 0 {
		return nil // An update takes no caller that the job does not have already.
	}
	for _, name := range others {
		other, err := d.jobStatus(ctx, adminapi.JobRequest{Name: name})
		switch {
		case hasCode(err, wire.RejectForbidden) || err == nil && (other.Restricted || submitter.Scope().Check(&other.Spec) != nil):
			return adminapi.Errorf(adminapi.Refused, wire.RejectForbidden, "DNS ignores case, so %s would take the callers of %s, which this token may not change", spec.Name, name).
				Advise("Choose another name.")
		case hasCode(err, adminapi.CodeUnknownJob) && slices.Contains(namesakes.Intended, name):
			return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "DNS ignores case, and another team has just been submitting %s", name).
				Advise("Try again in a minute, or choose another name.")
		case err != nil && !hasCode(err, adminapi.CodeUnknownJob):
			return err
		}
	}
	return nil
}

// claimSpelling knows of no namesake if the home of the name in lower case does not answer.
func (d *Server) claimSpelling(ctx context.Context, spec job.Spec) (namesakes scheduler.Namesakes) {
	if release.IsActive(release.Protocol15) {
		namesakes, _ = askHome[scheduler.Namesakes](ctx, d, cellPatience, strings.ToLower(spec.Name), scheduler.MethodSpelling, scheduler.Spelling{Name: spec.Name, Team: spec.Team})
	}
	return namesakes
}
