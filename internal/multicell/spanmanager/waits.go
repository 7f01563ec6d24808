package spanmanager

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file says why a cell's homes are closed. Each node gets that with its node sync, and passes it on to clients and to status.

// waits returns one Wait for each reason.
func (e *Manager) waits(t *actor.Task) (waits []fleet.Wait) {
	if !e.Warm() {
		if own, _ := e.fleet.Cell(e.config.Name); own.CellID != e.config.CellID {
			return []fleet.Wait{waitToRegister(e.config.Name, e.warmth.directoryRefusal)}
		}
		directoryAnswers := e.warmth.directoryAnswered != 0 && t.Now()-e.warmth.directoryAnswered < fleet.LeaseTerm
		var standIns []string
		if len(e.possibleWitnesses()) >= minWitnesses {
			standIns = e.missingWitnesses()
		}
		// The directory counts this cell too until its next report, and nobody should be advised to give it up.
		awaited := slices.DeleteFunc(slices.Clone(e.warmth.directoryAwaits), func(name string) bool { return name == e.config.Name })
		if directoryAnswers && len(awaited) > 0 {
			return []fleet.Wait{waitBehindDirectory(e.fleet, e.config.Name, awaited)}
		}
		return []fleet.Wait{waitForDirectory(e.config.Name, standIns)}
	}
	lostWrites := slices.ContainsFunc(e.spans, func(s fleet.Span) bool {
		d := e.duties[s.ID]
		return d.isFor(s) && (d.closure.Incomplete || d.closure.BelowMark)
	})
	var held []keyspace.Bounds
	forOldDisks := -1
	for _, s := range e.spans {
		d := e.duties[s.ID]
		if !d.isFor(s) {
			continue
		}
		wait, closed := waitOfHome(e.fleet, s, d.closure, lostWrites)
		if i := slices.IndexFunc(s.Tails(), func(k fleet.Keeper) bool { return k.Table == d.report.AwaitsTail }); i >= 0 {
			wait, closed = waitForTail(s.Home.Cell, s.Tails()[i].Cell), true
		}
		if !closed && s.Uncounted != 0 && s.Home.Cell == e.config.Name {
			wait, closed = waitForRepair(s), true
		}
		if !closed {
			if d.report.Held {
				held = append(held, s.Bounds(s.Home))
			}
			continue
		}
		i := slices.IndexFunc(waits, func(w fleet.Wait) bool { return w.Message == wait.Message })
		if i < 0 {
			i, waits = len(waits), append(waits, wait)
		}
		waits[i].Homes = append(waits[i].Homes, s.Bounds(s.Home))
		if _, restored := e.disks.restored[s.ID]; restored && forOldDisks < 0 {
			forOldDisks = i
		}
	}
	if forOldDisks >= 0 {
		waits[forOldDisks].Homes = append(waits[forOldDisks].Homes, held...)
	}
	return waits
}

// waitForRepair is for a home that is fleet.Span.Uncounted.
func waitForRepair(s fleet.Span) fleet.Wait {
	name, _, _ := inventory.SplitTableName(s.Table)
	message := fmt.Sprintf("%s may have lost track of units of inventory %s, so some of its items or archived carts are closed; "+
		"run `cellstone inventory check %[2]s --repair` to count them again", s.Home.Cell, name)
	if s.UncountedBy != 0 {
		message += ", unless their old cell returns and shows that nothing was lost"
	}
	return fleet.Wait{Code: fleet.CodeUncounted, Message: message}
}

// waitToRegister is for a cell that no map of its own names.
func waitToRegister(cellName, refusal string) fleet.Wait {
	message := cellName + " has yet to join its fleet, and does so by itself once the directory is founded and answers"
	if refusal != "" {
		message = "the directory refuses " + cellName + ": " + refusal
	}
	return fleet.Wait{Code: fleet.CodeUnregistered, Message: message}
}

// waitForDirectory is for a cold cell that has no word from the directory. StandIns are the cells whose word it still
// needs in order to do without the directory.
func waitForDirectory(cellName string, standIns []string) fleet.Wait {
	whom := "the directory"
	if len(standIns) > 0 {
		whom += ", or else " + strings.Join(slices.Sorted(slices.Values(standIns)), " and ") + ","
	}
	return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
		"%s has restarted, and waits for %s to confirm that its disks are not old; start the directory's nodes with "+
			"`cellstone node run`, or a new directory at their addresses if their disks are lost", cellName, whom)}
}

