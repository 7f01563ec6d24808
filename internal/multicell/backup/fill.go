package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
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

// awaitEndOfFills follows the end of the restore, which reaches the ranges a moment later. One that is silent learns of it by itself.
func (r *Restore) awaitEndOfFills(ctx context.Context) {
	if r.claim.Run == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	parts := r.destinations.partsIn(r.layout)
	err := inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		for p := parts[i]; ; {
			reply, err := step(ctx, r.fleet, p, eval.Step{Verb: eval.Confirm}, nil)
			switch {
			case adminapi.IsFinal(err):
				return err
			case err != nil || reply.Filling:
				if err := sleep(ctx, retryAfter); err != nil {
					return err
				}
			case reply.Last >= p.Bounds.Last:
				return nil
			default:
				p.Bounds.First = reply.Last + 1
			}
		}
	})
	if err != nil {
		r.options.Notice("The restore has ended, but some ranges may refuse deletes for a moment more.")
	}
}
