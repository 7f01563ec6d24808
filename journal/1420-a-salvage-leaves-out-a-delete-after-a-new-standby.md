# A salvage leaves out a lost delete after the standby has been replaced

- Bug: review-1420
- Status: open
- What happened: in the simulation, a restored home had lost a delete, and the salvage of its standby did not list it.
- Test: `TestStoryASalvageListsALostDeleteOfAKeyFromALeaderThatOnlyAnEarlierStandbySaw` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of the fix for [1223](1223-a-false-delete-after-the-clocks-went-back.md) found it. A home elected a leader and took a write while its standby was cut off, and its disks were copied then.
The link returned, the standby was replaced, the key was deleted, and the disks were put back. With the bound of that fix switched off, the story passes, so the fix causes this bug.

## The cause

No delete is listed for keys from the first leader that the standby has not seen. The home forgets a leader once its followers have copied that leader's first write, so a later standby never hears of it.
To that standby it looks like a leader from after the restore whose clock is behind. The same happens beyond the bounds of the two lists of leaders.

## Why it is still open

No fix has been tried. The fix for 1223 was kept, because a delete that nobody made can lead an operator to remove a live order, while this leaves a key as the restored home has it. Two ideas are left.

- The home keeps its last leaders in a row of their own, outside its entries, and gives them to each new follower.
- A leader from before the standby joined counts as seen, unless the home's clock is behind what the standby has copied. That brings the false delete back if the clock was corrected before the two were compared.

## The tests

The story is marked as expected to fail.

## The cost

There is none.
