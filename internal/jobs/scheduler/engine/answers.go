package engine

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// answerLife is as for a write's own request ID: over 12 hours, and short of a day.
	answerLife = 13 * time.Hour

	// maxAnswers keeps a job's row small, because it is written whole.
	maxAnswers = 256
)

// An answer is the dedup record of one submission. It outlasts its job, if the name is used again.
type answer struct {
	ID     uint64       `json:"id"`   // A hash.
	Spec   uint64       `json:"spec"` // See specHash.
	Change string       `json:"change"`
	At     kv.Timestamp `json:"at"`
}

// specHash leaves out who submitted the spec, since a retry may come with a new token.
func specHash(spec job.Spec) uint64 {
	spec.Delegation = job.Delegation{}
	text, _ := json.Marshal(spec) // Plain data.
	return xxhash.Sum64(text)
}

func (p *part) hasLapsed(a answer) bool { return p.shard.board.wall.Sub(a.At) >= answerLife }

// firstAnswer returns the record of a request's ID, if it has one. The part may be nil.
func (p *part) firstAnswer(req adminapi.SubmitRequest) (answer, bool) {
	if p == nil || req.RequestID == "" {
		return answer{}, false
	}
	id := xxhash.Sum64String(req.RequestID)
	for _, a := range p.Answers {
		if a.ID == id && !p.hasLapsed(a) {
			return a, true
		}
	}
	if req.RequestID == p.RequestID { // The request that made the job what it is never lapses.
		spec := p.Spec
		if spec.Kind == job.Service {
			spec.Count = req.Spec.Count // It may have been scaled since.
		}
		return answer{Spec: specHash(spec), Change: p.Change}, true
	}
	return answer{}, false
}

func (p *part) noteAnswer(req adminapi.SubmitRequest, change string) {
	if req.RequestID == "" {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(p.Answers), p.hasLapsed)
	kept = append(kept, answer{ID: xxhash.Sum64String(req.RequestID), Spec: specHash(req.Spec), Change: change, At: p.shard.board.wall})
	p.Answers = kept[max(0, len(kept)-maxAnswers):]
	p.shard.touch(row{p.name(), jobRow})
}
