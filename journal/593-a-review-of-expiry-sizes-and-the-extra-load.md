# A review of expiry, size limits and the extra load

2027-01-01. Current. An independent review of [500](bugs/500-a-sweep-that-deleted-live-keys.md) to 504,
[510](510-one-bound-on-an-entry.md) to 512, and [562](562-the-extra-load.md).

```sh
go test ./internal/lab/sim -run 'TestStory(ALeaderWhoseStore|EntriesForALeaders|ASilentNodes)'
go test ./internal/lab/sim/cellcheck ./internal/lab/sim/fleetcheck
```

## Faults of the product
Each has a test that fails without its fix.

### A leader whose store could not keep up never handed over
At `081feae`, `go test ./internal/lab/sim -run 'TestFleetJobSeeds$' -seed 2` failed: a job was never passed to another cell. `af2c1f3` took
that for a fault of the simulation, and made healed disks faster. It was a fault of the product.

```
client -> leader's evaluator -> log -> answer          quick, so clients notice nothing
                                 \-> store -> stream   11 s behind, for as long as the load lasts
```

A node was unfit only if one write took a second, or if its log was slower than its peers'. This node's flushes each took 14 ms, and there
were too many of them. It went on leading. A stream reads the leader's store, and a
write waits only 2 s for its standby, so no such write could succeed. Passing a job on needs one.

We replayed that run unchanged until its faults ended, and then made one change.

| Change, from the end of the faults | Result |
| --- | --- |
| None | Fails. |
| Shorter steps, as in `af2c1f3` | Passes, because the node is no longer slow. |
| Slow the writers by how full the buffers are, as a real node does and the simulation does not | Fails. So the simulation was not merely missing a defense. |
| **The node is unfit once an entry has waited a second for room in the buffers** | Passes. Chosen. |

`af2c1f3` is undone. Waits behind a split or a consistency check do not count, or a run of splits would make every node unfit at once.

### The limit on entries that wait for the store did not hold for leaders
Only followers checked it. A leader had just Raft's limit of 16 MiB for each range. In the story it held 1,072 KiB with a limit of 256 KiB.
A leader now leaves requests in its queue at that limit. The fleet's own ranges are exempt, and so is a range whose store has all its entries.

### A silent node's share of backlog was obeyed for ever
A node that lost power or was cut off while over `--node-backlog-size` could not withdraw the share in its last heartbeat. Leaders went on
dropping backlogs at that share, with every live node within its limit, and each drop costs a backfill. Only nodes that are up now count.

### Two queues had no limit for the node
`go test ./internal/platform/rangeclient ./internal/server/clientconn -run Together` shows both.

- The internal client allowed 64 MiB of each class for each cell. It now allows 128 MiB for all cells together. As with frames for peers, each cell
  keeps a small allowance beyond that, or two silent cells would stop the commands to all others.
- Every client's connection could make the node allocate a frame of 8 MiB by sending nine bytes. A frame over 64 KiB now reserves its size first. A client
  that stalls within one loses its connection, or a few such clients would hold up all large requests. One that trickles can still do that, which we
  prefer to running out of memory. Frames from other nodes are exempt, so their bound still grows with the fleet.

## Changed tests
| Change | Verdict |
| --- | --- |
| Faster healed disks (`af2c1f3`) | **It hid a fault.** Undone. |
| The cell checker ignored the clock beside an answer | **Weaker:** any clock passed, in every seed. It is compared again unless the seed has backups. With backups it must not be before the answer's versions. |
| The fleet checker let a removed ttl remain when clocks are wrong | **Too wide.** A home that ignored a removal passed. The allowance now covers only other copies than the one that ran the removal. |
| The extra load slows down while answers are slow | **Weaker.** Late answers after a fault raise its average too, so it could fall to a twentieth just when it matters. It now slows only for nodes with the race detector, for which it was added. |
| Slow steps of background work end with the other faults | Sound. They were a new fault, and every check of progress presumes that faults have ended. |
| The store's stress test, at 600 rounds | The file is as it was before it was shortened. |
| `lag-limit` leaves out large requests and backups | It keeps all its earlier load, and the arithmetic in [563](bugs/563-a-large-entry-on-a-narrow-link.md) holds. The backup that fails on a narrow link remains a fault. |
| The history checker | For the main load, no check is weaker. Each new allowance needs a Redis answer, a ttl, a size class or a large value. |
| The size mutants run only on large seeds, and stop at the first failure | Stricter: that failure must be the expected one. |
| Golden bytes of a heartbeat, and the text for a stalled stream | They follow changes that were made on purpose. |

## Read, with nothing found
- Only a client's `Delete` and the sweep make a deletion, and the sweep reads the row first.
- Every way of adding to an entry is counted. A batch's versions only rise, so a pull that leaves an entry out closes before all of them.
- The halves of a Redis pipeline run in order, and the second is refused if the first's outcome is unknown.
- The node's backlog limit spares a copy that knows it was failed over. One that does not know yet can lose its backlog, as it could by the range's
  limit, and salvage then says that its list is partial. `docs/reference/limits.md` had promised more.

## Left as it is
- While a stream is steadily over 2 s behind, for any reason, no job can be submitted or passed on, because each attempt waits for a new write.
- A receiver may pass its limit by one entry for each range, as [511](511-limits-for-the-whole-node.md) says. So that queue has no fixed bound.
- One run of `drill failover` (seed 3337719611) reported `expired_early` for 13 tags, all at one moment. The machine's wall clock had stepped forward by 32.7 s
  just then: the nodes' log times and the versions in every range jumped together, against the recorder's monotonic clock. The cell time follows a majority
  of clocks, so the keys rightly expired. It does show that the check fires. A run of `slow-nodes` (seed 3613217976) failed in the same way nine minutes
  later, and took 106 s by the monotonic clock and about 136 s by the wall clock. At that time the checker did not allow for such steps.
