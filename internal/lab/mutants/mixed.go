package mutants

// A MixedBug is one that a70e083e had where two features meet. A search that mixes those features must find it.
type MixedBug struct {
	Bug
	Package, Search string
	Args            []string // For the search's test program.
	Symptom         string   // A pattern in its output.
}

// Mixed puts each such bug back.
var Mixed = []MixedBug{
	{
		Bug: Bug{
			Name:  "restored-shard-inherits",
			Story: "a cell that is added opens a restored shard which a failover had closed (ops-7)",
			edits: []edit{{
				file: "internal/multicell/directory/newshards.go",
				old:  "return slices.Contains(layout.Cells, s.Cell)", new: "return slices.Contains(layout.Cells, s.Cell) && false",
			}},
		},
		Package: "./internal/lab/sim", Search: "TestHastyGrowthSeeds", Args: []string{"-seeds=200", "-failures=1"},
		Symptom: `a shard has opened by itself`,
	},
	{
		Bug: Bug{
			Name:  "unfenced-closing",
			Story: "a run of a restore that has been overtaken closes a live inventory (ops-3)",
			edits: []edit{
				{file: "internal/multicell/backup/inventories.go", old: "held := r.checkClaim(ctx) == nil", new: "held := true"},
			},
		},
		Package: "./cmd/cellstone", Search: "TestSeedsOfRestoresThatArePausedKilledAndRepeated/--cells=1",
		Symptom: `inventory\d+: a run that was overtaken has changed`,
	},
	{
		Bug: Bug{
			Name:  "deletes-during-loads",
			Story: "a repeated restore brings back a key that a client has deleted (shown-6)",
			edits: []edit{{file: "internal/storage/eval/fill.go", old: "|| !mayRemoveKeys(cmd):", new: "|| true:"}},
		},
		Package: "./cmd/cellstone", Search: "TestSeedsOfRestoresThatArePausedKilledAndRepeated/--cells=1",
		Symptom: `table\d+: the restore has left`,
	},
	{
		Bug: Bug{
			Name:  "one-incarnation",
			Story: "a shared table has the feed of a dropped one with its name (api-1)",
			edits: []edit{{file: "internal/multicell/directory/sharedtables.go", old: "record.Incarnation = record.Drops", new: "record.Incarnation = 0"}},
		},
		Package: "./internal/lab/sim", Search: "TestTenantSeeds", Args: []string{"-seeds=200", "-failures=1"},
		Symptom: `the feed of tenant \d+ has the change|its salvage lists a write of`,
	},
	{
		Bug: Bug{
			Name:  "repeated-hold",
			Story: "a hold whose answer was lost is written again, or is called refused (api-7)",
			edits: []edit{{file: "internal/model/inventory/update.go", old: "case u.overwrites && u.unanswered != nil", new: "case false && u.unanswered != nil"}},
		},
		Package: "./internal/lab/inventorysim", Search: "TestSeeds",
		Symptom: `call has written cart`,
	},
	{
		Bug: Bug{
			Name:  "stopping-task-dealt",
			Story: "a service that is scaled during a move starts a task beside its last run (tasks-15)",
			edits: []edit{
				{file: "internal/jobs/scheduler/engine/share.go", old: "t.retryAt <= d.board.now && !t.Stopping", new: "t.retryAt <= d.board.now"},
				{file: "internal/jobs/scheduler/engine/share.go", old: "if t.Stopping {\n\t\tpanic(", new: "if false {\n\t\tpanic("},
				{file: "internal/jobs/scheduler/engine/handoff.go", old: "if t.Stopping { // An earlier", new: "if false { // An earlier"},
			},
		},
		Package: "./internal/jobs/scheduler", Search: "TestCommandsDuringMovesRunNoTaskTwice",
		Symptom: `starts on \w+ with epoch \d+, beside or after`,
	},
}

func bugsOf(mixed []MixedBug) (bugs []Bug) {
	for _, m := range mixed {
		bugs = append(bugs, m.Bug)
	}
	return bugs
}
