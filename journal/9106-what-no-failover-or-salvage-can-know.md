# What no failover or salvage can know

- Date: 2027-01-10. Status: current. These are arguments, and nothing was run for them.

An independent reading of the manual and the journal listed the losses and wrong answers that they admit. This goes through those of failovers, restores of cells, keepers and salvages.
Each argument gives two histories that look the same to everybody who must act, and that need opposite acts.

Two others have read them. The stricter reading found:

| Id | Verdict |
| --- | --- |
| known-4, known-6 | They hold. |
| known-3 | **Not shown for three or more cells.** The directory could first store the change in another cell, as it does an adoption. Open. |
| known-7 | No proof. Open. |
| known-9 | It holds only once the overwrites exceed the disk, and a home gives up at `--backlog-size`. Open in between. |
| known-18 | **Not shown.** A home might record which intervals of versions it has had. Open. |

## Fixed

| Id | Where |
| --- | --- |
| known-5 | [bugs/8502](bugs/8502-an-old-keeper-let-stock-be-sold-twice.md) |
| known-10 | [bugs/8503](bugs/8503-later-disks-erased-a-write.md), but for [one corner](bugs/9104-corners-that-earlier-fixes-left.md#a-restore-that-nothing-shows-yet) |
| known-17 | [bugs/8504](bugs/8504-a-sure-salvage-beside-a-restored-home.md) |
| salvage-7100, salvage-7101 | [bugs/9100](bugs/9100-an-unfinished-copy-keeps-a-delete-log.md) |

## known-3: a shard is made plain while only its home hears

The directory is then restored, and that home is destroyed. Every party that survives has just what it would have if the inventory had never been altered. In that history P29 demands that the shard opens unasked, so it opens in this one too.

The only other way out is that a shard takes no plain order until a second cell has stored the change. But the change exists for a shard that reaches no second cell, and any cell that it does reach already gets the map with its next renewal.
The directory and the home are the two parties that stored the decision, and both lose it.

## known-4: every copy of a write goes back

A lone cell whose disks are restored has the same bytes, and hears the same, as after a power cut at the moment of the copy. It must serve after that. The same holds of a home whose standby and marks know of nothing later. [3000](3000-what-has-lost-its-memory-waits.md) has this in full.
Marks could be made exact only by storing each write in a second party before its answer, which is `--wait-remote`.

## known-6: a refunded order is placed again

In an inventory that is not durable, an order is placed and copied, and its cancel is acknowledged and not copied. The home is lost, and an operator accepts the loss. The survivors have what they would have if there had been no cancel, and then the order must stay placed.
So the cancel's answer would have to wait for a second cell. It does so for a durable inventory, for an order that waited, and on request. To do so always makes cancels fail while a standby is down, which a plain inventory is promised not to do.
Without `--accept-loss`, the shard stays closed, and gets the cancel back.

## known-7: an order and its stock have different tags

Two tags can have different homes, with streams of their own. A cut that keeps both or neither needs each stream to hold its writes back until the other has confirmed its own. Every stream would then stop with any cell, and a failover would have to roll live cells back.
This is not shown to be impossible, but it is another design. Inventories exist for this case, and are covered by P26.

## known-9: a salvage lacks values that were overwritten

While its standby is down, a home must go on taking writes, on a disk of fixed size. After more bytes of overwrites than the disk holds, two histories with different early values have left the same disk. No list is right for both.
The list then says `partial`, or `lacks_removed`, and still has each key's last value. A delete that only restored disks lost is a case of known-4.

## known-18: a salvage lists writes that were kept

A restored cell, or one with a gap, has no record of which versions it once had. If a key has since been overwritten at the home, then "the home had this version, and replaced it" and "it never had it" leave the same rows, unless the home keeps every version for good.
To leave the write out would lose it in the second history. So it is listed, and the list says `uncertain`. The same goes for a job whose record has been swept.
