# A forgotten cell was given standbys

- Bug: shop-4
- Status: fixed
- Found by: an independent test that followed the documents
- Tests: the stories `retire` and `lost-spans` in `internal/multicell/directory`

## How it showed

The documents said to drain a cell, fail it over and forget it, and then switch it off. All three commands exited 0. Balancing then moved
standbys back into the cell. Once it was off, writes that waited for them failed, and after a restart the fleet served nothing.

## The cause

`cell forget` retired only a cell that was failed over and silent. For any other it did less, and said the same.
It also dropped only the standbys that the failover had written off, and not those that the cell had been given since.

## The fix

It refuses a cell that is out of service and still runs, or is silent and not failed over. The refusal gives the steps in their right order.
The directory first waits for one more report, so a cell that has only just stopped is not refused.
A retired cell loses all its standbys. The reply says whether the cell was retired, and lists the spans that are still in it.

## What we did not do

- **Refuse an active cell too.** The command is the only way to delete a retired copy that cannot be listed. It still does that, and says that the cell stays.
- **Retire a running cell once it falls silent.** Retirement rests on the operator's word that the cell has stopped. A partition would then stand in for that word.

## The cost

A script that forgets a running cell which is failed over now exits 3. The command can take 3 s longer.
