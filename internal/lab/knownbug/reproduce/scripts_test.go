//go:build e2e

package reproduce

import "github.com/cellstone/cellstone/internal/lab/knownbug"

// verdict matches the last line of a script that has seen its bug.
const verdict = `BUG: .+`

// When a bug is fixed, remove its entries here, and the files in testdata and load that no other entry needs.
var scripts = []script{
	{command: "a-failure-under-load.py cut --lossy", needs: "nft setpriv", load: "shoppers", bug: knownbug.Bug{ID: "lossy-9400", Symptom: verdict, Soak: true, ByChance: true}},
	// Wrong answers.

	// Backups.

	// Security.

	// Crashes, hangs and outages.
	{command: "records-12-restart-while-the-standby-is-down.sh", bug: knownbug.Bug{ID: "records-12", Symptom: verdict, Soak: true}},
	{command: "records-6-power-cut-and-one-voter-stays-dead.sh", bug: knownbug.Bug{ID: "records-6", Symptom: verdict, Soak: true}},
	{command: "api-10-live-cells-orders-wait-for-a-dead-cell.py", bug: knownbug.Bug{ID: "api-10", Symptom: verdict, Soak: true}},

	// Feeds and listings.
	{command: "fleetrec-8-new-cell-and-failover-end-every-cursor.py", bug: knownbug.Bug{ID: "fleetrec-8", Symptom: verdict, Soak: true}},
	{command: "shown-13-dead-cell-holds-up-an-old-cursors-other-keys.py", bug: knownbug.Bug{ID: "shown-13", Symptom: verdict, Soak: true}},
	{command: "api-3-listing-stops-at-its-own-cursor.py", load: "holds", bug: knownbug.Bug{ID: "api-3", Symptom: verdict, Soak: true}},
	{command: "ops-11-drop-of-a-shared-table-waits-for-a-lost-standby.py", bug: knownbug.Bug{ID: "ops-11", Symptom: verdict, Soak: true}},

	// Jobs.
	{command: "tasks-10-schedule-stops-while-another-cell-is-down.py", bug: knownbug.Bug{ID: "tasks-10", Symptom: verdict, Soak: true}},
	{command: "grants-2-a-failed-cells-brief-return-stops-all-submissions.sh", bug: knownbug.Bug{ID: "grants-2", Symptom: verdict, Soak: true}},
}