// waitBehindDirectory is for a cold cell whose directory is cold too, and has yet to hear from some cells.
func waitBehindDirectory(m *fleet.Map, cellName string, awaited []string) fleet.Wait {
	var advice []string
	for _, name := range awaited {
		command := failoverCommand(name)
		// No cell can be failed over while another is unheard.
		if c, _ := m.Cell(name); c.Duty == fleet.Failed || len(awaited) > 1 {
			command = fleet.VouchCommand(name)
		}
		advice = append(advice, fmt.Sprintf("if %s is lost, run `%s`", name, command))
		if c, _ := m.Cell(name); c.Duty == fleet.Failed {
			advice[len(advice)-1] += ", or for good, `" + fleet.RetireCommand(c) + "`"
		}
	}
	return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
		"%s and the directory have restarted, and wait for %s to confirm that their disks are not old; %s",
		cellName, strings.Join(awaited, " and "), strings.Join(advice, "; "))}
}

// waitOfHome returns the Wait for what a home's ranges have answered, if they wait for another cell or an operator.
// LostWrites says that some home in the cell has gone back to before its failover, or is below a mark.
//
// No message advises a change of disks. They hold all the cell's spans, and some may have taken writes before the restore was noticed.
func waitOfHome(m *fleet.Map, s fleet.Span, closure eval.Closure, lostWrites bool) (_ fleet.Wait, closed bool) {
	if s.AwaitsWitness() {
		return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
			"%s has been adopted, and waits for the directory to store that in a second cell; bring another cell back, or if "+
				"a silent cell has really stopped, run `cellstone cell adopt %[1]s --others-stopped`", s.Home.Cell)}, true
	}
	if kept := s.KeptJobCopies(closure.Incomplete); len(kept) > 0 && (closure.Incomplete || closure.BelowMark) {
		return waitForJobs(m, s.Home.Cell, kept[0].Cell), true
	}
	if i := slices.IndexFunc(s.RetiredLogs, func(r fleet.RetiredLog) bool { return r.Epoch+1 == s.Epoch }); closure.Incomplete && i >= 0 {
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has been promoted, but it or its keeper in %s has gone back to older data, so it may lack writes that waited; %s",
			s.Home.Cell, s.RetiredLogs[i].Cell, adviseAdoption(s.Home.Cell))}, true
	}
	if closure.Incomplete {
		cause, lacks := "failover", "writes that the old home has"
		if s.Handover != 0 {
			cause, lacks = "move", "acknowledged writes"
		}
		if s.System() {
			lacks = "accepted jobs"
		}
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to before a %s made it the home, and may lack %s; %s", s.Home.Cell, cause, lacks, adviseAdoption(s.Home.Cell))}, true
	}
	if i := slices.IndexFunc(s.Keepers(), func(k fleet.Keeper) bool { return k.Table == closure.Follower }); i >= 0 {
		return waitForLog(m, s, s.Keepers()[i], closure.Behind || closure.BelowMark), true
	}
	followers := s.Followers()
	i := slices.IndexFunc(followers, func(f fleet.Follower) bool { return f.Table == closure.Follower })
	if i < 0 && closure.BelowMark {
		lacks := "lacks writes that it had acknowledged"
		if s.System() {
			lacks = "may lack accepted jobs"
		}
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to older data, and %s; %s", s.Home.Cell, lacks, adviseAdoption(s.Home.Cell))}, true
	}
	if i < 0 {
		return fleet.Wait{}, false
	}
	home, follower := s.Home.Cell, followers[i].Cell
	followerCell, _ := m.Cell(follower)
	failedOver := followerCell.Duty == fleet.Failed
	switch {
	case (closure.Behind || closure.BelowMark) && s.System() && failedOver:
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to older data, and lacks accepted jobs that only %s has; bring %[2]s back, "+
				"or run `cellstone cell adopt %[1]s` to give those jobs up", home, follower)}, true
	case closure.Behind && s.System():
		return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
			"%s has gone back to older data, and its jobs are moving to %s, which needs no command; if that copy is damaged too, "+
				"run `cellstone cell adopt %[1]s`, and if %[2]s is lost, first run %s", home, follower, commandsToDoWithout(m, follower))}, true
	case closure.Behind:
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to older data, and its standby in %s has writes that it lacks; run `cellstone cell failover %[1]s` "+
				"to go on from the standby's copy, or `cellstone cell adopt %[1]s` to go on from the older one", home, follower)}, true
	case lostWrites && failedOver:
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to older data, and may lack writes that its standby in %s has; %s", home, follower, adviseAdoption(home))}, true
	case closure.BelowMark:
		return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
			"%s has gone back to older data, and waits for its standby in %s, which may have what it lacks; if %[2]s is lost, run %s, "+
				"and then `cellstone cell adopt %[1]s` to go on from the older copy", home, follower, commandsToDoWithout(m, follower))}, true
	}
	return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
		"ranges of %s have restarted or are new, and wait for their standby in %s to confirm that they lack nothing; "+
			"if %[2]s is lost, run %s, or if it will return and these disks were not restored, `cellstone cell adopt %[1]s --not-restored`",
		home, follower, commandsToDoWithout(m, follower))}, true
}

