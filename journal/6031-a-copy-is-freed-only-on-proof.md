# A copy is freed only on proof

**The problem.** An independent test (losses-3) cut a home from its standby, gave the span a next one, stopped the directory, deleted two gift cards, and restored the home.
The next standby found the loss and was kept for a salvage. But giving it up removed the only follower that kept the home closed, so the home opened in its old epoch, and served both cards.
A client spent from one, and the salvage then took that key for a new one, and left out its delete.

**The fix.** A span whose incoming copy is dropped while it is ahead is `Overtaken` for that epoch. Its span manager gives the home a mark that no range can pass, in the same assignment that drops the follower.
So the home is closed exactly as if it were below a mark, with the same status and the same `cell adopt`. An unfinished copy that is ahead is kept too, since it takes entries from the start of its backfill.

| Option | Why not |
| --- | --- |
| Keep the copy as a follower until the adoption | A follower that is lost holds up its stream, and the failover that is the operator's other choice drops it anyway. |
| Have each range close when it drops a follower that is ahead | An incoming copy is given up at its first finding, so most ranges have not been compared. |

**Cost.** A restore during a backfill needs `cell adopt` even if no write was lost, because an incoming copy cannot show that.
