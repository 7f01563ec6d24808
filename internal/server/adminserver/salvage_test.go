package adminserver

import (
	"context"
	"errors"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestASalvageIsEmptyOnlyIfNothingWasDropped(t *testing.T) {
	for name, c := range map[string]struct {
		phase              fleet.Phase
		directoryUp, empty bool
	}{
		"there was no failover":                     {fleet.Serving, true, true},
		"a failover is under way":                   {fleet.Fenced, true, false},
		"the node may not have heard of a failover": {fleet.Serving, false, false},
	} {
		m := &fleet.Map{
			Cells: []fleet.Cell{{Name: "east-1"}},
			Spans: []fleet.Span{{Home: fleet.Copy{Cell: "east-1"}, Phase: c.phase}},
		}
		methods := actor.Methods{
			directory.MethodMap: actor.Typed(func(*actor.Task, struct{}) (*fleet.Map, error) { return m, nil }),
		}
		server := New(Config{
			Map: func() *fleet.Map { return m },
			Do: func(_ context.Context, _ string, cmd kv.Command) kv.Result {
				if !c.directoryUp {
					return kv.Result{Code: kv.NoQuorum}
				}
				return methods.Serve(nil, &cmd)
			},
		})
		_, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "east-1"})
		if (err == nil) != c.empty {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestTheRefusalForAnUncheckedStandbyKeepsItsAdvice(t *testing.T) {
	err := unreadable(adminapi.Errorf(adminapi.Refused, fleet.CodeUnchecked, "east-1 has yet to say").Advise("Forget east-1."))
	if refusal, ok := errors.AsType[*adminapi.Error](err); !ok || refusal.Code != adminapi.CodeNotReady || refusal.Advice != "Forget east-1." {
		t.Errorf("the refusal is %#v", err)
	}
}

// The node knows of one failover, and may not have heard of a second.
func TestASalvageWithoutTheDirectoryIsRefusedOrCalledUncertain(t *testing.T) {
	retired := fleet.RetiredCopy{Copy: fleet.Copy{Cell: "east-1"}, CutKnown: true}
	m := &fleet.Map{
		Cells: []fleet.Cell{{Name: "east-1"}, {Name: "west-1"}},
		Spans: []fleet.Span{{Home: fleet.Copy{Cell: "west-1"}, Phase: fleet.Serving, RetiredCopies: []fleet.RetiredCopy{retired}}},
	}
	oldHome := actor.Methods{
		fleet.MethodTell: actor.Typed(func(*actor.Task, *fleet.Map) (fleet.Report, error) {
			return fleet.Report{Spans: []fleet.SpanReport{{Enacted: true}}}, nil
		}),
		fleet.MethodSalvage: actor.Typed(func(*actor.Task, fleet.SalvageCursor) (fleet.SalvagePage, error) {
			return fleet.SalvagePage{Writes: make([]fleet.DroppedWrite, 1), MaybeDeleted: make([]fleet.DroppedWrite, 2)}, nil
		}),
	}
	server := New(Config{
		Map: func() *fleet.Map { return m },
		Do: func(_ context.Context, cellName string, cmd kv.Command) kv.Result {
			if cellName != "east-1" {
				return kv.Result{Code: kv.NoQuorum}
			}
			return oldHome.Serve(nil, &cmd)
		},
	})
	if page, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "east-1"}); err == nil {
		t.Errorf("it gave %+v as the whole list", page)
	}
	page, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "east-1", AllowUncertain: true})
	if err != nil || !page.Uncertain || len(page.Writes) != 1 || len(page.MaybeDeleted) != 2 {
		t.Errorf("when it may be uncertain, it gave %+v, %v", page, err)
	}
}

