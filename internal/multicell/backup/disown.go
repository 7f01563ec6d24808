package backup

import (
	"context"
	"slices"
	"sync"

	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// disownIDsOnce spares the IDs that clients have used since an earlier run disowned the rest.
func (r *Restore) disownIDsOnce(ctx context.Context) error {
	held, err := r.claimInForce(ctx)
	if err != nil || held.Loading {
		return err
	}
	if err := r.disownIDs(ctx); err != nil {
		return err
	}
	_, err = call(ctx, r.fleet, MethodBeginLoading, r.claim)
	return err
}

// disownIDs has the tables that were emptied stop answering a retry as if they still held its write. It returns once their
// standbys have stopped too, and must come before the first row is loaded.
func (r *Restore) disownIDs(ctx context.Context) error {
	existing := map[string][]string{} // By the table that stores them.
	for _, spec := range r.destinations.tables {
		if indexOf(r.Creates, spec.Name) < 0 {
			existing[spec.StoredIn()] = append(existing[spec.StoredIn()], spec.Name)
		}
	}
	for {
		parts := slices.DeleteFunc(slices.Clone(r.layout.Parts), func(p Part) bool { return len(existing[p.Table]) == 0 })
		var mu sync.Mutex
		var told loading
		err := inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
			disown := eval.Step{Verb: eval.Disown}
			if sharedtable.IsGroup(parts[i].Table) {
				disown.SharedTables = existing[parts[i].Table]
			}
			return r.pageThrough(ctx, parts[i], disown, func(home Part, report eval.Report) error {
				mu.Lock()
				defer mu.Unlock()
				if report.HasIDs {
					told.noteHome(home)
				}
				return nil
			})
		})
		if err != nil || len(told.homes) == 0 {
			return err
		}
		if err := r.awaitStandbys(ctx, told.homes); err != nil {
			return err
		}
		if r.layout, err = call(ctx, r.fleet, MethodLayout, nil); err != nil || r.layout.hasHomes(told.homes) {
			return err
		}
	}
}
