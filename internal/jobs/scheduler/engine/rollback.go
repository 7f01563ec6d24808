package engine

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// An update is rolled back once one task of the new version has had so many failed starts in a row.
const maxFailedStarts = 3

// A fallback is the release that a rollback restores: the whole of a service's spec before its last update.
type fallback struct {
	From     string       `json:"from"` // The digest of that update. A head that has been restored may since have heard of another.
	Template job.Template `json:"template"`
	Weight   int          `json:"weight,omitempty"` // See weightOf.

	// Rest has all but the template. Protocol 14 did not store it.
	Rest      *job.Spec `json:"rest,omitempty"`
	FileCount *int      `json:"file_count,omitempty"`

	// Proven says that the update has got past its canaries, and that one of its tasks has settled.
	Proven bool `json:"proven,omitempty"`
}

func (p *part) fallback() fallback {
	if f := p.Fallback; f != nil && f.From == p.versions[0].digest {
		return *f
	}
	oldest := p.versions[len(p.versions)-1]
	return fallback{Template: *oldest.Template, Weight: oldest.weight}
}

// fallbackFrom returns what a rollback is to restore once the service has had another update. That is the present release.
// But an update that is replaced before it is proven, or whose template stays, counts as one with the next.
func (p *part) fallbackFrom(next job.Spec) *fallback {
	f, updating, digest := p.fallback(), len(p.Older) > 0, next.Digest()
	switch {
	case !updating && sameSpec(next, p.Spec):
		return p.Fallback
	case !updating, p.wasRolledBack(), f.Proven && digest != p.versions[0].digest:
		f = fallback{Template: p.Spec.Template, Weight: p.versions[0].weight}
		if rest := p.Spec; release.IsActive(release.Protocol15) {
			rest.Template = job.Template{}
			f.Rest, f.FileCount = &rest, p.FileCount
		}
	}
	f.From = digest
	return &f
}

func (j *Job) wasRolledBack() bool { return j.RolledBack != "" || j.RolledBackBy != "" }

func (p *part) noteProven(tasks []adminapi.TaskStatus) {
	settled := func(t adminapi.TaskStatus) bool { return !p.unsettled(t) }
	if f := p.Fallback; f != nil && !f.Proven && !p.gated() && slices.ContainsFunc(tasks, settled) && release.IsActive(release.Protocol15) {
		f.Proven = true
		p.save()
	}
}

// restored returns the spec and the FileCount that a rollback gives the job. They are those of the release before, but for
// what others have decided since: its team, that team's highest priority, and a count that no file has changed.
func (p *part) restored() (spec job.Spec, fileCount *int) {
	f := p.fallback()
	spec, fileCount = *cmp.Or(f.Rest, &p.Spec), f.FileCount
	sameScale := reflect.DeepEqual(spec.Scale, p.Spec.Scale)
	switch sameFileCount := *cmp.Or(fileCount, &spec.Count) == *cmp.Or(p.FileCount, &p.Spec.Count); {
	case f.Rest == nil, sameScale && (spec.Scale != nil || sameFileCount):
		spec.Count, fileCount = p.Spec.Count, p.FileCount
	case spec.Scale != nil:
		spec.Count = spec.Scale.Clamp(max(spec.Count, p.Spec.Count))
	}
	spec.Template, spec.Team = f.Template, p.Spec.Team
	spec.Delegation.Team = spec.Team // It reads the output.
	if most := p.shard.board.policy.Quotas[spec.Team].MaxPriority; most != nil {
		spec.Priority = min(spec.Priority, max(*most, p.Spec.Priority))
	}
	return spec, fileCount
}

// rollBackIfFailing takes the tasks that an update has reached and that have yet to settle. If one keeps failing, it begins
// an update to the release before.
//
// It never goes back to what another token submitted. An update is also how a service is taken from a revoked token.
func (p *part) rollBackIfFailing(replacing []adminapi.TaskStatus) (begun bool) {
	newest := p.versions[0]
	i := slices.IndexFunc(replacing, func(t adminapi.TaskStatus) bool {
		return t.Version == newest.digest && t.FailedStarts >= maxFailedStarts
	})
	if i < 0 || p.wasRolledBack() {
		return false
	}
	if last := p.fallback().Template; last.Digest() == newest.digest || last.Delegation.TokenHash != newest.Delegation.TokenHash {
		return false
	}
	j, bad := p.Job, replacing[i]
	j.RolledBack = fmt.Sprintf("the last update was rolled back, because task %d failed %d times before it had been healthy for %v: %s",
		bad.Index, bad.FailedStarts, j.Spec.Update.Settle, bad.LastFailure)
	p.goBack(j)
	return true
}

// RollBack undoes a service's last update, whether or not that has finished. The old version runs with the rights that it
// had. So it is refused unless the caller has those too, and the token that submitted it is still valid.
func (d *Shard) RollBack(name, by string, callers job.TableAccess, isValid func(tokenHash string) bool) error {
	p, err := d.runningService(name, "rolled back")
	if err != nil || p.wasRolledBack() {
		return err
	}
	last, _ := p.restored()
	switch old := last.Delegation; {
	case sameSpec(last, p.Spec):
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
	p.goBack(j)
	return nil
}

// goBack begins an update without canaries, which cannot itself be rolled back.
func (p *part) goBack(j Job) {
	before := p.Job
	spec, fileCount := p.restored()
	if j.FileCount = fileCount; spec.Digest() == p.versions[0].digest {
		j.amend(spec)
	} else {
		j.beginUpdate(spec, false)
		// The tasks that come back do not first run the version that is being undone.
		j.roll(j.Updated, slices.DeleteFunc(indices(max(before.Spec.Count, before.Leftover), spec.Count), before.wants))
	}
	p.Fallback = nil
	p.revise(j)
	p.noteVersion(before, adminapi.JobRolledBack)
}
