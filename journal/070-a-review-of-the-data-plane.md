# A review of the data plane

## The problem
The data plane ran the benchmark from end to end and had no tests of its own. An independent review read it looking for
a wrong answer, a lost write, a stuck range, unbounded memory and a node stopped by input, and then wrote its tests.
Each fault below was seen to fail before it was fixed. All but one were found by reading; the random tests found only the
spare log file.

## Lost writes
Both are in `rejoin`, and both were within its promise of f old disks among 2f+1 voters.

**An answer can be older than the promise that it should expose.** Five voters. Node 1 acknowledges an entry and is rolled
back. Node 3 testifies, and only then receives the entry. The leader commits it, is rolled back too, and testifies. Everyone
has now answered, and nobody has mentioned the entry (`testdata/two-old-disks`).

| Option | Why not |
| --- | --- |
| Always fence, as when a witness is missing | An election for every restart. |
| Number each process, and ask until two rounds show the same numbers | A new field, and more than is needed. |
| **Ask everyone again, the first time that each witness says that it is not sound** | Chosen. |

We guessed at first that the numbers were needed. They are not: a witness that is not sound has not led since it started,
and any later term of its is one in which the asker's predecessor promised nothing. One clean restart costs no extra round.

**Knowing nothing is not evidence.** An old disk lists two peers that have since left the range and been given new disks.
Both answered that they had no trace of it, which counted as everyone answering. A majority of such answers now counts
for nothing, unless the cell's map still places the range on them. One wiped peer and one that slept through its own removal
still look like a clean restart, and no rule can tell them apart. So the promise was narrowed: the f counts every voter that
an old disk lists.

## The rest
| Where | What was seen | Now |
| --- | --- | --- |
| `eval` | Each write put the range's clock a microsecond ahead, for good. At 200,000 writes a second it read 121 ms after 101 ms, and a ttl of 110 ms had ended. | Versions still tick; the pace ignores them. |
| `eval` | On a full disk, a read beside a delete was accepted, and all that it read went into a retry record. | Refused. |
| `node` | With a limit of 1,024 open files, 1,200 silent connections, which need no token, ended the process: the log could not open its folder. | `--max-connections`, by default half the limit. |
| `node` | A folder with replicas and no identity was taken as new. | Refused. |
| `session` | The 64 MiB bound on a client that never reads held only for large values. With 64 KiB values, all 80 MiB that it asked for were queued. | Any size. |
| `replica` | A follower whose store had stalled took all 64 MiB that it was offered, and would have gone on. | 32 MiB a range. |
| `replica` | All 60 ranges fell due for audit in the same minute. A node has room for 8. | Spread over the period. |
| `replica` | Only values counted toward a batch, so one turn read 9.6 MiB of keys. | Keys count. |
| `snapshot` | The first transfer won every chunk, and the second timed out. | They take turns. |
| `snapshot` | A sender that died during a chunk blocked that range's next copy for 11 s. | Given up at once. |
| `raftlog` | A file that was both a segment and a spare was reused twice, which stopped the node. | Listed once. |
| `store` | The extent of table 2³²−1 ended before it began. | It has an end. |

Reading also showed that the log could be trimmed past a snapshot before that was installed, for ever. The log now waits.

## Can the tests fail?
We planted 28 one-line bugs, such as a missing sync, and the tests caught 24. They now catch the other four. The most
telling was an export that swallowed a read error: the test's data fitted in one block, so damage always hit the replica's
state first. Six fuzz targets ran for two minutes each on two cores, and found nothing.

## Left as it is
- **A scan steps over expired keys without limit.** A million of them in one tag held the node's turn for about 0.5 s, on a
  busy machine, which is enough for an election. A fix needs a page that can be empty and still carry a cursor.
- **The sweep looks at 5,120 keys a second in each range** (*derived*: 256 a tick), and falls behind anything faster.
- **If two of three disks are wiped,** the third replica copies itself to them and the range serves again. If it had been
  lagging, writes are lost and nothing says so. From reading.
- **A wall clock that leaps ahead** expires keys early, and the range's clock never comes back.
- **Peers are believed.** Malformed frames stop nothing, but a well-formed lie from a holder of the token can.
- **Connections beyond the limit are turned away whoever they are,** so a flood can still keep peers out while it lasts.
