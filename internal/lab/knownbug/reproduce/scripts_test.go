//go:build e2e

package reproduce

import "github.com/cellstone/cellstone/internal/lab/knownbug"

// When a bug is fixed, remove its entries here, and the files in testdata that no other entry names.
var scripts = []script{
	{
		command: "directory-dies-during-a-move.sh",
		bug:     knownbug.Bug{ID: "suspects-10", Symptom: `[1-9]\d* of 20 keys cannot be read`, ByChance: true, Soak: true},
	},
	{
		command: "restart-on-a-large-store.py 8MiB",
		bug:     knownbug.Bug{ID: "load-5", Symptom: `callers saw \d{4,} errors through three restarts`, ByChance: true, Soak: true},
	},
}
