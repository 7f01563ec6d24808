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

## Copies that nobody has compared

Two suspects had the same root, and stories showed both. A next standby is given up after its home has been silent for 15 s, which any restore takes, and was erased at once.
And a forgotten cell that returned freed its copy as soon as the home served, even if that had been restored and adopted.

Such a copy now stays in its cell's own record ([5740](bugs/5740-a-forgotten-cell-returned-too-early.md)) until every range of the home is open, and has answered for it.

| The home's ranges | The copy |
| --- | --- |
| dropped it while they were warm, or had been compared with it | It is freed. |
| dropped it while they were cold | It is freed if it has nothing beyond what they had sent it. |
| have no record of it, in the epoch in which it followed them | They have gone back to before it, so it is kept. |
| cannot know of it, as after a move or a failover | It is kept if the span has since gone on from older data, which the map now records. |

A copy that is kept becomes a stray that was never compared, so its salvage goes by rows and keys alone. An empty copy is freed at once.

| Option | Why not |
| --- | --- |
| Retire every dropped copy in the map, like a replaced standby | Drains, moves and forgets all wait for such a copy, and it would stay there for as long as a dead home does. |
| Give up no backfill until the home has reported since | A restore can still fall between that report and the new record. And a cold home waits for its incoming copy, whose cell may be dead. |
| Compare the rows before each freeing | It reads a whole copy across the link after every failed backfill, and every key that was rewritten looks lost. |

**Cost.** A backfill that is given up keeps its disk space until its home answers, which is usually within a second. A home that loses power in mid backfill can leave a copy for a salvage that has nothing more, if a page had run ahead of the stream.

**Left.** A failover frees the next standby once the new home serves, even if it had more than the standby. Those writes are within the stated loss, and the old home's salvage lists them if it returns.
A home whose loss shows only in such a late answer has already served, and stays open.

No salvage lists jobs yet. If a home of jobs and its standby are both restored, an adoption keeps the standby's copy, and says that jobs may be missing, but `cell salvage --forget` frees that copy unlisted.
Listing its rows like a table's would put news of tasks into every failover's salvage. It needs a list of its own: the specs that the present home lacks, from copies that are ahead or uncertain.
