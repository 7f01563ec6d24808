package adminserver

import (
	"strings"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// delegate decides what the tasks of a submitted job may do. They get the tables that the job's file asks for. If the
// file does not mention tables, they get the submitter's, as a program gets the rights of the user who starts it.
func delegate(submitter access.Grant, asked *job.TableAccess) (job.Delegation, error) {
	delegation := job.Delegation{Submitter: submitter.Name, TokenHash: submitter.Basis.Token, Tables: submitter.Tables()}
	delegation.Untrusted = !submitter.May(adminapi.NeedAdmin)
	if asked == nil {
		return delegation, nil
	}
	if lacking := delegation.Tables.Lacks(*asked); len(lacking) > 0 {
		refusal := adminapi.Errorf(adminapi.Refused, wire.RejectForbidden,
			"the job asks for %s, which the token %s does not have", strings.Join(lacking, ", "), submitter.Name)
		return job.Delegation{}, refusal.Advise("Submit it with a token that has those roles, or ask for fewer tables.")
	}
	delegation.Tables = *asked
	return delegation, nil
}

// confine keeps a job within its submitter's teams and pools. A token of one team need not name it.
func confine(spec *job.Spec, submitter access.Grant) error {
	scope := submitter.Scope()
	if spec.Team == "" && len(scope.Teams) == 1 {
		spec.Team = scope.Teams[0]
	}
	spec.Delegation.Team, spec.Delegation.OwnPool = spec.Team, spec.Preemptible && len(submitter.NamedPools()) == 1
	return adminapi.Forbid(scope.Check(spec))
}
