package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// anyLoss is a --max-loss that refuses no loss that is known.
const anyLoss = time.Hour

// An operator gives the fleet commands. It stands beside whichever agent it
// calls, so no cut between cells stops it.
type operator struct {
	*globe
	failing int // Failovers that have yet to be answered.

	reported map[string]adminapi.FailoverRecord // By ID: the first report of each failover.
}

// call calls a cell's span manager, or the directory.
func call[Reply any](s *site, method string, body any, timeout time.Duration, then func(Reply, error)) {
	to := actor.CellLeader(s.name)
	newRangeClient(s, nil).Exec(s.name, actor.CallCommand(to, method, body), timeout, func(result kv.Result) {
		var reply Reply
		err := actor.ParseReply(to, result, &reply)
		then(reply, err)
	})
}

// ask is call for a script, which waits.
func ask[Reply any](s *site, method string, body any) (reply Reply, err error) {
	answered := false
	call(s, method, body, actor.Timeout, func(r Reply, e error) { reply, err, answered = r, e, true })
	s.until(patience, func() bool { return answered })
	return reply, err
}

// command gives the directory a command, and does not wait.
func (o *operator) command(method string, body any) {
	o.tracef(nil, "the operator asks for %s %+v", method, body)
	call(o.directory, method, body, actor.Timeout, func(_ json.RawMessage, err error) { o.tracef(nil, "%s: %v", method, err) })
}

// insist repeats a command until the directory has taken it.
func (g *globe) insist(method string, body any) {
	g.await(method, func() error {
		_, err := ask[json.RawMessage](g.directory, method, body)
		return err
	})
}

// refusalCode returns the code of a command's error, or "".
func refusalCode(err error) string {
	if refusal, ok := errors.AsType[*adminapi.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// vouchFor ends a restarted directory's wait for those of some cells that it has heard of.
func (g *globe) vouchFor(cells ...*site) {
	for _, s := range cells {
		g.await("vouching for "+s.name, func() error {
			_, err := ask[struct{}](g.directory, directory.MethodVouch, adminapi.CellRequest{Cell: s.name})
			if refusalCode(err) == "unknown_cell" {
				return nil
			}
			return err
		})
	}
}

func (o *operator) failOver(req adminapi.FailoverRequest, then func(adminapi.Failover, error)) {
	o.tracef(nil, "the operator asks for a failover: %+v", req)
	if o.failing++; o.failing > 1 {
		o.note(failoversRaced, nil)
	}
	o.chronicle.Requested(req)
	promoted := o.promoted[req.Cell]
	call(o.directory, directory.MethodFailover, req, 30*time.Second, func(f adminapi.Failover, err error) {
		o.failing--
		if text, _ := json.Marshal(f); o.trace != nil {
			o.tracef(nil, "the failover of %s: %s %v", req.Cell, text, err)
		}
		refusal, _ := errors.AsType[*adminapi.Error](err)
		switch {
		case err == nil:
			o.chronicle.Stated(f)
			o.checkReport(f, promoted)
			o.checkCutoffs(f)
		case refusal.Code == adminapi.CodeTooMuchLoss:
			o.note(failoverRefused, nil)
		case refusal.Code == adminapi.CodeUnknownLoss:
			o.note(lossUnknown, nil)
		case refusal.Kind == adminapi.Unknown:
			o.note(failoverInterrupted, nil)
		}
		then(f, err)
	})
}

// failOverNow is failOver for a script, which waits.
func (o *operator) failOverNow(s *site, maxLoss time.Duration) (adminapi.Failover, error) {
	return o.awaitFailover(adminapi.FailoverRequest{Cell: s.name, MaxLoss: maxLoss})
}

func (o *operator) awaitFailover(req adminapi.FailoverRequest) (f adminapi.Failover, err error) {
	answered := false
	o.failOver(req, func(got adminapi.Failover, e error) { f, err, answered = got, e, true })
	o.until(patience, func() bool { return answered })
	return f, err
}

// salvagedFrom returns the request with which `cell salvage --forget` ends.
func (g *globe) salvagedFrom(s *site) adminapi.ForgetRequest {
	req := adminapi.ForgetRequest{Cell: s.name}
	for _, span := range g.chronicle.Map.Spans {
		for _, r := range span.RetiredCopies {
			if r.Cell == s.name {
				req.RetiredCopies = append(req.RetiredCopies, adminapi.NameRetiredCopy(span, r))
			}
		}
		req.RetiredCopies = append(req.RetiredCopies, retiredLogsIn(span, s)...)
	}
	return req
}

func retiredLogsIn(span fleet.Span, s *site) (names []adminapi.RetiredCopy) {
	for _, r := range span.RetiredLogs {
		if r.Cell == s.name {
			names = append(names, adminapi.NameRetiredLog(span, r))
		}
	}
	return names
}

// salvage has a cell list all that was dropped from it, and then forget that.
func (o *operator) salvage(s *site) {
	req := o.salvagedFrom(s)
	req.All = s.destroyed
	if len(req.RetiredCopies) == 0 {
		return
	}
	for cursor := new(fleet.SalvageCursor); cursor != nil && !s.destroyed; {
		o.await("the salvage of "+s.name, func() error {
			page, err := ask[fleet.SalvagePage](s, fleet.MethodSalvage, cursor)
			if err != nil {
				return fmt.Errorf("at %+v: %w", cursor, err)
			}
			if o.tally[writeSalvaged] += len(page.Writes); page.Partial {
				o.note(salvagePartial, nil)
			}
			o.chronicle.Salvaged(s.name, page)
			cursor = page.Next
			return nil
		})
	}
	o.insist(directory.MethodForget, req)
}
