package sim

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// These happen only with keepers.
const (
	keeperReplaced   Happening = "keeper replaced"
	oldKeeperDropped Happening = "old keeper dropped"
	tailApplied      Happening = "keeper's tail applied"
	logRetired       Happening = "keeper's log retired"
)

func describeLogs(s fleet.Span) string {
	if len(s.Keepers())+len(s.Logs()) == 0 {
		return ""
	}
	return fmt.Sprintf(" keeper %v old keeper %v retired logs %v whole %v", s.Keeper, s.OldKeeper, s.RetiredLogs, s.Whole)
}
