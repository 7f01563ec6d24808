# A kept standby could not be promoted

**Bug:** cold-2, found by an independent test of cold starts.

**How it showed.** A home restarted while its standby was down, and was adopted. It was then lost, and the standby returned with a whole copy. The failover was refused with
`no_standby`. `cell forget` emptied the spans, and their jobs were gone.

**Cause.** An adoption turns the standby into a retired copy, and only a standby could be promoted. The jobs had a second way there: in a fleet of two, the directory
dropped their copy in a cell that stayed down after its failover ([5403](5403-a-standby-that-had-returned-still-counted-as-lost.md)).

| Option | Why it won or lost |
| --- | --- |
| Keep the standby through `--not-restored`. | The word may be false, and the epoch would then have two histories. It does nothing for a plain adoption. |
| Have `cell forget` restart the span in the kept copy. | The operator would have to give up the lost home's salvage to get the span back. |
| Promote the newest retired copy, of any kind. | One that nobody has forgotten can be months old, and lack writes that waited for a later standby. |
| **Flag the last standby until there is another, and let a failover promote it.** | Chosen. No write can wait for a standby meanwhile, so the copy has every one that did. |

**Fix.** The flag is `RetiredCopy.Fallback`. No stream measures the copy, so the failover needs `--accept-unknown-loss`, and the old home's salvage lists all its rows.
`cell forget` leaves such a span behind, as it does one with a standby. A restarted directory waits for the copy's cell as for a follower's, since it may have forgotten the promotion.

A home with no follower usually needs no lease, so a fence does not stop it. An adopted one in a fleet of two needs the directory's. Elsewhere the failover needs `--stopped`.
To make every such home need the directory would have closed it in each of the directory's outages.

**Tests.** The stories in `internal/lab/sim/fallback_test.go`.

**Cost.** One flag in the map. A cell that returns keeps its old copy of the jobs until the new one has caught up, and its salvage waits for that.

**Left.** An old home is no fallback. If its successor is lost before it has a standby, `cell forget` still empties the span and names it. A copy that release 8ccf7e51 set aside has no flag.
