package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// While a restore may load a table, the table refuses deletes. See kv.Fill. Runs that have no number do without that.

// A FillRequest names tables that a run is going to load.
type FillRequest struct {
	Claim  Claim    `json:"claim"`
	Tables []string `json:"tables"`
}

// fillsAtOnce keeps a request within adminapi.MaxRequestSize.
const fillsAtOnce = 500

// beginFills names the groups last, because a node that knows of a group's fill must know which of its tables that is for.
func (r *Restore) beginFills(ctx context.Context) error {
	if r.claim.Run == 0 {
		return nil
	}
	var names []string
	groups := map[string]bool{}
	for _, spec := range r.destinations.tables {
		if names = append(names, spec.Name); spec.Group != "" {
			groups[spec.Group] = true
		}
	}
	for tables := range slices.Chunk(slices.AppendSeq(names, maps.Keys(groups)), fillsAtOnce) {
		if _, err := call(ctx, r.fleet, MethodBeginFills, FillRequest{r.claim, tables}); err != nil {
			return err
		}
	}
	return nil
}

// endFills ends the loading for every run, and returns once all the tables take deletes.
func (r *Restore) endFills(ctx context.Context) error {
	if r.claim.Run == 0 {
		return nil
	}
	if _, err := call(ctx, r.fleet, MethodEndFills, r.claim); err != nil {
		return err
	}
	if err := r.checkClaim(ctx); err != nil {
		return err
	}
	parts := r.destinations.partsIn(r.layout)
	return inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		for at := parts[i].Bounds.First; ; {
			last, err := r.awaitEndOfFill(ctx, parts[i].Table, at)
			if err != nil || last >= parts[i].Bounds.Last {
				return err
			}
			at = last + 1
		}
	})
}

// awaitEndOfFill waits for the range at a position, and returns its last.
func (r *Restore) awaitEndOfFill(ctx context.Context, table string, at keyspace.Position) (keyspace.Position, error) {
	_, reply, err := r.attemptAt(ctx, table, at, func(ctx context.Context, p Part) (StepReply, error) {
		reply, err := step(ctx, r.fleet, p, eval.Step{Verb: eval.Confirm}, nil)
		if err == nil && reply.Filling {
			err = errors.New("the range still refuses deletes")
		}
		return reply, err
	})
	return reply.Last, err
}
