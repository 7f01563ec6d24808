package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These steps of a hasty operator have several parts, which chance would seldom put together.

// anyStandbyOf returns the cell that stands by for one of a cell's spans, or nil.
func (o *hastyOperator) anyStandbyOf(home *site) *site {
	spans := slices.DeleteFunc(fleet.OfUsers(slices.Clone(o.chronicle.Map.Spans)), func(s fleet.Span) bool {
		return s.Home.Cell != home.name || s.Standby == nil
	})
	if len(spans) == 0 {
		return nil
	}
	return o.site(pick(o.dice, spans...).Standby.Cell)
}

// loseCutHome fails a cell over after it has written alone for a while.
func (o *hastyOperator) loseCutHome(s *site) {
	o.step("cut %s from the other cells", s.name)
	o.routes.cut(o.routes.bothWays(s, o.cellsBesides(s)...))
	o.wait(o.between(time.Second, 20*time.Second))
	if o.chance(0.7) {
		o.surge(s)
	}
	o.cutPower(s)
	o.failOver(s)
}

// surge writes enough to overflow a short backlog in most of a cell's ranges, unless their standbys keep up.
func (o *hastyOperator) surge(s *site) {
	o.step("surge in %s", s.name)
	for _, span := range o.spansOfKeys() {
		for i := 0; i < 100 && span.Home.Cell == s.name; i++ {
			cmd := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: fmt.Append(nil, "filler", i), Value: make([]byte, shortBacklog/2)}}}
			if p := cmd.Position(); span.First <= p && p <= span.Last {
				o.send(span.Home, cmd, func(kv.Result) {})
				o.wait(20 * ms)
			}
		}
	}
	o.wait(time.Second)
}

// restartAlone restarts a home while a standby of it is down, and says truly that it was not restored.
func (o *hastyOperator) restartAlone(s *site) {
	standby := o.anyStandbyOf(s)
	if standby == nil || o.wentBack[s] || !s.sound() {
		return
	}
	o.cutPower(standby)
	o.cutPower(s)
	s.calm()
	o.wait(o.between(2*time.Second, 10*time.Second))
	o.adoptAs(adminapi.AdoptRequest{Cell: s.name, NotRestored: true})
}

// giveUp forgets a cell, which returns with the next mend. That accepts the loss of all that it alone has.
func (o *hastyOperator) giveUp(s *site) {
	o.cutPower(s)
	o.wait(o.between(0, 10*time.Second))
	if len(s.those((*machine).up)) > 0 {
		return
	}
	o.failOverAs(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true, AcceptUnknown: true})
	held, owed := o.held[s], slices.DeleteFunc(slices.Clone(o.all), func(r *receipt) bool { return r.excused })
	o.excuseAllBut(s, nil)
	o.noteGivenUp()
	before := o.chronicle.Map
	_, err := ask[adminapi.Forgotten](o.directory, directory.MethodForget, adminapi.ForgetRequest{Cell: s.name, All: true})
	for _, span := range before.Spans {
		for _, r := range span.RetiredCopies {
			if err == nil && r.Cell == s.name && r.Failover != 0 {
				o.forgotten[r.Copy] = true
			}
		}
	}
	o.step("forget %s: %v", s.name, err)
	o.held[s], o.gaveUp, o.lastGivenUp = held, true, o.now
	if refusal, failed := errors.AsType[*adminapi.Error](err); !failed {
		o.note(cellGivenUp, nil)
	} else if refusal.Kind == adminapi.Refused {
		for _, r := range owed {
			r.excused = false
		}
	}
}

func (o *hastyOperator) stopDirectory(*site) {
	if o.directory.sound() {
		o.step("cut the power of the directory")
		o.directory.each((*machine).cutPower)
	}
}

// drainCutStandby leaves a home with a standby that it cannot reach, and a next one that it can.
func (o *hastyOperator) drainCutStandby(s *site) {
	standby := o.anyStandbyOf(s)
	if standby == nil {
		return
	}
	o.step("cut %s from %s", s.name, standby.name)
	o.routes.cut(o.routes.bothWays(s, standby))
	o.wait(o.between(0, 2*time.Second))
	o.drain(standby)
	o.until(10*time.Second, func() bool {
		return slices.ContainsFunc(o.chronicle.Map.Spans, func(span fleet.Span) bool { return span.Home.Cell == s.name && span.Incoming != nil })
	})
}

// restoreUnseen has a cell lose writes that no mark shows, because the directory was down for them.
func (o *hastyOperator) restoreUnseen(s *site) {
	if o.chance(0.5) {
		o.drainCutStandby(s)
	}
	if !s.sound() {
		return
	}
	o.wait(o.between(0, 500*ms))
	o.snapshot(s)
	o.stopDirectory(nil)
	o.wait(o.between(0, 2*time.Second))
	o.rush()
	o.wait(o.between(time.Second, 4*time.Second))
	o.restoreTo(s, o.snapshots[s][len(o.snapshots[s])-1])
	o.directory.calm()
	if o.chance(0.5) {
		o.wait(o.between(0, 8*time.Second))
		o.mend(nil)
		o.wait(15 * time.Second)
	}
}