// The home has gone back to old disks and the standby has noticed, but the directory has yet to make a retired copy of its copy.
func TestASalvageOfAStandbyIsNotEmptyWhileItIsComparedWithARestoredHome(t *testing.T) {
	standby := fleet.Follower{Copy: fleet.Copy{Cell: "west-1"}}
	m := &fleet.Map{
		Cells: []fleet.Cell{{Name: "east-1"}, {Name: "west-1"}},
		Spans: []fleet.Span{{Home: fleet.Copy{Cell: "east-1"}, Phase: fleet.Serving, Standby: &standby}},
	}
	reports := map[string]fleet.Report{
		"east-1": {Spans: []fleet.SpanReport{{Enacted: true, Behind: true}}},
		"west-1": {
			Spans:   []fleet.SpanReport{{Enacted: true}},
			Streams: []fleet.StreamReport{{Home: "east-1", Broken: true, WentBack: true, Comparing: true, Members: make([]fleet.MemberReport, 1)}},
		},
	}
	overview := directory.Overview{
		Map:     m,
		Streams: []adminapi.StreamStatus{{Home: "east-1", Standby: "west-1", State: adminapi.StreamBroken, WentBack: true}},
	}
	server := New(Config{
		Map: func() *fleet.Map { return m },
		Do: func(_ context.Context, cellName string, cmd kv.Command) kv.Result {
			return actor.Methods{
				directory.MethodMap:      actor.Typed(func(*actor.Task, struct{}) (*fleet.Map, error) { return m, nil }),
				directory.MethodOverview: actor.Typed(func(*actor.Task, struct{}) (directory.Overview, error) { return overview, nil }),
				fleet.MethodPoll:         actor.Typed(func(*actor.Task, struct{}) (fleet.Report, error) { return reports[cellName], nil }),
			}.Serve(nil, &cmd)
		},
	})
	page, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "west-1"})
	if err == nil && !page.Uncertain && len(page.Writes) == 0 {
		t.Error("it gave an empty list as the whole list")
	}
}

func TestASalvageIsCompleteOnlyIfTheCellsStandbysMatchTheirHomes(t *testing.T) {
	here, elsewhere := fleet.Follower{Copy: fleet.Copy{Cell: "west-1"}}, fleet.Copy{Cell: "east-1"}
	retired := []fleet.RetiredCopy{{Copy: here.Copy, CutKnown: true}}
	for name, c := range map[string]struct {
		span              fleet.Span
		matches, complete bool
	}{
		"a standby matches":             {fleet.Span{Home: elsewhere, Standby: &here}, true, true},
		"a standby does not":            {fleet.Span{Home: elsewhere, Standby: &here}, false, false},
		"an incoming copy does not":     {fleet.Span{Home: elsewhere, Incoming: &here}, false, false},
		"there are dropped writes too":  {fleet.Span{Home: elsewhere, Standby: &here, RetiredCopies: retired}, false, false},
		"the standby has been promoted": {fleet.Span{Home: here.Copy, RetiredCopies: []fleet.RetiredCopy{{Copy: elsewhere}}}, false, true},
		"a standby is outgoing":         {fleet.Span{Home: elsewhere, RetiredCopies: []fleet.RetiredCopy{{Copy: here.Copy, Provisional: true}}}, true, false},
		"a standby of jobs does not":    {fleet.Span{Table: fleet.JobsTable, Home: elsewhere, Standby: &here}, false, false},
	} {
		m := &fleet.Map{Cells: []fleet.Cell{{Name: "east-1"}, {Name: "west-1"}}, Spans: []fleet.Span{c.span}}
		methods := actor.Methods{
			directory.MethodMap: actor.Typed(func(*actor.Task, struct{}) (*fleet.Map, error) { return m, nil }),
			fleet.MethodTell: actor.Typed(func(*actor.Task, *fleet.Map) (fleet.Report, error) {
				return fleet.Report{Spans: []fleet.SpanReport{{Enacted: true}}}, nil
			}),
			fleet.MethodSalvage: actor.Typed(func(*actor.Task, fleet.SalvageCursor) (fleet.SalvagePage, error) {
				return fleet.SalvagePage{}, nil
			}),
			fleet.MethodCompare: actor.Typed(func(*actor.Task, []fleet.Span) (none struct{}, err error) {
				if !c.matches {
					err = adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "east-1 has gone back")
				}
				return none, err
			}),
		}
		server := New(Config{
			Map: func() *fleet.Map { return m },
			Do:  func(_ context.Context, _ string, cmd kv.Command) kv.Result { return methods.Serve(nil, &cmd) },
		})
		if _, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "west-1"}); (err == nil) != c.complete {
			t.Errorf("%s: the error is %v", name, err)
		}
		page, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "west-1", AllowUncertain: true})
		if err != nil || page.Uncertain == c.complete {
			t.Errorf("%s: when it may be uncertain, it gave %+v, %v", name, page, err)
		}
	}
}

