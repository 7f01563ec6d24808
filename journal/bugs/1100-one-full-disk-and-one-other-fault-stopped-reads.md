# One full disk and one other fault stopped a range's reads

- Bug: replication-7, records-K3
- Status: fixed
- What happened: A follower with an exhausted disk dropped an entry that the range could not commit without it, because the other follower was cut off or hung, and every read waited behind that entry.
- Test: `TestStoryAnExhaustedDiskStillCommitsWhenItsOtherPeerCannot` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

Two independent reviews filled one disk of three, and then cut the link between the leader and the other follower, or hung that follower's disk. No read was answered for as long as the two faults lasted. Status said that the cell was serving.

## The cause

The exhausted follower decided for itself whether the range needed it. It heard two peers that had space, and concluded that they could commit alone. It could not know that they did not reach each other, or that one of them stored nothing.

## The fix

The leader decides, and marks the entries that it needs the follower to store (`replica/space.go`). It knows which followers it reaches. It also times its commits. While any voter's disk is nearly full, a voter that lacks an entry which has been uncommitted for a second does not count until it has that entry. That covers a hung disk, and any other reason for which a follower stores nothing.

While the range needs the exhausted follower, the leader refuses writes as `disk_full`, so that the follower's reserve lasts. It reports that in its survey, and status shows `writes_refused`.

We considered letting the follower take any entry that it had been offered for a second. The leader would then have gone on taking writes, each of which would have held up reads for a second and used up the reserve.

## The tests

The story above and `TestStoryARangeAnswersWithOneExhaustedDiskAndOneCutLink` were marked as expected to fail. `TestStoryARangeThatNeedsAnExhaustedDiskRefusesWritesUntilItsOtherFollowerIsBack` checks the refusals.

The outside checker's scene with a full disk and a cut link or a hung disk passed afterwards, and so did the original script.

## The cost

Reads wait for a little over a second, once, when the other follower's disk hangs. A range with one exhausted disk refuses writes while its other follower takes more than a second to store an entry. A Raft append may now carry a one-byte context, and a survey has two more fields.

## Review

An independent review read the change and ran its stories, and found no fault. It tried no new pair of faults.
