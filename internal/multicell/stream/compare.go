package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// compareTimeout outlasts an election in the home, and a round trip on a saturated link.
const compareTimeout = 5 * time.Second

// Compare succeeds only if a span's home had, at some time during the call, all that it had ever sent to a follower.
// See journal/bugs/1252-a-salvage-just-after-a-restore-is-empty.md.
func Compare(t *actor.Task, s fleet.Span, f fleet.Follower) error {
	req := request{Stream: f.Stream, Copy: f.Table, Epoch: s.Epoch, Position: s.First, Last: s.Last}
	_, err := actor.Call[struct{}](t, Address(f.Cell, f.Stream), methodCompare, req, compareTimeout+actor.Timeout)
	return err
}

func (d *ReceiverSet) compare(t *actor.Task, req request) (struct{}, error) {
	return visit(d, t, req.Stream, func(t *actor.Task, r *receiver) (none struct{}, _ error) {
		ahead := false
		asking := t.Go(func(t *actor.Task) {
			for answered := false; !answered; {
				if ahead, answered = r.isAhead(t, req); !answered {
					t.Sleep(retryAfter)
				}
			}
		})
		defer asking.Stop()
		switch {
		case !t.Until(compareTimeout, asking.Ended):
			return none, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "a copy could not be compared with its home, %s", r.home)
		case ahead:
			return none, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
				"%s has gone back to older data, and its standby has yet to be replaced", r.home)
		}
		return none, r.record.Confirm(t)
	})
}

// isAhead asks each range of a member's home whether it has lost anything. It does not rely on the stream's own pulls,
// because there are none while the standby lacks memory or space.
func (r *receiver) isAhead(t *actor.Task, req request) (ahead, answered bool) {
	m := r.memberAt(req.Epoch, req.Copy, req.Position)
	if m == nil || m.Bounds.Last < req.Last {
		return false, false // The receiver has another map than the caller.
	}
	if !m.Standby && !m.joined() {
		return false, true // It is still empty.
	}
	m.unwatchForCall(t.Now())
	// The feeds are copied, because one that is divided meanwhile goes beyond what its other half has been sent.
	var feeds []feed
	for _, f := range m.feeds {
		feeds = append(feeds, *f)
	}
	answered = len(feeds) > 0
	actor.Each(t, feeds, func(t *actor.Task, f feed) {
		lost, ok := r.homeHasLost(t, m, f)
		ahead, answered = ahead || lost, answered && ok
	})
	noted := slices.ContainsFunc(r.losses, func(l loss) bool { return l.Kind == homeWentBack && l.affects(m.progress) })
	if ahead || noted {
		return true, true
	}
	return false, answered && slices.Contains(r.members, m)
}

// homeHasLost makes the checks of receiver.compare for one feed, and leaves it to the stream's own pulls to act on them.
func (r *receiver) homeHasLost(t *actor.Task, m *member, f feed) (lost, answered bool) {
	for rest := f.bounds; ; {
		p := &eval.Pull{Bounds: rest, Epoch: m.Epoch, Follower: m.Bounds.Table, After: f.closed, CompareOnly: true}
		p.Landmarks = r.landmarks.of(m, rest.First)
		var answer eval.Pulled
		_, err := eval.ParseAnswer(t.Exec(r.home, eval.Control{Pull: p}.Command(rest, nil), compareTimeout), &answer)
		if err != nil || !answer.Ready {
			return false, false
		}
		newLeadership := f.leadershipSince.known && answer.Leadership != f.leadership
		if answer.Ahead || newLeadership && p.After > answer.Inherited {
			return true, true
		}
		if answer.Bounds.Last >= rest.Last {
			return false, true
		}
		rest.First = answer.Bounds.Last + 1 // The range has split.
	}
}
