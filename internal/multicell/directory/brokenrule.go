package directory

import (
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A draft that would break a rule of the map shows a bug. But it has not been stored, and the next leader would plan the same
// step. So the draft is dropped, and the directory goes on renewing leases and taking operators' commands.

// BrokenRule is the message that is logged then. The simulation treats it as a failed assertion.
const BrokenRule = "dropped a change that would break a rule of the map, which is a bug"

const (
	codeBrokenRule = "broken_rule"

	brokenRuleLasts = time.Minute // It is reported for so long, and logged no more often.
)

// A brokenRule is what a draft panics with.
type brokenRule struct{ error }

type droppedDraft struct {
	why error // Nil if none has been dropped.
	at  time.Duration
}

func (d droppedDraft) isRecent(now time.Duration) bool {
	return d.why != nil && now-d.at < brokenRuleLasts
}

// decideWithinRules returns decide's error, or a refusal if it breaks a rule. The draft is of no use after either.
func (d *Directory) decideWithinRules(t *actor.Task, next *draft, decide func(*draft) error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case brokenRule:
			if !d.dropped.isRecent(t.Now()) {
				d.dropped = droppedDraft{cause.error, t.Now()}
				d.cfg.Logger.Error(BrokenRule, "rule", cause.error)
			}
			err = adminapi.Errorf(adminapi.Refused, codeBrokenRule, "nothing was changed, because of a bug: %v", cause.error)
		default:
			panic(cause)
		}
	}()
	return decide(next)
}

func (d droppedDraft) problems(now time.Duration) []adminapi.Problem {
	if !d.isRecent(now) {
		return nil
	}
	return []adminapi.Problem{problem(codeBrokenRule, "the directory %s: %v", BrokenRule, d.why)}
}

// unlessBrokenRule lets the planning go on, since the fleet may change so that the next plan is sound.
func unlessBrokenRule(err error) error {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Code == codeBrokenRule {
		return nil
	}
	return err
}
