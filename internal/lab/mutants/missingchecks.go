package mutants

// A MissingCheck is a bug that removes one check, with the story of the simulation that must then fail. Random seeds seldom or never
// reach these checks.
type MissingCheck struct {
	Bug
	Test    string // The story, or one of its subtests.
	Symptom string // A regular expression for its failure.
}

const (
	orderFile  = "internal/multicell/failoverpolicy/order.go"
	leftAlone  = "TestStoryAStandingOrderLeavesACellAlone/"
	onOldDisks = "TestStoryAShardOnOldDisksStaysClosedThoughItsStandbyIsFailedOver/"
	wasFenced  = "the standing order fenced a cell"
	otherState = "the status is"
)

func without(name, test, symptom, file, old, replacement string) MissingCheck {
	return MissingCheck{Bug{Name: name, Story: "a check is missing", edits: []edit{{file, old, replacement}}}, test, symptom}
}

// MissingChecks are the checks of the standing order, of a failover's wait, of a backfill, and of the reopening of shards.
var MissingChecks = []MissingCheck{
	without("early-page", "TestStoryABackfillKeepsNoPageFromAHistoryThatItsHomeLoses", "that are not the same in the standby",
		"internal/multicell/backfill/session.go", "return p.source.copied >= p.last", "return true"),
	without("order-takes-pause-for-death", leftAlone+"pause", wasFenced,
		orderFile, "sinceLastWord-fleet.RenewEvery >= o.After", "sinceLastWord+fleet.RenewEvery >= o.After"),
	without("order-accepts-unknown-loss", leftAlone+"unknown_loss", "want the reason lag_unknown",
		orderFile, "Partial: partial}", "Partial: partial, AcceptUnknown: true}"),
	without("order-vouches", leftAlone+"one_witness", wasFenced,
		orderFile, "adminapi.FailoverRequest{Cell: cellName,", "adminapi.FailoverRequest{OthersStopped: true, Cell: cellName,"),
	without("order-never-expires", leftAlone+"expired", wasFenced, orderFile, "f.Now >= o.Expires", "false"),
	without("order-outlives-a-restore", leftAlone+"withdrawal_forgotten", wasFenced, orderFile, "f.Map.Era != o.Era", "o == nil"),
	without("order-flaps", leftAlone+"called_off", wasFenced, orderFile, "return fence.Cell == cellName", "return false"),
	without("order-crosses-regions", leftAlone+"second_region", wasFenced, orderFile, "fences[0].Region != home.Region", "false"),
	without("order-ignores-room", leftAlone+"no_room", wasFenced,
		"internal/multicell/failoverpolicy/headroom.go", "capacity.LacksDisk(&f)", "false"),
	without("order-ignores-standbys", "TestStoryAStandingOrderSparesACellThatRenewsWithItsStandbys", wasFenced,
		"internal/multicell/directory/policy.go", "d.now-heard[c.Name]", `d.now-heard[""]`),

	without("wait-ignores-standby", "TestStoryAFailoverWaitsForTheLastGrantOfEitherGrantor/standby", "lease|old home",
		"internal/multicell/directory/promotion.go", ", report.RenewedAgo", ""),
	without("wait-ignores-directory", "TestStoryAFailoverWaitsForTheLastGrantOfEitherGrantor/directory", "lease|old home",
		"internal/multicell/directory/promotion.go", ", d.now-d.lastRenewed(home)", ""),

	// The replay is one entry, which is larger than that story's backlog may be. The check of backlogs may see it first.
	without("partial-replay", "TestStoryAShardIsNotReopenedFromABacklogThatOverflowed", otherState+"|keeps a backlog",
		"internal/multicell/spanmanager/shardsalvage.go", "answer.Partial || ", ""),
	without("adopted-shard-opens", "TestStoryAnAdoptedShardStaysClosed", otherState,
		"internal/model/fleet/inventory.go", "return nil, LeftGap", "return nil, LeftWhole"),
	without("old-shard-opens", onOldDisks+"only_the_directory_knows_of_the_order", otherState,
		"internal/multicell/directory/shardwrites.go", "onDisk < reported", "onDisk < reported && false"),
	without("unreported-shard-opens", "TestStoryAShardOnDisksFromJustBeforeItsStopSellsNoUnitTwice", "sold the lost order's units again",
		"internal/multicell/directory/adopt.go", "true, s.LossEpoch, unreadLogs(s)", "true, s.LossEpoch, unreadLogs(s)\ns.NoteLossless(*standby)"),
	without("unread-log-ignored", "TestStoryAShardNeedsARepairOnceItsKeeperShowsThatItLostAnOrder", otherState,
		"internal/multicell/spanmanager/shardsalvage.go", "len(page.Writes) > 0", "len(page.Writes) < 0"),
	without("dropped-carts-forgotten", "TestStoryAShardReopensByItselfWithItsDroppedCarts", "gave <nil>",
		"internal/multicell/directory/closedshards.go", "case state == adminapi.ShardOpen,", `case state != "",`),
}

// AllMissingChecks returns one bug that has all the MissingChecks, since a build for each would take minutes.
func AllMissingChecks() Bug {
	all := Bug{Name: "missing-checks", Story: "every one of the MissingChecks is missing"}
	for _, g := range MissingChecks {
		all.edits = append(all.edits, g.edits...)
	}
	return all
}
