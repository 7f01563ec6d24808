# On full disks, writes that could only be refused crowded out the reads

- Bug: load-6
- Status: fixed
- What happened: Callers resent writes to a cell whose disks were full, and 12 to 30% of a few reads ended as `overloaded` or timed out.
- Test: `TestOnFullDisksWritesGiveWayToReads` in `internal/replication/admission`
- Found by a random generator: no

## How it showed

A check on separate machines first showed it ([595](../595-the-promises-on-separate-machines.md)). An independent review repeated it on one machine, with one node leading every range, two slow followers, and senders that never backed off.

## The cause

A write that is going to be refused as `disk_full` still takes a place in the queue and in a batch, in the same lane as the reads. The resends also cost the range its habit, so the queue shed even the reads that its next batch would have taken.

## The fix

While a range is full, its writes may take only half of its queue. Once the queue stands, they go in the batch lane, which is shed first, and a batch's worth of reads is never shed.

We did not refuse such writes at once, without queueing them. A resent write may have been applied before the disks filled, and only the evaluator can give it its first answer. A trial patch parted writes from reads whenever many were waiting, which would have reordered one tag's requests in a queue that was not overloaded.

## The tests

Without the fix, about 900 of the test's 1,000 reads were refused. With real processes, all of about 5,750 reads were answered in each of two runs, beside 4.5 million resent writes.

## The cost

The excess writes end as `overloaded`, and not as `disk_full`. Deletes give way to reads too.

## Review

An independent review ran the original script again, and all 5,812 reads were answered beside 4.6 million resent writes. It also read the change for harm to other traffic. Nothing changes unless the range refuses writes. A write can then be overtaken by a later read, but a Redis pipeline keeps its order, because the node orders each tag before the queue.
