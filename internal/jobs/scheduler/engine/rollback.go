package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/job"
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
	if i < 0 || p.RolledBackBy != "" || last.digest == newest.digest || last.Delegation.TokenHash != newest.Delegation.TokenHash {
		return false
	}
	j, bad := p.Job, replacing[i]
	j.RolledBack = fmt.Sprintf("the last update was rolled back, because task %d failed %d times before it had been healthy for %v: %s",
		bad.Index, bad.FailedStarts, j.Spec.Update.Settle, bad.LastFailure)
	p.goBack(j, *last.Template)
	return true
}

// A fallback is the last template that all of a service's tasks ran before its last update.
type fallback struct {
	From     string       `json:"from"` // The digest of that update. A head that has been restored may since have heard of another.
	Template job.Template `json:"template"`
	Weight   int          `json:"weight,omitempty"` // See weightOf.
}

// RollBack undoes a service's last update, whether or not that has finished. The old version runs with the rights that it
// had. So it is refused unless the caller has those too, and the token that submitted it is still valid.
func (d *Shard) RollBack(name, by string, callers job.TableAccess, isValid func(tokenHash string) bool) error {
	p, err := d.runningService(name, "rolled back")
	if err != nil || p.RolledBack != "" || p.RolledBackBy != "" {
		return err
	}
	last := p.versions[len(p.versions)-1].Template
	if f := p.Fallback; f != nil && f.From == p.versions[0].digest {
		last = &f.Template
	}
	switch old := last.Delegation; {
	case last.Digest() == p.versions[0].digest:
		return adminapi.Errorf(adminapi.Refused, "no_earlier_version", "%s has no earlier version on record", name).Advise("Run the file that you want.")
	case !callers.Covers(old.Tables):
		return adminapi.Forbid(fmt.Errorf("the last version of %s has %s, which this token lacks", name, strings.Join(callers.Lacks(old.Tables), ", ")))
	case !isValid(old.TokenHash):
		return adminapi.Errorf(adminapi.Refused, "submitter_revoked", "the last version of %s came from the token %s, which has been revoked or has expired", name, old.Submitter).
			Advise("If you trust that version, run its file with your own token.")
	case len(p.Older) >= maxStages:
		return tooManyUpdates(name)
	}
	j := p.Job
	j.RolledBackBy = cmp.Or(by, "an operator")
	p.goBack(j, *last)
	return nil
}

// goBack begins an update without canaries, which cannot itself be rolled back.
func (p *part) goBack(j Job, template job.Template) {
	before, spec := p.Job, j.Spec
	spec.Template = template
	spec.Delegation.Team = spec.Team // The job stays with its present team, and so does its output.
	j.beginUpdate(spec, false)
	p.Fallback = nil
	p.revise(j)
	p.noteVersion(before, adminapi.JobRolledBack)
}
