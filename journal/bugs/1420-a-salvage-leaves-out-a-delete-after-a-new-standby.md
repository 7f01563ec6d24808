# A salvage leaves out a lost delete after the standby has been replaced

- Bug: review-1420
- Status: fixed
- What happened: in the simulation, a restored home had lost a delete, and the salvage of its standby did not list it.
- Test: `TestStoryASalvageListsALostDeleteOfAKeyFromALeaderThatOnlyAnEarlierStandbySaw` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of the fix for [1223](1223-a-false-delete-after-the-clocks-went-back.md) found it. A home elected a leader and took a write while its standby was cut off, and its disks were copied then.
The link returned, the standby was replaced, the key was deleted, and the disks were put back. With the bound of that fix switched off, the story passes, so the fix causes this bug.

## The cause

No delete is listed for keys from the first leader that the standby has not seen. The home forgets a leader once its followers have copied that leader's first write, so a later standby never hears of it.
To that standby it looks like a leader from after the restore whose clock is behind. The same happens beyond the bounds of the two lists of leaders.

## The fix

Two histories look the same to such a standby. In one, the leader is from before the disks were copied, and the key was deleted. In the other, the leader is from after the restore, its clock was behind, and the key is new.
The salvage took the second to be true, and said nothing. It now lists those keys apart, as `maybe_deleted`, and says what decides between the two: whether the home's clocks went back.
So no lost delete is left out for a leader that is unknown, whatever the reason, and `writes` still has no delete that nobody made.

A straddle now keeps both bounds, the clock with which the home's leader began and the first write that the standby has not seen. The home lists its keys up to the first, and the second only divides the answer.

## Options that were not taken

These were weighed by reading, and not built.

| Option | Why not |
| --- | --- |
| The home keeps its last leaders, and gives them to each new follower | Any such list is bounded, so the bug would only need more elections. A receiver remembers 128 leaders for all its ranges, and the old leaders of a new span would push out those of the others. |
| A leader from before the standby joined counts as seen, unless the home's clock is behind | It lists a false delete if the clock was corrected before the two were compared, as it is when a machine resumes from a snapshot and then sets its time. |

## The tests

The story in the header lost its mark, and now requires that the two lists together have that delete and no other. `TestStoryASalvageListsALostDeleteOfAKeyFromALeaderThatTheHomeLeftOut` does the same beyond the bound of the home's list.
Both fail if the second list is left empty. `TestASalvageListsPossibleDeletesApart` shows that the command prints it. The stories of 1223 are unchanged.

## The cost

The salvage does not decide those keys, and the operator must. After a restore that set the clocks back, `maybe_deleted` can name keys that are new. A script that reads only `writes` gets what it got before.
A straddle, a salvage's page and the command's JSON have one more field each.

## Review

An independent review agreed, by reading, that the standby cannot decide these keys from what it stores, since it keeps no trace of a delete. Waiting does not help, so they stay undecided.
The command joins the new list across pages, and writes it out with the rest before `--forget` deletes anything.

The changed story accepts the delete in either list, where it used to need it in `writes`. That asked for a decision which the standby cannot make. It now also refuses any other delete, and it fails if the second list is left empty.
The stories of 1223 still need a delete that can be decided to be in `writes`. The random one of those now also requires `maybe_deleted` to be empty if no clock went back.

The review found two faults. With `--allow-uncertain`, `writes` could still have a false delete ([1590](1590-a-false-delete-before-a-standby-was-checked.md)).
And the runbook's summary did not count the new list, so an operator could reach `--forget` without looking at it. It now does, and the runbook says not to delete those keys unchecked.
