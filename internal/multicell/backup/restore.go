package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Restore puts a backup's tables into a fleet.
type Restore struct {
	Manifest *Manifest
	Resumes  bool                 // An earlier try at it was interrupted.
	Creates  []adminapi.TableSpec // The tables that the fleet lacks.

	// Kept counts, after Run, the backup's keys that a client had given another value. They keep that.
	Kept int64

	fleet   Fleet
	moment  *Moment
	options Options
	claim   Claim

	destinations destinations // Set once the tables exist.

	mentionLoneKeys sync.Once
	mayHaveClosed   atomic.Bool // Some shard, which it has not opened since.

	mu      sync.Mutex
	layout  Layout
	learned time.Time
}

// Plan verifies a backup, and checks that a fleet can take it. It changes nothing. Close the Restore afterwards.
func Plan(ctx context.Context, f Fleet, store Store, o Options) (_ *Restore, err error) {
	r := &Restore{fleet: f, options: o}
	if r.moment, err = OpenMoment(ctx, store, o); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	if r.Manifest = r.moment.Manifest; o.Table != "" && r.moment.chain[r.moment.final].hasInventory(o.Table) {
		o.Notice(fmt.Sprintf("This restores the table %s. For the inventory of that name, give --inventory.", o.Table))
	}
	if r.layout, err = call(ctx, f, MethodLayout, nil); err != nil {
		return nil, err
	}
	r.claim = r.layout.claimFor(r.name())
	switch r.layout.Restoring {
	case "":
		err = r.checkEmpty(ctx)
	case r.name():
		r.Resumes = true
	default:
		err = r.errOtherRestore()
	}
	for i := 0; i < len(r.Manifest.Tables) && err == nil; i++ {
		err = r.planTable(r.Manifest.Tables[i])
	}
	for specs := range slices.Chunk(r.Creates, tablesInATrial) {
		if err == nil { // Only those who would create the tables know whether there are nodes for them.
			_, err = call(ctx, f, adminapi.MethodCheckTables, trialOf(specs))
		}
	}
	return r, err
}

// tablesInATrial keeps a request within adminapi.MaxRequestSize, and the directory free for its leases.
const tablesInATrial = 100

// Close frees the restore's temporary files.
func (r *Restore) Close() { r.moment.Close() }

// ErrRestoring refuses to mix one backup with part of another.
func ErrRestoring(other string) error {
	return adminapi.Errorf(adminapi.Refused, CodeRestoring, "the restore of another backup, %s, has not finished", other).Advise("Finish that one, with --at if it names a time, or run `cellstone backup abandon`.")
}

// errOtherRestore tells how to finish a restore of the same chain, which may have grown since.
func (r *Restore) errOtherRestore() error {
	other := r.layout.Restoring
	for _, link := range r.moment.chain {
		if rest, ok := strings.CutPrefix(other, link.ID); ok && link.ID != r.Manifest.ID && !strings.HasPrefix(rest, " at ") {
			other = link.ID + " at " + timeText(link.Time()) + rest
		}
	}
	return ErrRestoring(other)
}

func (r *Restore) checkEmpty(ctx context.Context) error {
	concerned := map[string][]string{}
	for stored := range storedTables(r.layout.Tables) {
		concerned[stored] = r.tablesIn(stored)
	}
	parts := slices.DeleteFunc(slices.Clone(r.layout.Parts), func(p Part) bool { return len(concerned[p.Table]) == 0 })
	return inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		return r.checkPart(ctx, parts[i], concerned[parts[i].Table])
	})
}

// checkPart fails if a part has a key of one of some tables.
func (r *Restore) checkPart(ctx context.Context, p Part, tables []string) error {
	look, what := eval.Step{Verb: eval.Look}, "table "+tables[0]
	if sharedtable.IsGroup(p.Table) {
		look.SharedTables = tables
	}
	if len(tables) > 1 {
		what += ", or another of the backup's shared tables,"
	}
	return r.pageThrough(ctx, p, look, func(_ Part, report eval.Report) error {
		if report.HasRows {
			return adminapi.Errorf(adminapi.Refused, CodeNotEmpty, "%s already has keys", what).Advise("Restore into a new fleet, or restore one --table or --inventory under a new name with --as.")
		}
		return nil
	})
}

// pageThrough takes a step at every page of every range of a part, wherever its home is by then.
func (r *Restore) pageThrough(ctx context.Context, p Part, s eval.Step, heard func(home Part, report eval.Report) error) error {
	var f fence
	take := func(at keyspace.Position) (Part, StepReply, error) {
		if s.Verb == eval.Look {
			return r.stepAt(ctx, p.Table, at, s, nil)
		}
		return r.fencedStep(ctx, p.Table, at, s, &f, func() []byte { return nil })
	}
	for at := (eval.Place{Position: p.Bounds.First}); ; {
		s.Key = at.Key
		home, reply, err := take(at.Position)
		if err == nil {
			err = heard(home, reply.Report)
		}
		switch {
		case err != nil:
			return err
		case reply.Next != nil:
			at = *reply.Next
		case reply.Last >= p.Bounds.Last:
			return nil
		default:
			at = eval.Place{Position: reply.Last + 1}
		}
	}
}

func indexOf(tables []adminapi.TableSpec, name string) int {
	return slices.IndexFunc(tables, func(t adminapi.TableSpec) bool { return t.Name == name })
}