// waitForJobs is for a home that has gone back, and whose jobs may be in a retired copy.
func waitForJobs(m *fleet.Map, home, holder string) fleet.Wait {
	c, _ := m.Cell(holder)
	without := "to give them up, first run `" + fleet.RetireCommand(c) + "`"
	if c.Retired {
		without = holder + " is retired, so until it has reported again, that gives them up"
	}
	return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
		"%s has gone back to older data, and may lack accepted jobs that %s still has; bring %[2]s back if it is down, "+
			"and then run `cellstone cell adopt %[1]s`, which takes the jobs from the later copy; %[3]s", home, holder, without)}
}

// waitForLog is for a home that a keeper's log keeps closed.
func waitForLog(m *fleet.Map, s fleet.Span, k fleet.Keeper, wentBack bool) fleet.Wait {
	home := s.Home.Cell
	switch c, _ := m.Cell(k.Cell); {
	case wentBack && s.Standby != nil && !k.IsLost():
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to older data, and its keeper in %s may have writes that it lacks; run `cellstone cell failover %[1]s` "+
				"to go on from the standby and the keeper, or `cellstone cell adopt %[1]s` to go on from the older copy", home, k.Cell)}
	case wentBack:
		return fleet.Wait{Code: fleet.CodeWentBack, Message: fmt.Sprintf(
			"%s has gone back to older data, and may lack writes that its keeper has; %s", home, adviseAdoption(home))}
	case k.IsLost() || c.Duty == fleet.Failed:
		return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
			"ranges of %s have restarted, and the keeper that could confirm that they lack nothing has been given up; "+
				"run `cellstone cell adopt %[1]s` to go on without it", home)}
	}
	return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
		"ranges of %s have restarted or are new, and wait for their keeper in %s to confirm that they lack nothing; "+
			"if %[2]s is lost, run %s, or if it will return and these disks were not restored, `cellstone cell adopt %[1]s --not-restored`",
		home, k.Cell, commandsToDoWithout(m, k.Cell))}
}

// waitForTail is for the new home of a failover that has yet to apply a keeper's log.
func waitForTail(home, keeper string) fleet.Wait {
	return fleet.Wait{Code: fleet.CodeCold, Message: fmt.Sprintf(
		"%s has been promoted, and waits for the last writes from its keeper in %s; if that is lost, "+
			"run `cellstone cell adopt %[1]s`, which may drop writes that waited", home, keeper)}
}

func adviseAdoption(home string) string {
	return "see the runbook's section on a cell that went back, or run `cellstone cell adopt " + home + "` to go on from the older copy"
}

// commandsToDoWithout names what opens the homes that wait for a lost standby. A restarted directory changes no span that
// has a copy in a cell which it has not heard since, until an operator vouches for that cell. The map does not show a vouch.
func commandsToDoWithout(m *fleet.Map, standby string) string {
	commands := "`" + failoverCommand(standby) + "`"
	if !m.Hears(standby) {
		commands += " and `" + fleet.VouchCommand(standby) + "`"
	}
	return commands
}

func failoverCommand(cellName string) string { return "cellstone cell failover " + cellName }
