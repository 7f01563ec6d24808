package adminserver

import (
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// noteWaits adds a problem to a cell's own status for each reason that its homes are closed. It comes from the cell, and
// not from the directory, which may be what they wait for.
func noteWaits(status *adminapi.Status, waits []fleet.Wait) {
	for _, w := range waits {
		status.Problems = append(status.Problems, adminapi.Problem{Code: w.Code, Message: w.Message})
		status.Settled = status.Settled && w.Code == fleet.CodeUnregistered // A new cell has no home yet.
	}
}

// completeAdvice adds a flag to the failover that a home which has gone back advises, if it would be refused without. The home
// cannot know that its standby or a keeper has started cold too, and cannot verify it while it is closed.
func (c *fleetView) completeAdvice(home string, problems []adminapi.Problem) []adminapi.Problem {
	unverified := func(s adminapi.StreamStatus) bool { return s.Home == home && s.Unverified }
	if !slices.ContainsFunc(c.Streams, unverified) && !slices.Contains(c.UnverifiedLogs, home) {
		return problems
	}
	command := "`cellstone cell failover " + home
	for i, p := range problems {
		if p.Code == fleet.CodeWentBack {
			problems[i].Message = strings.ReplaceAll(p.Message, command+"`", command+" --accept-unknown-loss`")
		}
	}
	return problems
}

func isWait(p adminapi.Problem) bool {
	return p.Code == fleet.CodeCold || p.Code == fleet.CodeWentBack || p.Code == fleet.CodeUnregistered
}

// waitingHomes returns the cells that answer, and have users' keys that they may not serve yet.
func (c *fleetView) waitingHomes() (names []string) {
	for _, s := range fleet.OfUsers(c.Map.Spans) {
		if answer := c.cells[s.Home.Cell]; !answer.silent && slices.ContainsFunc(answer.Problems, isWait) {
			names = append(names, s.Home.Cell)
		}
	}
	return names
}
