# A salvage trusted a cut-off from a history that the home had lost

- Bug: review-2621
- Status: fixed
- What happened: A home was restored, and its clocks went back with its disks. It acknowledged a put and a delete, and was failed over. Both writes were lost, and the salvage listed neither.
- Test: `TestStoryASalvageListsWhatARestoredHomeWroteWithItsClocksBehindTheCutoff` in `internal/lab/sim`
- Found by a random generator: no

We found it while testing the fix of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md). It does not matter whether the span had a standby when the disks were copied.

## The cause

A salvage lists the writes whose versions are beyond the new home's cut-off. That cut-off is the end of the history that the restore erased. With its clocks behind, the restored home gave out versions below it.

## The fix

A range stores how far it has answered each follower, before the answer leaves. It also stores the version of each leader's first write, until its followers have copied it ([1223](1223-a-false-delete-after-the-clocks-went-back.md)).
In one history, a write within the cut-off has been sent to the new home. So a first write that is within the cut-off, and was never sent, proves that the range has gone back.
The salvage then begins at the earliest such write, and sets `uncertain`. A restore always brings a new leader, so no write since the restore is earlier.

That left one case. The restored home streams its writes to a former standby that is not ahead of it, and so trims their entries and forgets their leader. The span is then failed over to a standby that the home has never heard of.
Such a home now lists from the start of its epoch. Its deletes have left no trace, so the salvage compares the copy with the new home, as in [2622](2622-a-restored-directory-confirmed-a-restored-home.md).

## The tests

`TestStoryASalvageListsWhatARestoredHomeSentOnlyToAFormerStandby` fails without the second part.
Both cases of the story in the header fail without the first, and so does the third case of `TestStoryASalvageListsJustTheDeletesOfAHomeRestoredToWhenItHadNoStandby`.
`TestASalvageDoubtsOnlyACutThatReachesBeyondWhatTheHeirWasSent` in `internal/storage/eval` shows that a write which was sent is not listed.

## The cost

The range cannot tell whether that leader is from before the restore or after it. So even if the clocks were right, the salvage of a restored home also lists the writes that were kept, from the first leader whose first write had not been sent when the disks were copied.
For a span that had never had a standby by then, that is all its rows. The list says `uncertain`, as it already did after a move.

A range remembers 8 first writes. If that list is full, any entry that was never sent counts as one.

A home that has never heard of the new home lists all the rows of its epoch, even if it has written nothing since the restore. That salvage needs the new home to answer, and has a `maybe_deleted` with all the keys that are new.

The internal request, its answer and the cursor have optional new fields.

## Review

An independent review ran healthy failovers against both parts, and neither began a salvage too early or set `uncertain`. See the review of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md#review).
