//go:build e2e

package reproduce

import "github.com/cellstone/cellstone/internal/lab/knownbug"

// verdict matches the last line of a script that has seen its bug.
const verdict = `BUG: .+`

// When a bug is fixed, remove its entries here, and the files in testdata that no other entry names.
var scripts = []script{
	// Crashes, hangs and outages.
	{command: "records-12-restart-while-the-standby-is-down.sh", bug: knownbug.Bug{ID: "records-12", Symptom: verdict, Soak: true}},
	{command: "records-6-power-cut-and-one-voter-stays-dead.sh", bug: knownbug.Bug{ID: "records-6", Symptom: verdict, Soak: true}},

	// Jobs.
	{command: "grants-2-a-failed-cells-brief-return-stops-all-submissions.sh", bug: knownbug.Bug{ID: "grants-2", Symptom: verdict, Soak: true}},
}
