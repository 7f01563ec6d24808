//go:build e2e

package reproduce

import "github.com/cellstone/cellstone/internal/lab/knownbug"

// When a bug is fixed, remove its entries here, and the files in testdata that no other entry names.
var scripts = []script{
	{
		command: "old-dead-nodes-hold-repair.py",
		bug:     knownbug.Bug{ID: "aging-7", Symptom: `repair is held while`, ByChance: true, Soak: true},
	},
	{
		command: "stampede-drill-ignores-its-premise.sh",
		needs:   "taskset",
		bug:     knownbug.Bug{ID: "load-stampede", Symptom: `the drill passed, and measured`, ByChance: true, Soak: true},
	},
	{
		command: "large-write-on-a-slow-link-inside-a-cell.sh",
		needs:   "tc",
		bug:     knownbug.Bug{ID: "records-K16", Symptom: `writes failed, with \d\d+ elections`, ByChance: true, Soak: true},
	},
	{
		command: "all-disks-are-slow.sh",
		bug:     knownbug.Bug{ID: "suspects-4", Symptom: `[0-5] of 6 keys can be read|0 of 3 nodes are ready`, ByChance: true},
	},
	{
		command: "directory-dies-during-a-move.sh",
		bug:     knownbug.Bug{ID: "suspects-10", Symptom: `[1-9]\d* of 20 keys cannot be read`, ByChance: true, Soak: true},
	},
}
