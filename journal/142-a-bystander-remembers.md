# A bystander remembers what the directory forgot

> **Superseded in part.** Since [3090](3090-whom-a-cold-directory-waits-for.md), a restarted directory waits for failed cells too.

**The problem.** A restored directory learns the present from the cells. It waited for a span's home and followers, reasoning that
only they can have acted on a decision. But every cell stores every record, and the newest wins a merge.

1. The directory hands a frozen span over, in epoch 2. Only a third cell hears of it.
2. The third cell is cut off, and the directory is restored.
3. The home and the standby both say that the span is frozen in epoch 1. The directory calls the move off, and writes go on.
4. The third cell returns. Epoch 2 wins, and the standby becomes the home without the writes that it had yet to copy.

We found this by reading. A story then lost acknowledged writes with no failover at all. Its first version passed, because the drain
was still in force and moved the span again; it needed a standby too far behind for that. No random seed had hit it. The same
schedule after a promotion lets the heir open while the old home holds a fresh lease.

| Option | Against |
| --- | --- |
| Take a span's record only from the cells that it names | The third cell keeps its record for good, and misleads its clients. |
| Tell bystanders only once a named cell has stored the record | Each cell needs a map of its own, and digests no longer compare. |
| After a restore, jump every epoch ahead | It cannot be told from a restart, and a new epoch needs every copy to be equal. |
| Change no span until every cell has reported | One dead cell stops all seeds and moves. |

**We chose the last.** It applies only after all three of the directory's processes were down at once. Leases are renewed as before,
span by span, so cells go on serving. A failover is still allowed, since that is what ends the wait for a dead cell, and status names
the cell. A span that was frozen or fenced at that very moment stays so.

**What is left.** A cell that has been failed over is not waited for, or one lost long ago would need an operator after every
restart. If it is in fact alive, and is the only one to know of the directory's last decision, the hole is open.
