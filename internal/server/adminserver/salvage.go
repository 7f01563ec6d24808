package adminserver

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const salvageTimeout = 15 * time.Second // For one page.

func (d *Server) salvage(ctx context.Context, req adminapi.SalvageRequest) (page adminapi.SalvagePage, err error) {
	var cursor fleet.SalvageCursor
	if req.Cursor == nil {
		// Without the directory, this node may not have heard of a failover, and cannot say that a list is complete.
		noDirectory := d.refresh(ctx, actor.Timeout)
		if noDirectory == nil {
			noDirectory = d.awaitOutgoing(ctx, req.Cell)
		}
		m := d.knownMap()
		if noDirectory != nil && !(req.AllowUncertain && hasRetiredCopyIn(m, req.Cell)) {
			return page, noDirectory
		}
		page.Uncertain = noDirectory != nil
		page.RetiredCopies, err = d.retiredCopies(ctx, m, req.Cell)
		if err != nil {
			return page, err
		}
		if err = d.compareFollowers(ctx, m, req.Cell); err == nil {
			err = d.attestHomes(ctx, m, req.Cell)
		}
		if err != nil {
			if !req.AllowUncertain {
				return adminapi.SalvagePage{}, err
			}
			page.Uncertain = true
		}
		if len(page.RetiredCopies) == 0 {
			return page, nil
		}
	} else if err := json.Unmarshal(req.Cursor, &cursor); err != nil {
		return page, adminapi.Errorf(adminapi.Invalid, "bad_request", "cannot read the cursor: %v", err)
	}
	cursor.AllowUncertain = req.AllowUncertain
	found, err := call[fleet.SalvagePage](ctx, d, salvageTimeout, req.Cell, fleet.MethodSalvage, cursor)
	if err != nil {
		return page, unreadable(err)
	}
	page.Writes, page.MaybeDeleted = describeDropped(found.Writes), describeDropped(found.MaybeDeleted)
	page.Uncertain = page.Uncertain || mayBeOfDroppedTable(d.knownMap(), slices.Concat(found.Writes, found.MaybeDeleted))
	for _, j := range found.Jobs {
		page.Jobs = append(page.Jobs, adminapi.DroppedJob{
			Name: j.Spec.Name, Outcome: adminapi.JobState(j.Outcome), Submitted: time.UnixMicro(int64(j.Submitted)).UTC(), Epoch: uint64(j.Epoch), Spec: j.Spec,
		})
	}
	page.Uncertain = page.Uncertain || found.Uncertain
	if page.Partial = found.Partial; found.Next != nil {
		page.Next, err = json.Marshal(found.Next)
	}
	return page, err
}

func mayBeOfDroppedTable(m *fleet.Map, writes []fleet.DroppedWrite) bool {
	return slices.ContainsFunc(writes, func(w fleet.DroppedWrite) bool {
		name, _ := sharedtable.Unwrap(w.Table, w.Key)
		return sharedtable.IsGroup(w.Table) && m.SharesKeysWithDropped(name)
	})
}

func describeDropped(writes []fleet.DroppedWrite) (described []adminapi.DroppedWrite) {
	for _, w := range writes {
		w.Table, w.Key = sharedtable.Unwrap(w.Table, w.Key)
		dropped := adminapi.DroppedWrite{
			Table: w.Table, Key: w.Key, Value: w.Value, Deleted: w.Deleted, Version: int64(w.Version), Epoch: uint64(w.Epoch),
		}
		if w.Expires != 0 {
			dropped.Expires = time.UnixMicro(int64(w.Expires)).UTC()
		}
		described = append(described, dropped)
	}
	return described
}

// outgoingPatience is how long a salvage waits for a replaced standby to be freed, which usually takes a second at most.
const outgoingPatience = 3 * time.Second

// awaitOutgoing refreshes the map until a cell has no outgoing standby, or patience runs out. It fails only as refresh does.
func (d *Server) awaitOutgoing(ctx context.Context, cellName string) error {
	const pause = 100 * time.Millisecond
	outgoing := func(s fleet.Span) bool { return s.HasOutgoingIn(cellName) }
	for deadline := time.Now().Add(outgoingPatience); slices.ContainsFunc(d.knownMap().Spans, outgoing) && time.Now().Before(deadline); {
		time.Sleep(pause)
		if err := d.refresh(ctx, actor.Timeout); err != nil {
			return err
		}
	}
	return nil
}

