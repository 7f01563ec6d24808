//go:build e2e

package reproduce

import "github.com/cellstone/cellstone/internal/lab/knownbug"

// When a bug is fixed, remove its entries here, and the files in testdata that no other entry names.
var scripts = []script{
	{
		command: "stampede-drill-ignores-its-premise.sh",
		needs:   "taskset",
		bug:     knownbug.Bug{ID: "load-stampede", Symptom: `the drill passed, and measured`, ByChance: true, Soak: true},
	},
}
