//go:build e2e

package reproduce

import "github.com/cellstone/cellstone/internal/lab/knownbug"

// verdict matches the last line of a script that has seen its bug.
const verdict = `BUG: .+`

// When a bug is fixed, remove its entries here, and the files in testdata and load that no other entry needs.
var scripts = []script{
	// Wrong answers.
	{command: "page-1-console-says-that-orders-stop-beside-a-returned-cell.py", bug: knownbug.Bug{ID: "page-1", Symptom: verdict, Soak: true}},
	{command: "page-2-console-calls-healthy-cells-out-of-reach.py", bug: knownbug.Bug{ID: "page-2", Symptom: verdict, Soak: true}},

	// Backups.

	// Security.

	// Crashes, hangs and outages.
	{command: "surge-3-a-change-of-leader-fails-a-crowd-for-seconds.py", load: "shoppers", bug: knownbug.Bug{ID: "surge-3", Symptom: verdict, Soak: true}},
	{command: "surge-4-short-stalls-start-a-storm-of-refusals-in-the-client.py", bug: knownbug.Bug{ID: "surge-4", Symptom: verdict, Soak: true, ByChance: true}},
	{command: "surge-5-one-scrape-of-every-node-starts-a-storm-of-handshakes.py", load: "shoppers", bug: knownbug.Bug{ID: "surge-5", Symptom: verdict, Soak: true}},
	{command: "shown-9-delete-log-fills-the-disks.py", bug: knownbug.Bug{ID: "shown-9", Symptom: verdict, Soak: true}},
	{command: "store-8-deletes-on-a-full-disk-close-the-cell-for-good.py", bug: knownbug.Bug{ID: "store-8", Symptom: verdict, Soak: true}},
	{command: "shown-20-full-disk-never-trims-its-feed.py", bug: knownbug.Bug{ID: "shown-20", Symptom: verdict, Soak: true}},
	{command: "shown-11-failed-conditions-fill-the-disks.py", bug: knownbug.Bug{ID: "shown-11", Symptom: verdict, Soak: true}},
	{command: "store-1-expiring-cold-keys-stall-every-write.py", realDisk: true, bug: knownbug.Bug{ID: "store-1", Symptom: verdict, Soak: true}},
	{command: "records-12-restart-while-the-standby-is-down.sh", bug: knownbug.Bug{ID: "records-12", Symptom: verdict, Soak: true}},
	{command: "records-6-power-cut-and-one-voter-stays-dead.sh", bug: knownbug.Bug{ID: "records-6", Symptom: verdict, Soak: true}},
	{command: "store-2-standing-word-waits-for-a-hung-disk.py", realDisk: true, bug: knownbug.Bug{ID: "store-2", Symptom: verdict, Soak: true}},
	{command: "store-3-standing-word-fails-with-a-rack-dark.py", realDisk: true, bug: knownbug.Bug{ID: "store-3", Symptom: verdict, Soak: true}},
	{command: "shown-14-busy-customers-key-cannot-be-read.py", bug: knownbug.Bug{ID: "shown-14", Symptom: verdict, Soak: true}},
	{command: "api-10-live-cells-orders-wait-for-a-dead-cell.py", bug: knownbug.Bug{ID: "api-10", Symptom: verdict, Soak: true}},
	{command: "store-5-each-leader-keeps-its-largest-write.py", realDisk: true, bug: knownbug.Bug{ID: "store-5", Symptom: verdict, Soak: true}},
	{command: "store-9-a-copy-from-slow-disks-starts-over.py", realDisk: true, bug: knownbug.Bug{ID: "store-9", Symptom: verdict, Soak: true}},
	{command: "store-4-snapshots-of-large-values-pass-their-rate.py", realDisk: true, bug: knownbug.Bug{ID: "store-4", Symptom: verdict, Soak: true}},
	{command: "store-6-one-large-tag-is-split-again-and-again.py", realDisk: true, bug: knownbug.Bug{ID: "store-6", Symptom: verdict, Soak: true}},
	{command: "store-7-two-large-tags-are-never-parted.py", realDisk: true, bug: knownbug.Bug{ID: "store-7", Symptom: verdict, Soak: true}},
	{command: "shown-15-cell-that-starts-ahead-spoils-ids-and-holds.py", bug: knownbug.Bug{ID: "shown-15", Symptom: verdict, Soak: true}},

	// Feeds and listings.
	{command: "api-6-grpc-consumer-never-gets-past-a-neighbor.py", bug: knownbug.Bug{ID: "api-6", Symptom: verdict, Soak: true}},
	{command: "api-2-running-consumer-gets-cursor-too-old.py", bug: knownbug.Bug{ID: "api-2", Symptom: verdict, Soak: true}},
	{command: "fleetrec-8-new-cell-and-failover-end-every-cursor.py", bug: knownbug.Bug{ID: "fleetrec-8", Symptom: verdict, Soak: true}},
	{command: "shown-13-dead-cell-holds-up-an-old-cursors-other-keys.py", bug: knownbug.Bug{ID: "shown-13", Symptom: verdict, Soak: true}},
	{command: "api-3-listing-stops-at-its-own-cursor.py", load: "holds", bug: knownbug.Bug{ID: "api-3", Symptom: verdict, Soak: true}},
	{command: "ops-11-drop-of-a-shared-table-waits-for-a-lost-standby.py", bug: knownbug.Bug{ID: "ops-11", Symptom: verdict, Soak: true}},
	{command: "shown-18-feed-halves-what-a-request-may-store.py", bug: knownbug.Bug{ID: "shown-18", Symptom: verdict, Soak: true}},

	// Jobs.
	{command: "tasks-10-schedule-stops-while-another-cell-is-down.py", bug: knownbug.Bug{ID: "tasks-10", Symptom: verdict, Soak: true}},
	{command: "shop-13-new-cell-takes-services-out-of-a-region.py", bug: knownbug.Bug{ID: "shop-13", Symptom: verdict, Soak: true}},
	{command: "grants-2-a-failed-cells-brief-return-stops-all-submissions.sh", bug: knownbug.Bug{ID: "grants-2", Symptom: verdict, Soak: true}},
}