// retiredCopies lists a cell's retired copies, once it knows of them all. A cell that
// has only just returned would otherwise list too little, and think it complete.
func (d *Server) retiredCopies(ctx context.Context, m *fleet.Map, cellName string) (retiredCopies []adminapi.RetiredCopy, err error) {
	if _, known := m.Cell(cellName); !known {
		return nil, adminapi.Errorf(adminapi.Invalid, "unknown_cell", "the fleet has no cell named %q", cellName)
	}
	var spans []fleet.Span
	for _, s := range m.Spans {
		if s.Home.Cell == cellName && s.Phase == fleet.Fenced {
			return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
				"a failover of %s is under way, so what it drops is not known yet", cellName)
		}
		for _, r := range s.RetiredCopies {
			if r.Cell == cellName && !s.Outgoing(r) {
				spans, retiredCopies = append(spans, s), append(retiredCopies, adminapi.NameRetiredCopy(s, r))
			}
		}
		for _, r := range s.RetiredLogs {
			if r.Cell == cellName {
				spans, retiredCopies = append(spans, s), append(retiredCopies, adminapi.NameRetiredLog(s, r))
			}
		}
	}
	if len(spans) > 0 {
		err = d.retire(ctx, cellName, m, spans)
	}
	if err != nil {
		return nil, err
	}
	return retiredCopies, nil
}

// compareFollowers fails if a cell's standbys may have writes that their homes have lost. Such a copy cannot be listed
// until the directory has replaced it, and nobody may have noticed the loss yet.
func (d *Server) compareFollowers(ctx context.Context, m *fleet.Map, cellName string) error {
	for _, s := range m.Spans {
		if s.HasOutgoingIn(cellName) {
			return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
				"%s has yet to say that the standby which replaced %s for table %s has caught up", s.Home.Cell, cellName, s.Table).
				Advise("Try again once status shows that the streams from %s flow. If it is gone for good, fail it over. "+
					"--allow-uncertain lists the rest now.", s.Home.Cell)
		}
	}
	followed := slices.DeleteFunc(slices.Clone(m.Spans), func(s fleet.Span) bool {
		return !slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Cell == cellName })
	})
	if len(followed) == 0 {
		return nil
	}
	_, err := call[struct{}](ctx, d, salvageTimeout, cellName, fleet.MethodCompare, followed)
	if err == nil {
		return nil
	}
	return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
		"the standbys in %s may have writes that cannot be listed yet: %s", cellName, reasonOf(err)).
		Advise("Try again once status shows that the streams into %s flow. If a home is gone for good, fail it over. "+
			"--allow-uncertain lists the rest now.", cellName)
}

func reasonOf(err error) string {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		return failure.Message
	}
	return err.Error()
}

// attestHomes fails unless the home of each span that has a retired copy or log in a cell shows that it has not gone back. A
// list leaves out what the home is recorded to have.
func (d *Server) attestHomes(ctx context.Context, m *fleet.Map, cellName string) error {
	homes := map[string][]fleet.Span{}
	for _, s := range m.Spans {
		if retiredIn(cellName)(s) {
			homes[s.Home.Cell] = append(homes[s.Home.Cell], s)
		}
	}
	var asking errgroup.Group
	for home, spans := range homes {
		asking.Go(func() error {
			if _, err := call[struct{}](ctx, d, fleet.ProbeTimeout+actor.Timeout, home, fleet.MethodAttest, spans); err != nil {
				return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
					"%s has yet to show that it still has table %s, and may lack more than a list would say: %s", home, spans[0].Table, reasonOf(err)).
					Advise("Try again once %s serves. If it is lost or has gone back, first fail it over or adopt it. --allow-uncertain lists what is known now.", home)
			}
			return nil
		})
	}
	return asking.Wait()
}

func hasRetiredCopyIn(m *fleet.Map, cellName string) bool {
	return slices.ContainsFunc(m.Spans, retiredIn(cellName))
}

func retiredIn(cellName string) func(fleet.Span) bool {
	return func(s fleet.Span) bool {
		return slices.ContainsFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Cell == cellName }) ||
			slices.ContainsFunc(s.RetiredLogs, func(r fleet.RetiredLog) bool { return r.Cell == cellName })
	}
}

// retire tells a cell the map, and fails unless it has enacted the spans' records.
func (d *Server) retire(ctx context.Context, cellName string, m *fleet.Map, spans []fleet.Span) error {
	report, err := call[fleet.Report](ctx, d, actor.Timeout, cellName, fleet.MethodTell, m)
	if err != nil {
		return unreadable(err)
	}
	for _, s := range spans {
		if !slices.ContainsFunc(report.Spans, func(r fleet.SpanReport) bool { return r.Span == s.ID && r.Enacted }) {
			return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s has yet to retire its copy of span %d of table %s", cellName, s.ID, s.Table)
		}
	}
	return nil
}

// unreadable makes a refusal of a read's failure, whatever became of the call.
func unreadable(err error) error {
	failure, ok := errors.AsType[*adminapi.Error](err)
	if ok && failure.Code == fleet.CodeCutoffUnknown {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s", failure.Message).
			Advise("Try again once that cell is up. If it is gone for good, --allow-uncertain lists all that it may have lacked.")
	}
	if ok && failure.Code == fleet.CodeUnchecked {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s", failure.Message).Advise("%s", failure.Advice)
	}
	if ok && failure.Kind != adminapi.Invalid {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s", failure.Message).Advise("Only the old home has the dropped writes. Try again when it is up.")
	}
	return err
}
