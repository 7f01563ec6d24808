package engine

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// An update is rolled back once one task of the new version has had so many failed starts in a row.
const maxFailedStarts = 3

// rollBackIfFailing takes the tasks that an update has reached and that have yet to settle. If one keeps failing, it begins
// an update to the last template that all the tasks have run.
//
// It never goes back to what another token submitted. An update is also how a service is taken from a revoked token.
func (p *part) rollBackIfFailing(replacing []adminapi.TaskStatus) (begun bool) {
	newest, last := p.versions[0], p.versions[len(p.versions)-1]
	i := slices.IndexFunc(replacing, func(t adminapi.TaskStatus) bool {
		return t.Version == newest.digest && t.FailedStarts >= maxFailedStarts
	})
	if i < 0 || last.digest == newest.digest || last.Delegation.TokenHash != newest.Delegation.TokenHash {
		return false
	}
	j, spec, bad := p.Job, p.Spec, replacing[i]
	spec.Template = *last.Template
	j.beginUpdate(spec)
	j.RolledBack = fmt.Sprintf("the last update was rolled back, because task %d failed %d times before it had been healthy for %v: %s",
		bad.Index, bad.FailedStarts, spec.Update.Settle, bad.LastFailure)
	p.revise(j)
	return true
}
