# A salvage trusted an old record of the loss

**Bugs:** history-4, history-7 and history-9, found by an independent test of restores.

## How it showed

A home was restored and adopted. `cell salvage --forget` listed only some of the confirmed writes that were gone (9 of 20 in one run), and erased the last copy of the rest.
It took a second restore just before or just after the adoption, or a backlog that had overflowed.

## Cause

The adoption stored in the map which versions the home had lost, from the standby's last report. The salvage listed just those. But that report could describe other disks, or only some ranges.

## Options

| Option | Why it won or lost |
| --- | --- |
| Make the adoption wait for a fresher report | It leaves history-7, where the disks change after the adoption. |
| List every row whose version the home does not have now | Safe, but under load it lists every key that has been sold from since the adoption. |
| List a row if the home lacks its key, or has an older version | It misses a lost write to a key that has been written again, such as a count of stock. |
| **Each range records what it had when it began its epoch, and the salvage asks it** | Chosen. The record is on the disks that it describes, so no restore can make it false. |

A row of a retired standby is now left out only if the map and the home's range agree that it was kept (`eval/gaps.go`, `spanmanager/compare.go`). A range with no record, because the span has moved since or 8ccf7e51 adopted it, can show only the versions that it has now.
With `--allow-uncertain` and no home, every row is listed.

## What is not done

The flags of a retired copy are still there. We tried to drop `Streamed`, and to compare every copy that was set aside. `TestStoryASalvageListsJustTheTombstonesThatARestoredHomeHadStored` then listed a new key as maybe deleted, so it stayed.
A plain failover's list still rests on the stored cut-off, so that it can be read while the new home is down. If that home goes back, the directory withdraws the cut-off at the home's next report, and the salvage does not check for itself.
No salvage lists jobs, and `node salvage` has its own comparison.

## Test and cost

`TestStoryASalvageListsWhatTheServingDisksLackWhicheverWereAdopted`.

A range's state, and so each of its log entries, grows by about 20 bytes after a failover or an adoption, and by 40 at most. A salvage of a standby sends each key to the home once.