// planTable fits a table's policy to the fleet. It never lets keys out of their regions unasked.
func (r *Restore) planTable(spec adminapi.TableSpec) (err error) {
	if _, part, ofInventory := inventory.SplitTableName(spec.Name); part == inventory.Carts {
		return r.planInventory(spec.Named(r.options.nameOf(spec.Name)))
	} else if ofInventory {
		return nil
	}
	inBackup := spec.Name
	spec = spec.Named(r.options.nameOf(inBackup))
	spec.Group, spec.Drops, spec.Incarnation = "", 0, 0
	if r.layout.Alone {
		spec.Spans = ""
	}
	if i := indexOf(r.layout.Tables, spec.Name); i >= 0 {
		r.keepPolicy(r.layout.Tables[i], spec)
		return nil
	}
	if spec.PerCell {
		if spec, err = r.planPart(spec, inBackup); err != nil {
			return err
		}
	}
	there := slices.DeleteFunc(slices.Clone(spec.Regions), func(region string) bool { return !slices.Contains(r.layout.Regions, region) })
	switch {
	case len(spec.Regions) > 0 && len(there) == 0:
		return adminapi.Errorf(adminapi.Refused, CodePolicy, "table %s must stay in %s, and the fleet has no cell there", spec.Name, strings.Join(spec.Regions, " or ")).
			Advise("To give it another policy, run `cellstone table create %s` first.", spec.Whole().Name)
	case r.layout.Alone && (spec.CheckForLoneCell("") != nil || spec.NoStandby):
		r.options.Notice(fmt.Sprintf("The cell stands alone, so table %s keeps only the replicas of its policy.", spec.Name))
		spec = adminapi.TableSpec{Replicas: spec.Replicas, Feed: spec.Feed}.Named(spec.Name)
	case len(there) < len(spec.Regions):
		r.options.Notice(fmt.Sprintf("Of the regions of table %s, the fleet has only %s.", spec.Name, strings.Join(there, " and ")))
		spec.Regions = there
	}
	if spec.Home != "" && !slices.Contains(r.layout.Regions, spec.Home) && !slices.Contains(r.layout.Cells, spec.Home) {
		r.options.Notice(fmt.Sprintf("The fleet has no region or cell called %s, so table %s may have its homes anywhere.", spec.Home, spec.Name))
		spec.Home = ""
	}
	r.Creates = append(r.Creates, spec)
	return nil
}

// keepPolicy returns the fleet's policy for a table, and mentions it if the backup has another.
func (r *Restore) keepPolicy(existing, inBackup adminapi.TableSpec) adminapi.TableSpec {
	inBackup.Spans, inBackup.Group, inBackup.Drops, inBackup.Incarnation = existing.Spans, existing.Group, existing.Drops, existing.Incarnation
	if !r.Resumes && fmt.Sprint(existing) != fmt.Sprint(inBackup) {
		r.options.Notice(fmt.Sprintf("Table %s exists, and keeps its own policy in place of the backup's.", existing.Name))
	}
	return existing
}

// ErrInterrupted is in the error of a Run that may have made some tables, or stored some keys.
var ErrInterrupted = errors.New("the restore did not finish")

// ErrEndUnconfirmed is in it too if only the last step failed. The fleet may have taken that step,
// and then refuses a repeat, as it refuses any restore into tables that have keys.
var ErrEndUnconfirmed = errors.New("every key is stored, but the fleet has not confirmed the end of the restore")

// change makes a call that changes something. It reports a failure as refused only if no attempt can have taken effect.
func change(ctx context.Context, f Fleet, method string, request any) (refused bool, err error) {
	inDoubt := false
	err = persist(ctx, f, method, func(ctx context.Context) error {
		err := f.Call(ctx, method, request, new(struct{}))
		failure, answered := errors.AsType[*adminapi.Error](err)
		inDoubt = inDoubt || !answered || failure.Kind == adminapi.Unknown
		return err
	})
	return !inDoubt && adminapi.IsFinal(err) && !hasCode(err, CodeUnavailable), err
}

// Run claims the fleet, makes the tables, and fills them. If it fails, it can be planned and run again.
func (r *Restore) Run(ctx context.Context) error {
	// From here on, the fleet knows that the keys in the backup's tables are this backup's.
	refused, err := change(ctx, r.fleet, MethodBeginRestore.Name, r.claim)
	if refused {
		return err
	}
	if err == nil {
		err = r.fill(ctx)
	}
	if err == nil {
		if _, err = call(ctx, r.fleet, MethodEndRestore, r.claim.ending()); err != nil {
			err = fmt.Errorf("%w: %w", ErrEndUnconfirmed, err)
		}
	}
	switch {
	case err == nil:
		r.awaitEndOfFills(ctx)
		return nil
	case !hasCode(err, CodeOvertaken):
		return fmt.Errorf("%w: %w", ErrInterrupted, err)
	case r.claim.Run == 0 && r.mayHaveClosed.Load():
		return ErrMayHaveClosed
	}
	return ErrEnded
}

func (r *Restore) fill(ctx context.Context) error {
	err := r.createTables(ctx)
	if err == nil {
		err = r.eachInventory(ctx, Inventories.Close)
	}
	if err == nil {
		err = r.loadAll(ctx)
	}
	if err == nil {
		err = r.eachInventory(ctx, Inventories.Repair)
	}
	if err == nil {
		r.mayHaveClosed.Store(false)
		return r.checkClaim(ctx)
	}
	// Whatever has failed, it calls for no repeat if the run has been overtaken.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if errors.Is(r.checkClaim(ctx), ErrEnded) {
		return ErrEnded
	}
	return err
}

func (r *Restore) createTables(ctx context.Context) error {
	for _, spec := range r.Creates {
		if spec.RestoreRun = r.claim.Run; spec.RestoreRun == 0 { // Nobody else will check it.
			if err := r.checkClaim(ctx); err != nil {
				return err
			}
		}
		method, request := creation(spec)
		if _, err := change(ctx, r.fleet, method, request); err != nil {
			return err
		}
	}
	return nil
}
