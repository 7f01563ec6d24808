package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A run of a restore acts only under its claim, and may be paused at any point. So each step is fenced where it takes effect.
// Whoever keeps the claim, or makes the tables, compares the run's number. A range or a shard gives out a fence, which the run
// uses only if it still has the claim afterwards. Whoever takes the claim voids those fences, with eval.Forget.

// A Claim reserves the fleet for the restore of one backup. It is refused if another restore is under way, or has ended
// since the Layout on which this one was planned. So the plan's checks still hold once it is granted.
type Claim struct {
	Backup       string     `json:"name"`
	LastRestored kv.Version `json:"last_restored,omitempty"` // From that Layout.

	Run uint64 `json:"run,omitempty"` // See fleet.Restores.

	// Loading is set in the claim that is in force once some run has disowned the tables' earlier request IDs.
	Loading bool `json:"loading,omitempty"`
}

// runsAtOneRank is how many numbers the runs that saw the same Layout choose from. Each takes its own, so that it can ask again.
const runsAtOneRank = 1 << 24

// claimFor returns a claim that overtakes every run which the layout knows of.
func (l *Layout) claimFor(backup string) Claim {
	c := Claim{Backup: backup, LastRestored: l.LastRestored}
	if l.Protocol >= release.Protocol15 {
		c.Run = (l.LastRun/runsAtOneRank+1)*runsAtOneRank + rand.Uint64N(runsAtOneRank)
	}
	return c
}

// Overtakes reports whether the claim in force shows that another is over.
func (c Claim) Overtakes(other Claim) bool {
	return c.LastRestored > other.LastRestored || other.Run != 0 && c.Run > other.Run
}

// ending returns the request that ends the claim.
func (c Claim) ending() Claim { return Claim{Backup: c.Backup, Run: c.Run} }

// ErrOvertaken refuses a Claim whose checks are out of date.
var ErrOvertaken = adminapi.Errorf(adminapi.Refused, CodeOvertaken, "another restore has finished since this one checked the fleet").
	Advise("Run the command again, to check the fleet as it is now.")

// ErrEnded stops a run that has been overtaken after it began.
var ErrEnded = adminapi.ErrRunOvertaken

// ErrMayHaveClosed takes its place if runs have no numbers. Another may then end the restore just after this one has closed a shard.
var ErrMayHaveClosed = errors.New("the restore has ended, but this run may have closed an inventory just before that")

// claimInForce fails with ErrEnded unless it is this run's.
func (r *Restore) claimInForce(ctx context.Context) (Claim, error) {
	held, err := call(ctx, r.fleet, MethodClaim, nil)
	if err == nil && held.Overtakes(r.claim) {
		err = ErrEnded
	}
	return held, err
}

func (r *Restore) checkClaim(ctx context.Context) error {
	_, err := r.claimInForce(ctx)
	return err
}

// A fence is a range's, with the copy that gave it out. A later table of the same name would take it for its own.
type fence struct {
	eval.Fence
	from Part
}

// in returns the fence for a step in a part. A Load is never taken without one, and any other step would be.
func (f *fence) in(p Part, verb eval.Verb) eval.Fence {
	switch {
	case f.from.sameCopy(p):
		return f.Fence
	case verb == eval.Load:
		return eval.Fence{}
	}
	return eval.VoidFence
}

// fencedStep takes a step that changes a range, and renews the fence as often as the range asks.
func (r *Restore) fencedStep(ctx context.Context, table string, at keyspace.Position, s eval.Step, f *fence, rows func() []byte) (Part, StepReply, error) {
	for {
		p, reply, err := r.attemptAt(ctx, table, at, func(ctx context.Context, p Part) (StepReply, error) {
			s.Fence = f.in(p, s.Verb)
			return step(ctx, r.fleet, p, s, rows())
		})
		if err != nil || reply.Verdict != eval.Fenced {
			return p, reply, err
		}
		if err := r.checkClaim(ctx); err != nil {
			return p, reply, err
		}
		*f = fence{reply.Fence, p}
	}
}

// Abandon makes a fleet forget the restore that it has begun, and returns its name, or "" if there is none. The keys stay.
func Abandon(ctx context.Context, f Fleet, o Options) (string, error) {
	layout, err := call(ctx, f, MethodLayout, nil)
	if err == nil && layout.Restoring == "" && layout.Alone && layout.LastRun != 0 {
		// A lone cell ends its fills after its claim, so an earlier try may have left them.
		_, err = call(ctx, f, MethodEndFills, nil)
	}
	if err != nil || layout.Restoring == "" {
		return "", err
	}
	claim := layout.claimFor(layout.Restoring)
	if claim.Run != 0 {
		if _, err = call(ctx, f, MethodTakeClaim, claim); err == nil {
			layout, err = call(ctx, f, MethodLayout, nil) // A run may have made tables meanwhile.
		}
	}
	if err == nil {
		if err := voidFences(ctx, f, layout); err != nil {
			o.Notice(fmt.Sprintf("Stop any command that still runs the restore, because not every range can be told to refuse it: %v.", err))
		}
		_, err = call(ctx, f, MethodAbandonRestore, claim.ending())
	}
	if hasCode(err, CodeOvertaken) {
		err = adminapi.Errorf(adminapi.Refused, CodeOvertaken, "the restore has ended or been run again since this command began").Advise("Run it again if you still mean it.")
	}
	return claim.Backup, err
}

// voidFences does not wait long, because a restore is often abandoned for want of a cell.
func voidFences(ctx context.Context, f Fleet, l Layout) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	filled := storedTables(slices.DeleteFunc(l.Tables, func(t adminapi.TableSpec) bool { return !MayFill(l.Restoring, t.Name) }))
	parts := slices.DeleteFunc(l.Parts, func(p Part) bool { return !filled[p.Table] })
	return stepInEveryRange(ctx, f, parts, eval.Step{Verb: eval.Forget})
}
