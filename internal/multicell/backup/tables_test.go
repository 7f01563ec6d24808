package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A fleetFunc is a Fleet.
type fleetFunc func(ctx context.Context, method string, request, reply any) error

func (f fleetFunc) Call(ctx context.Context, method string, request, reply any) error {
	return f(ctx, method, request, reply)
}

func TestABackupLeavesOutAGroupThatHasNoTable(t *testing.T) {
	dir := Folder(t.TempDir())
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		o, f := quiet, &growingFleet{tables: []string{"t"}}
		o.Notice = func(string) { cancel() }
		_, err := Create(ctx, fleetFunc(func(ctx context.Context, method string, request, reply any) error {
			err := f.Call(ctx, method, request, reply)
			if layout, ok := reply.(*Layout); ok {
				layout.Parts = append(layout.Parts, Part{Table: "group", Bounds: keyspace.Whole(9)})
			}
			return err
		}), dir, o)
		must(t, err)
	})
}

func TestABackupStartsAgainIfADroppedTablesRangesFallSilent(t *testing.T) {
	dir := Folder(t.TempDir())
	bubble.Test(t, func(t *testing.T) {
		f, dropped := &growingFleet{tables: []string{"kept", "dropped"}}, false
		m, err := Create(t.Context(), fleetFunc(func(ctx context.Context, method string, request, reply any) error {
			if req, _ := request.(StepRequest); req.Step.Bounds.Table == 2 && (dropped || req.Step.Verb == eval.Read) {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.tables, dropped = f.tables[:1], true
				return errors.New("no node has that range")
			}
			return f.Call(ctx, method, request, reply)
		}), dir, quiet)
		if must(t, err); len(m.Tables) != 1 {
			t.Errorf("the backup has %v", m.Tables)
		}
	})
}

// sharedBackup has many tables in one group, in no order.
func sharedBackup(t *testing.T, tables int) (Folder, []adminapi.TableSpec) {
	dir, m := Folder(t.TempDir()), &Manifest{ID: "ours", Cut: 1, Files: []File{{Name: fileName(0), Table: "(shared-1", Last: math.MaxUint64}}}
	for i := range tables {
		name := fmt.Sprintf("%s%04d", strings.Repeat("t", 59), tables-i)
		m.Tables = append(m.Tables, adminapi.TableSpec{Name: name, Replicas: 3, Spans: adminapi.SpansShared, Group: m.Files[0].Table,
			Regions: []string{"europe-west", "europe-north", "america-east"}, Home: "europe-west", LagLimit: adminapi.MillisOf(time.Hour), Feed: adminapi.MillisOf(time.Hour)})
	}
	must(t, dir.claim(t.Context()))
	must(t, dir.writeRows(&m.Files[0], func(func([]byte, int) error) error { return nil }))
	must(t, m.save(t.Context(), dir))
	return dir, m.Tables
}

func TestThousandsOfTablesAreTriedInRequestsThatANodeTakes(t *testing.T) {
	dir, tables := sharedBackup(t, 3000)
	tried := 0
	_, err := Plan(t.Context(), fleetFunc(func(ctx context.Context, method string, request, reply any) error {
		if text, _ := json.Marshal(request); len(text) > adminapi.MaxRequestSize {
			return adminapi.Errorf(adminapi.Invalid, "bad_request", "request body too large")
		}
		req, _ := request.(adminapi.CheckTablesRequest)
		tried += len(req.Tables)
		return layoutOnly{Regions: tables[0].Regions}.Call(ctx, method, request, reply)
	}), dir, quiet)
	if err != nil || tried != len(tables) {
		t.Errorf("%d tables were tried, with the error %v", tried, err)
	}
}

func TestTheSearchForKeysNamesSharedTablesInOrder(t *testing.T) {
	dir, tables := sharedBackup(t, 3)
	layout := layoutOnly{Tables: tables, Parts: []Part{{Table: tables[0].Group, Bounds: keyspace.Whole(1)}}}
	var named []string
	_, err := Plan(t.Context(), fleetFunc(func(ctx context.Context, method string, request, reply any) error {
		if req, ok := request.(StepRequest); ok {
			named, reply.(*StepReply).Report = req.Step.SharedTables, eval.Report{Verdict: eval.Done, Last: math.MaxUint64}
			return nil
		}
		return layout.Call(ctx, method, request, reply)
	}), dir, quiet)
	if err != nil || len(named) != len(tables) || !slices.IsSorted(named) {
		t.Errorf("the step names %q, with the error %v", named, err)
	}
}

func TestACopyThatAFailoverMayHaveCutIntoIsRefusedOnceALaterBackupShowsThat(t *testing.T) {
	type state struct {
		lagging   bool
		lossEpoch uint64
	}
	for name, c := range map[string]struct {
		backups []state
		refused bool
	}{
		"the standby had it all": {[]state{{}, {lossEpoch: 2}}, false},
		"no failover":            {[]state{{true, 2}, {true, 2}}, false},
		"it caught up first":     {[]state{{lagging: true}, {}, {lossEpoch: 2}}, false},
		"a failover":             {[]state{{lagging: true}, {lossEpoch: 2}}, true},
		"a later failover":       {[]state{{lagging: true}, {lagging: true}, {lossEpoch: 2}}, true},
	} {
		dir := Folder(t.TempDir())
		bubble.Test(t, func(t *testing.T) {
			for i, s := range c.backups {
				f := fleetWithRows("shop", 1+i)
				must(t, addTo(t.Context(), dir, fleetFunc(func(ctx context.Context, method string, request, reply any) error {
					err := f.Call(ctx, method, request, reply)
					if layout, ok := reply.(*Layout); ok {
						layout.Parts[0].LossEpoch = s.lossEpoch
					} else if req, _ := request.(StepRequest); req.Step.Verb == eval.Confirm && s.lagging {
						reply.(*StepReply).Verdict = eval.Lagging
					}
					return err
				})))
			}
			last, err := Verify(t.Context(), dir, quiet)
			must(t, err)
			o := quiet
			o.At = last.FirstCut()
			if _, err := OpenMoment(t.Context(), dir, o); hasCode(err, CodeNotCovered) != c.refused || err != nil && !c.refused {
				t.Errorf("%s: the first backup's moment gave %v", name, err)
			}
			_, err = OpenMoment(t.Context(), dir, quiet)
			must(t, err)
		})
	}
}
