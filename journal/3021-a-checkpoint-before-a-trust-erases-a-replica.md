# A checkpoint before a trust erases a replica

## The problem

A trust chooses one history of a range, and the replicas of the others were erased. An operator who chose wrongly, or who had to choose between two histories with acknowledged writes, could get nothing back.

## Where replicas are given up

| Step | Needs a checkpoint |
| --- | --- |
| A snapshot replaces a replica | If it is an adopted learner's, or a trust lies between the two |
| A leader contradicts committed entries | Always, since a restore does that with no trust |
| A leader from after a trust overwrites writes that the replica does not know to be committed | Always. They may have been acknowledged, and Raft drops them in silence. |
| A former voter or learner is shown a later copy | If a trust lies between the two |
| The controller discards a learner of a lost history | Always |
| The controller stops a node whose ranges moved in a lost history, and tells the operator to empty it | Yes, of the ranges that have gone on without it. The node falls silent first, and the message says to keep `checkpoints`. |
| A majority that was given up finds that out, and writes `given-up.json` | No. Nothing is erased, and the node cannot tell which of its ranges differ. |
| A replica applies its own removal, an audit outvotes it, or the directory frees its span | No. Each is a proof that others have its writes. |
| A trusted range repeats a split, and discards the keys of a part that has a later copy | Always, but only on the leader, which has all that the followers have. Restored disks may have served those keys meanwhile. |

## The options

| Option | Why not |
| --- | --- |
| Pebble's own checkpoint, by hard links | It is instant, but it pins every replica's files, and its cost grows as the store is compacted. It also lacks the log. |
| Keep the rows in the store under another prefix | Every row is copied all the same, through the memtables, and a store that is set aside as corrupt takes them along. |
| Queue the checkpoint ahead of the erasure | A full disk would then hold up every other replica's updates, or the erasure would have to go ahead. |
| **One sorted table for each replica, and a gate before each step** | Built. |

Each step above answers a message that is repeated. So it asks `hasCheckpoint`, which starts the work and says no, and a later message finds the file. No state has to survive a crash. The ID is a hash of the replica, the end of its log
and its clock, so a restart finds the checkpoint again, and a replica that has changed needs a new one. A checkpoint may use only the room that a usual snapshot may, so it never makes a disk refuse writes. The metadata range is exempt, as it is for snapshots.

## The listing

The node only pages through its file. The command compares each row by an ordinary read, which finds the key's home after any move, split or failover. A comparison on the node was simpler to make fast, but the node often has no replica of the range afterwards.
A key that the replica deleted and the surviving copy has is not listed, unless the delete was still in the log. That would need a scan of a whole range, which clients cannot ask for.

## The cost

A replica that was merely behind at a trust also gets a checkpoint if it needs a snapshot, because terms and indexes prove nothing after a restore. Its salvage lists only the keys that have changed since.
The follower takes no entries while its checkpoint is written. No step on the path of a write changed, but for one comparison of terms for each message.