// The new home may be on disks from before the cut-off that the old one goes by.
func TestASalvageIsSureOnlyIfTheNewHomeShowsThatItHasNotGoneBack(t *testing.T) {
	retired := fleet.RetiredCopy{Copy: fleet.Copy{Cell: "east-1"}, CutKnown: true}
	m := &fleet.Map{
		Cells: []fleet.Cell{{Name: "east-1"}, {Name: "west-1"}},
		Spans: []fleet.Span{{Home: fleet.Copy{Cell: "west-1"}, Phase: fleet.Serving, RetiredCopies: []fleet.RetiredCopy{retired}}},
	}
	for _, home := range []string{"open", "closed", "silent"} {
		methods := actor.Methods{
			directory.MethodMap: actor.Typed(func(*actor.Task, struct{}) (*fleet.Map, error) { return m, nil }),
			fleet.MethodTell: actor.Typed(func(*actor.Task, *fleet.Map) (fleet.Report, error) {
				return fleet.Report{Spans: []fleet.SpanReport{{Enacted: true}}}, nil
			}),
			fleet.MethodSalvage: actor.Typed(func(*actor.Task, fleet.SalvageCursor) (fleet.SalvagePage, error) {
				return fleet.SalvagePage{Writes: make([]fleet.DroppedWrite, 1)}, nil
			}),
			fleet.MethodAttest: actor.Typed(func(*actor.Task, []fleet.Span) (none struct{}, err error) {
				if home == "closed" {
					err = adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "a range is closed")
				}
				return none, err
			}),
		}
		server := New(Config{
			Map: func() *fleet.Map { return m },
			Do: func(_ context.Context, cellName string, cmd kv.Command) kv.Result {
				if cellName == "west-1" && home == "silent" {
					return kv.Result{Code: kv.NoQuorum}
				}
				return methods.Serve(nil, &cmd)
			},
		})
		if _, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "east-1"}); (err == nil) != (home == "open") {
			t.Errorf("beside a home that is %s, the error is %v", home, err)
		}
		page, err := server.salvage(t.Context(), adminapi.SalvageRequest{Cell: "east-1", AllowUncertain: true})
		if err != nil || len(page.Writes) != 1 || page.Uncertain == (home == "open") {
			t.Errorf("beside a home that is %s, a list that may be uncertain is %+v, %v", home, page, err)
		}
	}
}

func TestASalvageDoubtsATableThatStoresItsKeysAsADroppedOneDid(t *testing.T) {
	for record, doubted := range map[fleet.SharedTable]bool{
		{Name: "tenant"}:                           false,
		{Name: "tenant", Drops: 1}:                 true, // Its name was used again before protocol 15.
		{Name: "tenant", Drops: 1, Incarnation: 1}: false,
	} {
		key := sharedtable.AppendKey(nil, sharedtable.StoredName(record.Name, record.Incarnation), []byte("order"))
		m := &fleet.Map{SharedTables: []fleet.SharedTable{record}}
		if got := mayBeOfDroppedTable(m, []fleet.DroppedWrite{{Table: sharedtable.GroupName(1), Key: key}}); got != doubted {
			t.Errorf("for %+v, got %v", record, got)
		}
	}
}
