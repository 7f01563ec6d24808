# A restored moment lacks archived orders (shown-3)

**Found by** an independent test of the known limits.

**How it showed.** One cell's time was 20 s ahead. A restored moment lacked up to 23 of 60 orders, and balanced.

**Cause.** A moment is one version in every cell. A cart left its shard at most 4 s after it was copied, so the copy could have the later version.

**Fix.** The delete checks that the shard's time has reached the copy's version, and otherwise the cart stays for a later pass. That pass does not write a copy that is still ahead, or the version would move on each time.
To raise the shard's clock instead would have dated its new orders in the future. A backup also notes whether the ranges' clocks were over 4 s apart, and the moments on either side of it are then refused.

**Cost.** While an archive is ahead, each shard archives one round, of up to 32,000 carts, in that lead. A keeper of a70e083e still deletes early.

**Test.** `TestNoVersionHasAnArchivedCartInNeitherPlace`.
