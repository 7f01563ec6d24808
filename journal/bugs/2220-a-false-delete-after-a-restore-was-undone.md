# A salvage listed a delete that nobody made, after a restore was undone

- Bug: review-2220
- Status: fixed
- What happened: In the simulation, a home was restored, its standby followed it, and the restore was undone. The salvage listed a key as deleted that only the returning disks had ever had.
- Test: `TestStoryASalvageListsNoDeleteOfAKeyThatTheStandbySkippedDuringARestore` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

It was found by reading, during the last fix of [1901](1901-a-standby-missed-a-restore-that-was-undone.md), and the story then showed it. It needs no wrong clock and no lost answer.
The link fails, the home's disks are copied, and the home takes a write. It is restored, and the standby follows it past the time of that write. Then the former disks return.

## The cause

A key that the home has and the standby lacks was taken for a lost delete if the standby had seen the leader that wrote it ([1223](1223-a-false-delete-after-the-clocks-went-back.md)).
Here the standby had seen that leader, but not its last entries.

## The fix

Each first write now comes with the clock of the entry before it, and the receiver remembers that with the range's bounds. So it knows how far it had received the leaders that it shares with the home:
up to the first leader that the home lacks, or else up to its last entry. If the home has later entries of those leaders, their keys are listed only as `maybe_deleted`.
This replaces the coarser rule of 1901, which looked for an unknown first write of any range, and only before the home's last answer.

Both cases of the story fail without the fix, with a standby that can reach its home and with one that is replaced while it is silent.

## The cost

None of this was measured. A stream's head grows by about 50 bytes for each leader that it has seen, and not 17, up to about 6.5 KB. An answer to a pull grows by 17 bytes for each first write that it lists.
If the stream has forgotten a leader since the disks were copied, the deletes of keys that were then unacknowledged are listed as only possible.
