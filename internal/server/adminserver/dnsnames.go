package adminserver

import (
	"context"
	"errors"
	"slices"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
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
	var spellings []string
	hasBelow := false
	for _, kin := range answers {
		spellings, hasBelow = append(spellings, kin.Spellings...), hasBelow || kin.HasBelow
	}
	slices.Sort(spellings)
	if spellings = slices.Compact(spellings); len(spellings) == 1 && spellings[0] != req.Name {
		found, absence = d.Lookup(ctx, adminapi.LookupRequest{Name: spellings[0], Port: req.Port})
	}
	if hasBelow && req.Port == "" && (hasCode(absence, adminapi.CodeUnknownJob) || hasCode(absence, "unknown_port")) {
		return found, nil
	}
	return found, absence
}
