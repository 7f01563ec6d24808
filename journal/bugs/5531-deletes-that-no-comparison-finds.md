# Deletes that no comparison finds

- Bug: copies-3, the part that [5520](5520-a-salvage-omitted-the-delete-of-a-key-in-use.md) left. It is open.
- Test: `TestStoryASalvageListsADroppedDeleteOfAKeyThatHasBeenDeletedSince`, marked

**A key that both homes deleted.** The copies agree, so no data is wrong. But a voucher that is redeemed by a delete was redeemed twice, and the salvage does not say so.
After an overflow neither copy has the key's name, so no comparison can find it. One of them would have to keep tombstones: the old home from the overflow on, which 5520 rejected,
or the new home for as long as a retired copy exists, which has no bound either. Neither was built then; [5747](5747-tombstones-in-the-new-home.md) tried the second.

**A key that 8ccf7e51 rewrote in the new home.** Its row lacks the bit that tells it from a new key. Listing all such rows would call every order since the failover maybe deleted. This case was found by reading, and has no test of its own.
