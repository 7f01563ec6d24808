# `--forget` asks the home, and `whole` can be withdrawn

- Tests: `TestStoryAnOldHomeIsNotFreedUntilTheNewOneHasShownThatItIsOpen`, `TestANewHomeWaitsForItsTailUntilItIsAdopted`, and the stories of swept jobs in `jobsalvage_test.go`

[6720](6720-keepers-by-default.md) and [6711](6711-two-corners-of-a-restore.md) left one loss and three wrong answers.

## The last copy of a write was freed

A salvage leaves out what the new home is taken to have. `--forget` was refused only if the directory knew that this home had gone back. A story restored the home, and freed the old one before any report showed that.

| Option | Result |
| --- | --- |
| Go by the home's last report | A report counts for 3 s, and the disks can be put back within those. |
| Poll the home | Its span manager repeats what the ranges last said, and one range can go back under it. |
| Compare every row with the home | It reads the whole copy for each salvage, and the home can still go back before the request. |
| **The home checks every range anew for the request** | Chosen. It must have the directory's marks, and no range may be cold or closed. |

The rule holds for every kind of copy and log, so two special cases are gone. A list also names the last epoch that its span began from older data.
Before, a copy that was already doubted kept its name through a second adoption, and the earlier list could free it.

**Cost.** `--forget` takes a round trip more, and is refused while the home is down. `cell forget --accept-loss` asks no home.

## A failover stayed `whole`

6720 had tried to change the record, and withdrew that because a report must never change. But `whole` is a claim about what the new homes will do, and an adoption can make it false.

| Option | Result |
| --- | --- |
| Derive it from the span | The retired copy that shows it is forgotten, and the record would be whole again. |
| Store it only once every home is open | Every ordinary failover's record would then change. |
| **Store when it was withdrawn** | Chosen. Any uncertain cut does that, and a merge keeps it. The figures still never change. |

The event log has each event once, so it gets a second, `not_whole`. The simulation now fails any map with a whole failover and an uncertain cut of it, and lets `whole` change for nothing else.

## A job that had run was listed as dropped

After a failover that was not whole, a job that the new home had swept was listed, and the list was not `uncertain`. The manual says to submit such a job again. Nothing can tell it from a lost one, so the list is now marked.

## A lost stop was not listed

A kept copy that had stopped a job, and swept it, had no row to list, while the fleet ran the job again. 6711 left that, because a missing row cannot show whether the job was stopped, had finished, or never arrived.
But a key in the same doubt is listed as `maybe_deleted`, and the same comparison now serves jobs. It lists as `swept` each that has not ended in the home, and was submitted before the copy's last change. A whole failover needs none.

## An inventory that is made plain

[6712](6712-a-shard-is-made-plain-without-its-standby.md#what-remains) left a case that is now an assumption. Only the directory and the home store the change. If one is restored and the other destroyed, the rest see exactly what they would
after a power cut with no change, and P29 requires the shard to open then. The home could wait for a second cell to store the change, but the change exists to sell when no second cell answers. A bounded wait would only delay the same faults.

## What remains

- A home that is restored after it has answered loses writes that the freed copy had. Only marks or its standby then show that, as for any home.
- A copy with a gap can list as `swept` a job that it never had. The list is `uncertain`.
