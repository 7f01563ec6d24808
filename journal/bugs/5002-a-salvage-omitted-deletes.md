# A salvage omitted deletes, or made them up

**Bugs:** leads-16, history-2, history-6, history-8 and checked-2, found by three independent tests of failovers and restores.

## How it showed, and why

| Bug | It took | Cause |
| --- | --- | --- |
| leads-16 | A failover after an overflow | The delete had left the backlog, and only a few named kinds of copy were compared with their home. |
| checked-2, history-6 | A standby that is restored just before or after it is promoted | The same. |
| history-2 | Two restores | The home listed only the keys that were older than the first restore's disks. |
| history-8 | Two adoptions, of different disks | The standby had been backfilled from the other disks. Every key that it lacked was called a certain delete. |

## Fix

- A copy is compared with its home whenever its backlog has trimmed an entry beyond the cut-off, whatever the reason.
- The home offers every key that it has not written in a later epoch. It goes by its own start of the epoch, and not by the map. New keys therefore no longer swell `maybe_deleted`.
- A key that the home brought into the standby's epoch by an adoption is only maybe deleted. The range's [gaps](5001-a-salvage-trusted-an-old-record-of-the-loss.md) say which those are.

## Wrong guesses

- Comparing every copy whose list is `partial` listed a new key as maybe deleted, for a home that had written nothing. Its floor had risen with no entry trimmed.
- Doubting keys from before any gap, and not only an adoption's, turned a certain delete into a possible one in `TestStoryASalvageListsTheDeletesThatAHomeHasLostWithItsWholeEpoch`.
- Doubting every key of a range with no gaps did the same to a fixture that 8ccf7e51 wrote. That doubt now needs an epoch that an adoption could have begun.

## Tests and cost

`TestStoryASalvageListsADeleteThatAnOverflowDropped`, `TestStoryASalvageListsADeleteThatAPromotedStandbyHasLost`, `TestStoryASalvageListsALostDeleteAfterTwoRestores` and `TestStoryASalvageListsNoFalseDeleteAfterTwoAdoptions`.

After an overflow, a salvage now reads the new home's keys, and is refused while that cell is down, unless it has `--allow-uncertain`.

Each listed write now has its expiry too, which a design review had found missing (`TestSalvageGivesEachWritesExpiryThoughItHasPassed`).
