package engine

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// maxHistory keeps a job's row small, because it is written whole.
const maxHistory = 20

// A historyEntry says that a job took a spec. It has nothing that a reader needs any right to see.
type historyEntry struct {
	Number    int          `json:"number"`
	Version   string       `json:"version"`
	At        kv.Timestamp `json:"at"`
	Submitter string       `json:"submitter,omitempty"`
	Change    string       `json:"change"`
}

// noteVersion follows a change that may have given the job another spec. It takes the job as it was before.
func (p *part) noteVersion(before Job, change string) {
	if sameSpec(before.Spec, p.Spec) {
		return
	}
	history := p.historyOf(before)
	history = append(history, historyEntry{history[len(history)-1].Number + 1, p.versions[0].digest, p.shard.board.wall, p.Spec.Delegation.Submitter, change})
	p.History = history[max(0, len(history)-maxHistory):]
	p.save()
}

// historyOf has one entry for a job that has never been updated, which stores none.
func (p *part) historyOf(j Job) []historyEntry {
	if len(p.History) > 0 {
		return slices.Clone(p.History)
	}
	return []historyEntry{{1, j.Spec.Digest(), j.Submitted, j.Spec.Delegation.Submitter, adminapi.JobCreated}}
}

func (p *part) describeHistory() (versions []adminapi.JobVersion) {
	for _, e := range p.historyOf(p.Job) {
		versions = append(versions, adminapi.JobVersion{
			Number: e.Number, Version: e.Version, Time: time.UnixMicro(int64(e.At)).UTC(), Submitter: e.Submitter, Change: e.Change,
		})
	}
	return versions
}
