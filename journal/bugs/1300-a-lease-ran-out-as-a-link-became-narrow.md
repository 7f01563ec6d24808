# A lease runs out as a busy link becomes narrow

- Bug: review-1300
- Status: fixed
- What happened: in the simulation, a home refused a write for lack of a lease, about 8 s after its link to its standby had become narrow.
- Test: `TestStoryAHomeKeepsItsLeaseWhileABusyLinkBecomesNarrow` in `internal/lab/sim`
- Found by a random generator: yes, `TestStoryAHomeServesBehindASaturatedLinkAndCanBeFailedOver`

## How it showed

A fix for [1223](1223-a-false-delete-after-the-clocks-went-back.md) changed the course of the story's first seed, which then failed. Without that fix, the story failed in the same way in 1 of 49 seeds, which is seed 59.
Only the standby can renew the home's leases in that story, and both directions of the link are saturated.

## The cause

It is a relative of [cells-2](1040-a-saturated-link.md). A stream's window counts each pull at the size that is expected of its answer. A range that is not
known to be behind expects next to nothing, so it may have eight pulls on their way. When the link became narrow, those pulls waited in
the queue behind the answers of the opposite stream. They reached the home a second or two late, and each then found a backlog and took an entry of 100 KB.
In three of eight seeds, the two queues together reached 3.6 to 5.1 s, about 2 s after the link had narrowed. A lease does not outlast a round trip of about 6 s.

## The fix

Such a pull now expires (`feed.expiry` in `stream/window.go`). It names the range's own time at which it should arrive, and 0.19 s more, so no two clocks
need agree. After that time the range sends no entries, only the size of the next one. The receiver then knows that the range is behind, and its next pulls
count in full against the window. Those never expire, so a stream always advances.

In 24 seeds, the queues together then stayed at or under 2.3 s. The story that found the bug passes in seeds 45 to 74.

## The tests

The story now also requires that the queues stay under half of a lease, in two seeds, because a lost lease alone shows in too few.
`TestAnExpiredPullOnlyTellsTheSizeOfTheNextEntry` in `internal/storage/eval` shows the home's part.

## The cost

A pull has one more field, of about 25 bytes. When a pull is delayed by over 0.19 s on a link with room, the entries that it would have fetched come one round trip later.

Pulls that arrive in time still fetch what was written in the 0.4 s after the link narrowed. In the simulation, which has no sockets, writes at
many times the rate of these stories could fill the queue with that alone. On a real connection, TCP's window and package `pacing` bound it too.

## Review

An independent review made every pull that can expire do so, which is the worst that a wrong clock or a long round trip can cause. A light stream still kept up, at round trips
of 1 to 5 s. With no expiry, the story fails with 6 s in the queues. It keeps its first seed, its load and its check of the lease, so it is stricter than before.
