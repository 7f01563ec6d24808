# A restored home beside a former standby writes to a span that has moved, and no salvage lists that

- Bug: review-2742
- Status: open
- What happened: A span's standby was cut off and replaced, and the span then moved. Its old home was restored to before all that, and got leases from the former standby. The writes that it acknowledged were deleted when it was reconnected, and no salvage listed them.
- Test: `TestStoryAHomeRestoredBesideAFormerStandbyKeepsOrListsItsWritesToASpanThatHasMoved` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[A check of the promises](2740-a-check-of-the-promises-in-the-last-session.md) played the schedule of review-2381 with real processes at fa08224a, and placed orders as well as jobs.
Two spans of a table had moved from the home before it was restored. The restored home acknowledged 180 puts to those spans, none of which waited for the standby.
All 180 were missing afterwards. The salvage of that cell listed nothing, and set neither `partial` nor `uncertain`.

In the same run the former standby, which had been failed over, got leases from the restored home, and acknowledged 165 puts to its own former spans. Those were all listed.
So each of the two cells answered for spans that had a new home, as in [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md), although those spans had standbys.

## The cause

This is from the logs and the code. No trial patch has confirmed it.

It is a relative of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md). That fix keeps a restored home's copy only if its record of the span has no follower (`Span.revealsRestore`).
This record has a standby. So the copy is taken for a standby that has gone back, and is replaced.

## Why it is open

It was found in the last session, by a review that wrote no fixes. No attempt has been made.
A home freezes a span before it hands it over. So a home whose record is not frozen, and which learns of a later epoch that no failover of it explains, has gone back too, and its copy could be kept in the same way.
