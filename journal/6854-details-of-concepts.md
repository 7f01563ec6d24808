# Details that left the concepts, promises and references

When [the manual was cut](6850-a-manual-that-people-finish.md), these passages were dropped or shortened. They give internals, reasons and the rules for rare corners, as those stood then,
under their old pages and headings. Some are partly in the manual still. Where the two differ, the manual and the code are right.

## Architecture

### The path of one write

`add {sku-7}stock --by=-1 --min 0`, from the Go client:

- **client** hashes the tag `sku-7` to a position, and puts the call in that range's queue. The connection to the range's
   leader gives the write a request id, and sends it in one frame with whatever else is bound for that node.
- The **multiraft** host, whose event loop runs all of the node's replicas, takes it in its next turn, and queues it on the range's **replica**. A replica that does not lead
   answers `moved`, and the client asks the replicas who does. Each holds that question until it has news.
- Each follower appends the entry to its own log, and acknowledges it after the sync.
- Every replica adds the effects to a buffer in its **store**, without reading anything. Until then the leader sees them through
   eval's view. Buffers are spilled into Pebble in sorted batches, off the host's goroutine. Retry records go to files of their own,
   and Pebble keeps a key for each pack of them, or for each sorted run of callers' own ids. Bloom filters in memory show a new key or id to be new.

A read takes the same path as far as step 4. If its batch wrote something, the entry's commit proves that the leader
was still the leader. If not, one round of heartbeats proves it for the whole batch. No answer rests on a clock.

A write ends in one of three ways. *Ok*: step 7 happened. *Refused*: it was never proposed, or another entry took its
place. *Unknown*: anything else; a retry with the same id finds out.

### When a node fails

| After | What happens | Package |
| --- | --- | --- |
| a reset connection, or a heartbeat timeout | Its ranges elect the successors that it named, which spreads them over the survivors. | liveness, replica |
| it returns | No replica votes until its peers show that its disk is not old. If most of them have restarted too, the metadata range must also confirm their maps. | rejoin, membership |

The heartbeat timeout is 60 ms for a leader that has sent entries in the last 100 ms, and otherwise 150 ms. It grows with the
jitter that each link has shown, to at most 240 and 275 ms. A node that is itself kept waiting for a processor stretches it further, and its limits for elections and disks.
If only the host's goroutine is late, another goroutine sends empty frames in its place for up to 200 ms.
A node also warns its peers of a crowd of clients. Just after 100 have connected, its links use the longest of those timeouts. While a crowd keeps it waiting for a processor, they use 600 ms.

The kernel frees a killed process's memory before it closes its sockets. So on amd64 each node has a second process, `exit-helper`, which shares
its memory and does nothing until the node ends. The node's connections then close within milliseconds of a kill or a crash.

No node dates anything by its own wall clock. Each keeps a **cell time**, which only a majority of clocks can move, and a node
whose own clock is far from it hands over its leaderships. See clocks.md.

A node that is short of CPU, or has a slow disk or a lossy link, is **sick**, and hands over its leaderships. It finds that out by
comparing its delays with its peers'. See sick-nodes.md.

A disk that is nearly full makes its node hand over its leaderships too. A write that finds no space uses the node's **reserve**, or
waits. Any other error of the log or the store ends the process, which starts afresh from what is really on disk. A damaged log is cut at the damage and treated as an old disk.
A replica whose log is missing, or has a gap, counts as empty until it has caught up. A corrupt store is set aside, and the node is treated as having an empty one.
So is a store in which a read keeps failing while the rest of the disk works. If that one can be read again before peers have rebuilt the node, the node takes back from it the replicas that no leader can send. That needs the log, which it keeps meanwhile, up to eight times `--log-size`.

### Between cells

- Each cell's **span manager** stores the fleet's map, keeps the cell's leases, and gives each range its role through the
  range's own log. A range that is not a home refuses clients, and so does a home without a lease.
- A node that cannot get leases from the span manager asks the standby or the directory itself, so ranges serve while the metadata range has no
  majority. A range checks such a lease against the standbys that its own log names. The comment on `fleet.Leases.Cover` says why that is safe.
- The map travels and is stored as changes (**mapsync**). A node fetches it apart from its leases.
- A shared table is a prefix on the keys of one stored table (**sharedtable**). `clientconn` adds it, so nothing below grows with the number of tables.
- A home's range keeps each entry in its **backlog** until its standby has applied it. The backlog is bounded, so the range also keeps a **delete log**, from which a salvage lists what no row shows.
- A **stream** is all that one home copies to one standby. Its **receiver** pulls from every range, and cuts at the
  lowest time that all have closed. So the standby always holds a prefix, and a failover has nothing to roll back. A segment is stored before it is applied, and a large one while the last is.
- A receiver with 24 ranges or more hands the quiet ones to **watchers** on the home's nodes, 128 to each. A watcher pulls them there, answers for them all at once, and hands back any that has news.
- A span with 512 ranges or 32 MiB/s of entries, or with 8 MiB/s if its receiver cannot keep up, is divided into **partitions**: one for each 512 ranges or 8 MiB/s, up to 32. A worker on one of the standby's nodes pulls, stores and applies each. The receiver only
  commits their segments, in two phases. It replaces a worker that fails, and takes the span back if one finds anything unusual.
- A **keeper** pulls one span's entries too, into a log in a third cell, and drops what the standby has. A write that waits needs either. After a failover, the new home applies the log's **tail** before it opens.
- The rows of a new standby go straight from the home's leaders to the standby's (**backfill**).
- Each end of a stream keeps a mark of what the other has had, so a cell that goes back to older data is noticed.
- The directory, span managers and receivers are **actors**. Each is a control loop that runs on the leader of the range that holds its state, so it fails
  over as that range does. The node's **actor host** starts them, and the internal client, **rangeclient**, carries their commands.
- Two more actors store nothing of their own. **failoverpolicy** runs beside the directory, and carries out a standing order.
  **shardkeeper** runs on the leader of each inventory's shard, and expires its holds, archives its carts and reopens it.

If the link between two nodes is cut, commands between them go through a third node of the sender's cell, which relays the connection.
So do the gRPC, JSON and Redis calls that a node forwards, once its direct connection has been silent for about 3 s.
If the link between two whole cells is cut, streams and clients' calls go through a node of a third within about 3 s. They return within 10 s of the cut's end.

No request waits for the directory. cells.md says what is promised, and recovery.md what to do when a cell fails.

### The change feed

If a table has a feed, a range's leader adds each entry's changes to that entry once more, as a hidden row (**changefeed**). Whatever carries rows therefore carries the feed.
The consumer's cursor holds all of its progress, and the client reads each log from the range that has it.

### Fences and loans

A **loan** is recorded by the broker, which runs beside the directory and gives each cell a number of nodes to lend. The cell's lender
picks them, and its scheduler changes their pool. All of them store the whole list of loans. The cell's map keeps each node's own
pool, so the cell controller gives a lent node no replicas. See loans.md.

### Jobs

- Jobs are kept in 256 **job shards**, which are tags of the fleet's own table. A cell's **scheduler** runs the shards that it is home to,
  so jobs fail over and drain as any span does. It is an actor beside the span manager, and **engine** is its pure core.
- Each **node agent** checks in once a second, and is answered with its leases. The scheduler offers it a task by waking it, and
  grants the lease only when it checks in. A renewal costs no write.
- The scheduler stores how long each silent node has been so, and its successor goes on from there.
- A queued task moves between shards in a **handoff**, which both standbys must have. It then depends on its new cell alone.

jobs.md says what is promised.

### Who may do what

Each node's **credentials** manager holds its certificate and its copy of the **keyring**: the hashes of all tokens, and the nodes that were removed. Any two keyrings can
be merged, so they need no quorum. A change is announced through one node of each cell, and **gossip** mends what that missed. **Events** travel likewise, among the voters of each cell's metadata range.

A listener turns a token into a grant once for each connection or HTTP request, and hangs up if that is revoked. Listeners that speak other protocols forward through a
Go client with their caller's own token, so tables are checked in one place: `clientconn`. See security.md.

### Packages

The packages are in ten folders under `internal/`: `model` (data types and encodings), `platform` (how components talk and run), `storage`,
`replication`, `control` (a cell's control plane), `multicell`, `jobs`, `auth`, `server` (one process) and `lab` (local fleets, load and proofs).

Imports point down the layers, which this table summarizes. `internal/layers_test.go` has the exact rules, and fails if an import breaks one.

| Layer | Packages | |
| --- | --- | --- |
| Commands | `cmd/cellstone`, `cli` | The command line. |
| Tools | `localfleet`, `checkout`, `carts`, `overload`, `callers`, `streambench`, `drill`, `history`, `feedcheck`, `canary`, `jobload`, `logs`, `jobhistory` | Local fleets, the benchmarks, and the drills with their checks. |
| Simulations and tests | `sim`, `inventorysim`, `inventorymodel`, `restoremodel`, `keepermodel`, `mutants`, `released`, `knownbug`, `soak`, `testrunner` | See simulation.md and CONTRIBUTING.md. |
| Wiring | `node` | Sockets, files and clocks for everything below. It decides nothing. |
| Tasks | `runner`, with its `supervisor`, `sandbox`, `container`, `cgroup`, `fetch` and `output`; `image`, `proc` | Runs tasks, and ends them in time. See tasks.md. |
| Listeners and connections | `clientconn`, `routeserver`, `gateway`, `redis`, `discovery`, `transport`, `membership`, `rangeclient`, `adminserver`, `console`, `metrics`, `health`, `fault` | One connection or protocol each. |
| Security | `credentials`, `ca`, `access`, `auditlog`, `gossip`, `atomicfile` | Certificates, tokens and the event log. |
| Backups | `backup` | Gives every range one cut, and reads them as of it. See backup.md. |
| Fleet | `directory`, `failoverpolicy`, `spanmanager`, `shardkeeper`, `mapsync`, `stream`, `backfill`, `actorhost`, `actor` | Spans, leases, streams and failover. |
| Loans and fences | `loan`, `fence` | Who a node works for, and which lease may write. |
| Control | `controller`, `reportdiff`, `placement`, `capacity`, `upgrade` | Who is alive, where replicas and leaders should be, how much more a cell could take, and when new formats may be written. |
| Replication | `multiraft`, `replica`, `liveness`, `sickness`, `celltime`, `rejoin`, `snapshot`, `consistency`, `message`, `admission`, `rounds` | Raft, and all that it leaves to its user. |
| Storage | `eval`, `store` with its `retryfile` and `tablefilter`; `raftlog`, `checkpoint`, `durable` | What commands mean, and where the bytes go. On a real node they write through `reserve`, which keeps them working on a full disk. |
| Client | `client`, `api`, `adminapi` | Public. They import no server code. |
| Protocol | `wire`, `routecache`, `pacing`, `poller`, `fairshare` | Frames, cached routes, flow control, the event loop's sockets, and fair shares of memory. |
| Data types | `fleet`, `cell`, `job`, `kv`, `inventory`, `changefeed`, `sharedtable`, `percell`, `release`, `keyspace`, `codec`, `bytesize`, `jsonyaml`, `stats`, `pathdelay` | Types, encodings and estimates, and the protocols of carts and of the feed. |

Jobs, fleet, control, replication and storage are *pure*: they are handed the time, randomness, messages and a file system, and have
no goroutines of their own. The exception is the controller's runner, which gives its pure core the real clock. `node` and `sim` are two shells around the same code.

### Goroutines

One goroutine owns the host, so replication has no locks. It works in turns: take all that has arrived, do the work,
send the frames, start the writes. The log and the store each have one write under way at a time, on other goroutines,
and what gathers meanwhile goes in the next.

A round of replication costs as much as a hundred requests, so a busy node takes its clients' requests once a tick (package `rounds`). The tick is 10 ms. It is shortened, down to 2 ms,
until it fits in 12 ms together with the quickest round and 10 µs for each of its requests. Requests go at once below 1,000 a second, and whenever a wait brings no more of them,
as with a few callers that each wait for their last answer. While the machine is under a tenth busy, or a quarter at high rates, the tick shrinks to 4 ms, and a load under
10,000 requests a second waits for none. While clients are being refused or kept waiting, the node always uses a tick.

Waking a thread costs more than a frame does, so that goroutine serves sockets itself where it need not wait (package `poller`).

| Traffic | The event loop | The connection's own goroutines |
| --- | --- | --- |
| From peers | Reads frames of up to 64 KiB as they arrive. | Read larger frames, which must wait for memory. |
| From Go clients | Leaves them in their sockets until the tick, and then waits up to 2 ms for them to be decoded. A node that is refusing or delaying clients has them read on arrival. | Decode them, and have their rows read ahead. |
| From Redis, gRPC and JSON callers | Nothing. | Read them. While calls are many and take 4 ms or more, the poller wakes these goroutines together, every quarter of that time and at least every 2 ms. |
| To peers and Go clients | Writes up to 128 KiB, as far as the socket takes it at once. | Write the rest. |

A busy loop keeps its thread while it sleeps, so a node adds one to `GOMAXPROCS` when it starts. Restart a node after changing its CPU quota.

A second goroutine owns the actor host, and runs its actors as coroutines, one at a time. A third does the same for the streams' receivers, and a fourth for the scheduler, so that no lease waits for a stream or a job.

formats.md describes what is on disk and on the wire. limits.md lists the limit of every message, queue and backlog.

## Many cells

Each table is divided into *spans*. A span has a *home* cell, which serves it, a *standby* cell in another region, which
follows a little behind, and an *epoch*, which rises whenever the home changes. All that one home copies to one standby is a
*stream*. The *directory* decides which cell has what. No request waits for it.
architecture.md shows the parts, and recovery.md says what to do when a cell or the directory fails.

### What is promised

- **A remote read shows a prefix of the home's log,** across all the keys of one stream, and within an epoch never goes
  backward for one client. Two keys with different homes or standbys are in different streams, and nothing is promised between them.
- **Lag never understates.** A standby with lag L has every write that was acknowledged more than L ago. On a dead link lag
  grows. It rests on no wall clock. A lag that cannot be known is given as unknown, never as a guess.
- **A key never has two homes.** Once a new epoch serves, the old one acknowledges no write and answers no read, even if it is
  alive, cut off, and has clients of its own. A stale route gets a redirect or an error, never a wrong answer.
  That rests on the assumptions below, such as an operator's word that a cell has stopped.
- **Loss is chosen.** Nothing fails over unless an operator asks, then or in advance. A failover states each stream's cut-off first, and keeps
  every write up to it. What it keeps of a stream is a prefix (a keeper may take one span further), even if a span had only just joined it. It is refused, and changes nothing, if it could lose more than `--max-loss`, or if nobody can tell.
- **Cells need neither the directory nor each other.** A home goes on while it can reach the directory *or* its span's standby. A span that is in mid move
  waits for the directory, and a cell that has just restarted waits to be confirmed.

### What is assumed

- **No machine's monotonic clock runs over 10% faster than another's.** A home's lease lasts 8 s, and a failover waits until 8.8 s after its last renewal.
  A machine that is suspended keeps to this, or finds out that it has not.
- **At a standby, order between two clients rests on the cell time.** If one client sends B after A was acknowledged, no standby
  shows B without A, whatever the clocks do. If another client sends B, that holds only if the time between the two is more than
  the difference between their ranges' clocks. Those follow the cell time, which no single wrong clock can move. Keep the wall clocks within 100 ms of it, or `status`
  reports `clock_offset`. While a stream is busy, it also pulls the clocks of its ranges up to the fastest.
- **After the directory has lost data, an operator overrules only cells that are really gone.** See what it cannot know.

The price of never having two homes: a home that can reach neither the directory nor its standby stops within 8 s. Spans with
no standby need no lease, and stop only if they restart meanwhile. A home reaches either of them through another cell if it must. It asks its standby that way only once neither has renewed its lease for 4 s.
Its stream does not take that route, so the lag grows while the direct link is down.

### Start a fleet

The directory is a cell named `directory`, of nine nodes: three in each of three regions, with the region as their domain.
deploy.md has the steps.

Every node of each other cell is given the directory's addresses in `--directory`, and the cell registers by itself. Once they all have, `cellstone table create default`
begins the fleet, as `fleet up` does for you. Any node of any cell then answers every command.

A cell that is added later gets its share of each table, by its number of checkout nodes, one span at a time, and at least about half its share of the standbys. A cell that has
stood alone cannot bring its tables into a fleet. Whether a cell is in a fleet, and its region, are those of the node that founded it. A node whose
`--directory` or `--region` says otherwise exits with 2, names the flag, and changes nothing. Only the directory's nodes may differ in their regions.

A fleet gets an ID with its first table, and a new directory takes that ID from the cells. Nodes of different fleets exchange no maps, commands, loans or tokens, even if
they share a secret or an authority. A node that starts with another fleet's `--directory` exits with 2. If its folder was empty, it may have fetched that fleet's tokens,
and then the folder must be emptied again. A new cell has no fleet yet, and joins whichever its `--directory` leads to.

### The directory's shape

**With a whole region lost, and any one other machine dead or restarting, the other regions serve and a failover works.** Spans whose
standby was in the lost region then depend on the directory for their leases, so the directory must keep its majority. Nine voters are
the fewest that do in three regions: five are left. Five is also how many peers a restarted voter needs, to show that its disk is not old.

The directory makes voters of the nodes that it has, up to nine, and never more than three in a region. To enlarge it, start more nodes with
`cell: directory`, and add their addresses to every node's `--directory` as you next restart it. Until then `status` reports `directory_fragile`,
in a fleet whose cells are in three or more regions. If a node stays dead and no spare can replace it, the directory goes down to seven voters, and reports the same.

### Standbys

tables.md says how to create a table, and what its policy decides.
One home's spans use up to six standbys, so a lost cell lands on many. A standby is never
replaced because it is down; fail its cell over if it is not coming back. When a drain or balancing replaces a standby, the old one
is kept until the new one is no more than a second further behind, and not beyond a lag limit of a second or more that the old one keeps to. If the old one does not report, the new one must be within a second of the home.
Only for the last second or two do `--wait-remote`, the lag in an acknowledgment and the lag limit go by the slower of the two. If the new one falls behind just then, the directory frees the home from it within about 5 s.
The old copy is freed only once the new one has all that it was sent, and a drain waits for that.

### A new standby

A new standby is *backfilled* with its span's rows, while its stream brings the new writes. It starts with as many ranges as the home, and
the leader of each fetches its own rows straight from the home's nodes. So a backfill gets faster with the number of nodes. performance.md has figures.

`status` shows that table while any backfill is under way. In JSON, `backfills` have `span`, `table`, `home`, `standby`, `done` (from 0 to 1) and `time_left_ms`. The last two are `null` if they are unknown.
The time goes by the pace of the last 30 s, and assumes that rows are spread evenly over the span.

- **It has a budget.** `--backfill-rate` bounds the bytes a second of all the backfills into a cell. They also give way to clients, and to streams on a narrow link.
- **It goes on from where it was** after an election, a pause, a cut or a restart at either end, because each range stores its place with each page.
  It starts again only if the home's backlog overflows meanwhile, if one end goes back, or if the directory gives it up:

| The span | The directory gives up a silent backfill |
| --- | --- |
| has no working standby, and no other cell could hold one | Never |
| has no working standby, and another cell could | After about as long as the work so far would take to repeat, and at least a minute |
| has a working standby, as in a drain, or its home has restarted and waits for this copy | After 15 s, because clients are waiting for the copy |

A backfill that has yet to copy anything is also given up after 15 s.

A cell with a dark domain still takes new standbys. With no spare domain, each new range gets a replica in the dark one, which is filled when that returns.

### See how it is

It answers within a few seconds whatever is down. A cell that does not answer is `silent`. Its nodes are listed as the asked
node last saw them, if it ever did: `suspect`, or `dead` once the cell has been failed over. A stream with nothing to copy
rests, so its lag goes up to a second or so and its cut-off stands still. If such a stream's receiver has just moved to another node, it starts from
a stored lag that is too high, and shows as `stalled` until it has heard from its home.

| A stream's state | Meaning |
| --- | --- |
| `stalled` | It is further behind than that, or nobody can tell, and it has applied nothing for 5 s. |
| `broken` | The home has dropped writes that it still needed, or one end has gone back, so the standby must be backfilled again. |

In JSON, `cells` also have `duty` (`active`, `draining` or `failed`), `homes`, `standbys` and `silent`. `streams` have `home`,
`standby`, `spans`, `state`, `lag_ms`, `possible_loss_ms` (`null` if unknown), `cut_off` and `bytes`, and
`unverified`, `went_back` and `damaged` if they are true. The
directory's `quorum`, `can_lose` and `nodes` are under `directory`. `settled` also means that no span is left to move or backfill.
A program that needs to know which spans a lag is about sends `{"spans": true}` with the admin call `status`, and gets `spans` in the same answer.
Two separate calls can disagree, because a standby may be replaced between them.
Status also says where each cell's load would land, as does `cell failover --dry-run`.

| Problem | Meaning | What to do |
| --- | --- | --- |
| `no_directory` | The asked node cannot reach the directory. | What the message says; see recovery.md. |
| `cell_unreachable`, `cell_silent` | The asked node, or the directory, cannot hear a cell. | If status says that others can reach it, ask a node in another cell, and look at the network. Otherwise wait, or fail it over. If the cell also has `no_steward`, it may be serving. |
| `cell_name_in_use` | A new cell answers under the name of one that holds keys. | If the old one is lost, fail it over and forget it, and the new one is admitted. With TLS, forgetting ends every join token, so nodes that have yet to start need a new one. Otherwise start the new nodes again with another `--cell`, and empty folders. |
| `unregistered` | A new cell has yet to join its fleet. | Found the directory, or correct `--directory`. If the directory refuses the cell, the message says why. |
| `spans_unsettled` | The first thing that the directory is waiting for. | Nothing, unless it lasts. |
| `lagging`, `lag_unknown` | A stream is 5 s or more behind, or nobody can tell how far. | Look at the link and the standby. |
| `stream_broken` | A range's backlog passed `--backlog-size`, a node's passed `--node-backlog-size`, or one end has gone back. The standby stays at its cut-off, and can still be promoted, while a new copy is backfilled. Remote reads pause while the directory swaps the two. | The same. |
| `unsalvaged` | A cell holds what a failover dropped, or what a home lost when it went back. | `cell salvage --forget`. |
| `shard_closed` | An inventory's shard takes no carts since a failover. | Bring its old cell back, or accept the loss. |
| `policy_holds_back`, `policy_suspended` | The standing order leaves a silent cell alone, or no longer stands. | Decide yourself, or give the order again. |
| `copy_freed` | An operator overruled a move, and the span's former home has freed its copy. The span is closed. | Bring every cell back. If one is gone for good, fail the former home over. |
| `cold` | A cell's homes are closed until another party confirms that their disks are not old. A new span waits like that too, for a moment. | Nothing, unless it lasts. The message names whom they wait for, and the command that ends the wait. |
| `joining` | A new cell gets no span until two earlier cells have stored that it joined. | Bring one back. If it is gone for good, fail it over and forget it. |

The console and the metrics show every stream too; see monitoring.md.

### On a saturated link

When more is written than a link can carry, the backlog waits at the home, and not in the link's queue. Each stream, and each connection that
carries it, has in flight only what it has delivered in the last 0.75 s, and 32 KiB more. A round trip then stays at one or two seconds however deep the queue is, so:

- Homes keep their leases, and go on serving. A pull that was on its way when the link became narrow, and arrives late, fetches nothing.
  A busy link with a round trip of about a second is an exception for some seconds after it narrows, if the home has no other route to its standby or the directory (review-2501).
- Streams share the link about equally, in both directions, and each gives its share to the range that is furthest behind. On a simulated link of 2 Mbit/s, their writes get 86 to 90% of it after the first ten seconds.
  A stream advances more slowly while its ranges keep splitting (review-1045).
- A `--wait-remote` write or a job's submission succeeds once the stream has come as far as that request, if its timeout lasts so long. While the lag is still growing, that takes longer than the lag.
- In a fleet with an inventory, the streams keep half as much in flight on such a link. A cart that fetches units across it takes one or two seconds.

`status` waits about 2 s for a cell that may be down. It waits up to 7 s for one that has just been slow to answer the directory or the asking cell, so it shows the cells
and the lags across such a link too. If other traffic makes a round trip last over 3 s, the lag comes from the standby's last report, and is too high by about a round trip. From about 2.3 s, status cannot wait long enough for a new connection, so it may show the nodes across the link as silent.

Streams yield to other traffic. If something else keeps a round trip over 1.25 s, or unsteady and well over 0.75 s, a stream gets only about 32 KiB for each round trip.
A steady round trip of up to 1.25 s is taken for a long link, and the stream then uses the link's width. From a round trip of about 0.4 s it takes several seconds to meet a sudden load, and 10 to 15 s at 0.9 s. Leases that a standby renews
outlast a round trip of 5 s. Tasks that pass to another cell, and news of their job, wait as long as the stream of jobs is behind. A lost task may get a remote lease instead.

### How a failover works

A failover fences a cell, waits out its leases, and promotes all its standbys at once. Clients follow by themselves. recovery.md has the procedure.

The possible loss runs from a stream's cut-off to the end of the last lease that the home can hold. Nobody can tell a dead cell
from one that is cut off and still taking writes, so **it is seldom under 8 s**, though a cell that really died loses only its
lag. It stops growing once nobody renews the home. If the directory or the standby has had a new leader since, that leader must
assume that its predecessor did renew, and the figure is larger than the truth.

A failover waits until 8.8 s after the home's last renewal, and for at least 2.5 s. So it takes about 10 s for a cell that is up, and 4 s for one that has long been silent.
Every range of the standbys is checked for lost writes meanwhile.

After the fence it goes on without the command, and a new leader of the directory finishes it. A directory that begins a new era
does not. A command that is still waiting then asks again by itself, with the same `--max-loss`. If it has ended, run it again.

Afterwards the promoted spans get new standbys, and the standbys that the cell held are replaced, two at a time for each cell.
Inventories and tables with `--wait-remote` come first, the smallest first, and never wait for another table's backfill.
A failback keeps those that have not been yet, and moves its spans ahead of any new standby.
Until then `--wait-remote` writes to those spans fail, unless they have keepers. Without one, a promoted span of a table with a lag limit refuses all writes until then, and the command and its dry run name such tables.
If no cell is left that could hold the standby, `cell forget` ends that wait. No standby is begun in a cell that reaches the directory only through its neighbors, since the directory cannot see its streams.

### A standing order

All three flags are required. `--failover-after` is at least 5 s, and counts from when the cell's next report was due. `--max-loss` must be over 8.8 s, since less could not be met. `--for` is at most 366 days.
The order and the possible loss are recorded with the fence. The failover's record has the name of the order's token in `ordered_by`, and its event in `standing_order_of`.
An order opens no home that has restarted and waits for its standby in the failed cell, since only that standby could tell whether the home's disks are old. Repeat `cell failover` yourself to open it.

It leaves a silent cell alone for any of these reasons, which `status` gives in the problem `policy_holds_back`:

| Code | Reason |
| --- | --- |
| `lag_exceeds_limit`, `lag_unknown`, `no_standby`, `standby_unreachable`, `keeper_unreachable`, `no_witness`, `unconfirmed` | The failover was refused. The order tries again each second. It never accepts an unknown loss, and never vouches for a cell. It leaves behind only the spans of tables with `--no-standby`. |
| `still_renewing` | The cell does not report to the directory, but renews its leases, so it may be serving. |
| `no_room`, `room_unknown` | The forecast says that the other cells' disks could not hold its standbys, or there has been none for 30 s. Requests and tasks need not fit: a new home serves its own traffic first, and refuses what it has no room for. |
| `several_regions` | Cells of two regions are silent at once. |
| `fenced_before`, `other_region` | Once it has fenced a cell, an order covers only the other cells of that region, until you fail that cell back. If the failover was called off, give the order again. |
| `expired` | `--for` has passed. |
| `suspended` | Most of the directory has restarted, so it may have forgotten that the order was withdrawn. Give it again. It still leaves alone a cell that has not been heard since that restart. |

The JSON, which `status` has under `policy`, gives `state` (`off`, `active`, `expired` or `suspended`), `given_by`, `given`, `expires`, `failover_after_ms` and `max_loss_ms`.
Each of `fenced` has `cell`, `region`, `time`, `possible_loss_ms` and `failed_back`, and each of `holds_back` has `cell`, `code` and `reason`.

### Drain a cell

Each span is frozen until its other copies have everything, and have been checked for lost data. It then gets a new epoch. Its requests wait for that, a few round trips
between regions. A span is frozen only while its lag is under 0.5 s (1 s, once it has waited 15 s), and a freeze that takes 2 s is called
off and tried again later. Cells that are short of time may never be so quick. So a span that has waited 30 s,
or been called off three times, gets twice the lag and the freeze; and after 60 s, or once more, four times. Standbys leave too, unless they have nowhere else to go; and a span that loses its standby
gets one in a drained cell if no other is left. A drain is refused if the cell does not answer,
or if no other cell may hold one of its tables. If it cannot be told within 30 s whether a drain or a failback has begun, the command exits 4; run it again.

### When a span joins a stream

A span that has moved can be failed over at once, so its stream waits for it: the other spans' lag grows until the
standby has placed its copy and heard from its ranges, usually for a few round trips. Its home does not wait for the standby. It waits only
until the other ranges of that stream, in its own cell, have noted the newcomer, so each of them needs a majority. A span is therefore
not moved into a stream that is over 3 s behind, unless that stream is broken.

A stream also waits if a copy's backlog overflows just after its backfill, until the directory has given that copy up.

### When a cell goes back

A range goes back to older data if its cell is restored from old disks, or if `node trust` accepts a replica that was behind. A process cannot
tell that from a power cut, so it treats both alike. A range is **cold** once most of its voters have restarted together, or have been trusted. Otherwise it is **warm**,
so elections and rolling restarts wait for nothing. After a power cut with every link up, the wait takes under a second and needs no operator.

A restore costs the cell its own latest writes. **It gives no client an old answer, and no write that reached a standby is dropped without being listed.**
Four rules see to that. The assumptions list the restores that no rule can detect.

- **A home that is behind its standby, or below a mark, never goes on in its epoch.** It stays closed until you choose a copy.
- **Nothing guesses which copy is newer, and no copy is erased without proof** that another has its writes. Otherwise it stays until you forget it.

Each end of a stream records what the other has had, and they compare that with every pull. A standby's ranges are also checked
every 2 s, before each remote read, and before each move. A difference breaks the stream, and status reports `stream_broken`, with `went_back` in JSON.
Until the standbys have been backfilled again, `--wait-remote` writes wait, and the stream's spans do not move.
Timestamps alone can miss a restore that is undone, if the clocks went back with it. So each pull also names the last entry that the standby has received, and the range checks that against its own log.

### What a cold cell waits for

| Cold | It does not | Until it has heard from |
| --- | --- | --- |
| The directory | decide, renew leases or confirm a cell | every cell, except those that are retired, or that an operator has failed over or vouched for since the directory restarted |
| A cell's metadata range | take or renew leases, give ranges their roles, or free copies | a warm directory; or else all other cells that are not retired, which must be at least two, and each warm |
| A home's range | answer clients or the scheduler | its cell's warm metadata range, and its standby and keepers, which must have no write that it lacks. No mark may show a loss. |
| A shard of jobs | start tasks | the other cells, for at most the 14.2 s in which its old leases run out |

The wait lasts only if there is a second fault. recovery.md says how to end it.

### Two cells store each decision

A restarted directory asks every cell, and a restarted cell asks the directory or else all other cells. Either then hears of a decision that two
cells have stored, even if one of those has gone back to old disks too. A move or a backfill involves two cells anyway.

| Decision | It takes effect once | Otherwise |
| --- | --- | --- |
| A failover | Two cells have the fence. A fleet of two needs only the standby. | `no_witness`. With `--others-stopped`, you state that a silent cell has stopped, so that it cannot confirm an old map. |
| An adoption | Two cells have the new epoch. A fleet of two needs only the home. A home that opens without a second cell serves only under the directory's lease, until it has a standby or all other cells are forgotten. | The spans stay closed, and status reports `cold`. `cell adopt HOME --others-stopped` opens them. So does that flag on the failover of their standby. |
| A new cell | Two earlier cells have its entry, or all of them if there are fewer. | `joining`. So a fleet of two that has lost a cell must forget it before a new cell gets any span. |

Retired cells are left out of these counts. A vouch does not stand in for a cell that stores a decision.

## Clocks

Cellstone orders writes with Raft and times leases with monotonic clocks, so neither needs the time of day. Dates do: when a key
expires, how old a request ID is, a failover's cut-off, and when a job or a loan ended. So does the order of different clients' writes in a standby or a backup. A range's time never goes back, so a single
entry that was dated next year would do harm for a year.

No node therefore dates anything by its own wall clock. It uses the **cell time**, which advances with its monotonic clock, and is
corrected only toward a time that a majority of wall clocks agree on. The voters are the node and its peers, which are the nodes
that share a range with it. They measure each other's clocks with timestamps that travel with their heartbeats. A node that holds no
replica takes the time from the cell controller. The code is in `internal/replication/celltime`, and
journal 540 has the reasons.

### Time that nobody watched

A key that has expired stays expired. So the cell time does not follow even a majority of the clocks more than 2 s beyond any time that the cell has had,
until something confirms it: a peer whose monotonic clock saw that time pass, another cell, or an operator. Meanwhile it runs on by the monotonic clock.
Smaller steps count together, less a tenth of the time that passes between them. If nothing settles a step of up to a minute, the cell follows it after ten times its length.

The step may be true, as after a freeze of the whole cell. While that is possible, the time is **in doubt**, and status reports `time_in_doubt`. A range then refuses, as `clock_skew`,
each call that sets a ttl or looks at a key that expires between the two times. It serves all other calls.

| | In a fleet | In a cell that stands alone |
| --- | --- | --- |
| Most clocks step ahead | The nodes ask the directory and up to four other cells each second. If those have the earlier time, the cell keeps it, and serves every call. If they have the later one, it follows. If they have stepped too, it stays in doubt. | It stays in doubt. |
| The doubt stays | Put the clocks right. If they are right, run `cellstone node accept-time NODE --clocks-are-right` in one cell, and the others follow. | The same. |
| The cell starts | Its ranges expire nothing by the outage until a cell that knows the time has answered, which takes a round trip. Until then, calls that depend on it are refused as `no_lease`, and clients retry them. If its clocks are wrong, the cell takes the others' time. | It takes the time of its clocks. If those are ahead, keys expire early. |
| Most clocks step back | The cell keeps its time, and serves every call, for as long as the other cells' clocks agree with it. Once theirs have gone back too, it follows. | The cell time follows them, and the ranges' times run on. |

A cell whose time was confirmed, and whose clocks have not stepped since, outweighs any number of others. One that is holding a step off outweighs any number that have just started.
Cells that have all just started confirm a time only when the directory and every cell have answered, except those that are failed over, and none has an earlier one. A time that the asker's ranges have already passed does not count.
A cell takes a later time than its clocks' only from confirmed cells: from two, or from one if every cell has answered. Otherwise it is in doubt.
Journals 6210 and 6700 have the reasons.

### A machine that is suspended

A node's monotonic clock is Linux's `CLOCK_BOOTTIME`, which counts a suspension. A hypervisor can stop that clock too. So a node counts the
leases of its spans and the permits of tasks by a *lease clock*: the monotonic clock, plus any time that it seems to have skipped. The lease clock jumps when
the node's wall clock steps forward by over 100 ms, when a peer's cell time is ahead by as much, and when its own cell time is corrected forward.
A jump only makes leases end sooner, and nobody waits a lease out by this clock, so a wrong wall clock causes no wrong answer. A step of over 7 s costs
the node's requests one renewal: a round trip within the cell, or between regions if the node runs the span manager.

A leader, or a range that needs a lease, takes no Raft message from a new connection until a heartbeat has brought the peer's time. So a frozen
machine learns the time before it can answer a client or report a lag. Only a call that a majority had confirmed while its lease lasted may be answered first, as if the network had delayed the answer. A task's write waits for a round trip to a majority of its range before
its permit is checked, for the same reason. So does a write that sets a ttl or depends on a key that has one, and any write to a table with a lag limit. If a peer has just shown that the
leader's cell time is behind, these writes also wait for a majority of the clocks to correct it, for up to about 2 s. So does every request to a range with ttls, and a read that has already found a key with a ttl is tried again. Without such a majority, as when one
of three nodes is dead and the woken one's wall clock is still behind, the leader goes on by its old time.

Lags add the time that the cell time shows a machine to have missed. The stored readings from which a lag is taken up after a restart carry the cell time, so
they show a freeze from before the restart too. One wrong wall clock has no say in that once the cell has agreed on a time. If most of a cell's wall clocks step
forward, its standbys overstate their lags by the step, until they next hear from their homes. So do two nodes that started with no third and took
the time of the slower clock, when the third corrects them.

Three things remain that a stopped clock can do:

- If a majority of a range's nodes are frozen together, with their wall clocks, and hear from no other node when they wake, nothing can tell them. They serve for
  what was left of their leases, at most 8 s. Stop the nodes before you pause a whole cell's machines or take a snapshot of their memory.
- A standby or a directory may understate a lag or a possible loss by the length of a freeze, if most of its cell was frozen with its wall
  clocks. That ends when the standby hears from the home. Freezes of under about 100 ms are not noticed.
- The machine's own tasks run on for a while, though the store refuses their writes. To kill them at every step of a wall clock would cost more.

### What happens when

| | |
| --- | --- |
| One clock is over 100 ms out | `status` reports `clock_offset`, with the node and the amount. So do the metric `cellstone_clock_offset_seconds` and the alert `CellstoneClockWrong`. Nothing is dated by that clock. |
| It is over 500 ms out for 2 s (5 s in the directory) | The node also hands over its leaderships. It still votes, takes new replicas, and leads a range that no other node is fit to lead. |
| That clock is put right | The node leads again. There is nothing to repair. |
| A leader's clock runs fast, as when its time service slews it | Its monotonic clock runs fast too, and the majority keeps correcting its cell time. A range's time never goes back, so it runs up to 10% slower until it has lost its lead. It keeps a lead of over 2 s, which can build up only if other nodes are dead as well, so that no majority corrects the leader. |
| One clock is wrong and other nodes are dead | There may be no majority to correct the cell time, so it runs on by the monotonic clock. Ranges serve as usual. |
| A node starts with a wrong clock | It takes the time from the first peer that has one, or from a majority of the clocks that it can reach. Until then, which takes a round trip, it evaluates no request. |
| The whole cell restarts, and only two clocks can be reached, which disagree | Nobody can tell which is right. After a second, both nodes use the earlier time, until a third clock settles it. If the earlier was the wrong one, what was dated meanwhile is dated too early. |
| Most clocks step together | The cell time follows within a second or so, and no leader moves, unless they step by over 2 s. |
| The cell has one or two nodes | It has no tables yet, and its metadata range has one voter. The nodes use their own clocks, and `status` cannot name a wrong one. |

**If a cell has taken a time that was ahead, and its clocks are put back,** the cell time goes back with them, but the times of its ranges do not. Keys that
expired meanwhile stay expired. From then on each range converts expiries between its own time and the cell time, for clients, backups and
standbys, so a key lasts as long as its ttl or its date says. A standby's ranges go back with the cell time, but a home that a planned move
makes the standby keeps its lead. A backup subtracts only the lead that both the cell time and the clock of the machine that takes it show,
so keep that clock right. Versions stay ahead too, but the cut-offs of streams, failovers and backups are true dates.
Dated request IDs may be refused as too old, until the true
time has caught up. The Go client then dates its IDs for that cell by the time that the cell states. So use a time service with
several sources, and never set a whole cell's clocks ahead.

To try it on a local fleet:

### Clients

A client dates each request ID by its own clock. A cell refuses an ID from over a minute ahead or over 15 minutes ago, and says what time it is.
The Go client then sends the write again with a new ID, and from then on dates IDs for that cell by that time and its own monotonic clock.
A node also states its time when a connection opens, so a clock that is already wrong is corrected before the first write.
The client does not apply one cell's correction to another. `NewRequestID` does not know the cell, so it uses the latest correction, unless
another cell has just accepted the machine's own clock.

An ID from less than a minute ahead is accepted. The range then keeps its deduplication records that much longer, so that forgetting them
does not make other clients' IDs too old.

### Certificates and tokens

Both are dated and checked by the cell time. But a node learns the cell time over connections that need certificates, so until its time is agreed:

- It checks other nodes' certificates by its own clock, if that puts its own certificate in the first two thirds of its life.
- Otherwise its clock is in doubt, and so is that of a signer that has only a provisional certificate. It then asks the nodes whose
  addresses it knows for the time. A node that calls it needs a certificate that is valid by the latest time that those report, or by
  its own clock, unless that is plainly behind. A node that it dials needs one that had not expired when its own became valid.
  Removed nodes are refused as always.
- A signer that needs a certificate for itself makes a provisional one, which is valid whether or not its clock is right, and replaces
  that once the time is agreed.
- It checks the expiry of tokens by its own clock. If that says that a token has expired, the client is told to try again. If the clock
  is behind, a token that has expired is accepted until the time is agreed.

No node takes a new certificate that is not valid at present, so a signer with a wrong clock cannot lock others out. A node that joins
for the first time needs a clock that is within the dates of the signer's certificate, and waits until it has one. A signer reads the tokens of
`cellstone init` only as it starts, and only if they seem less than a day old. So if a fleet's first signer starts over a day ahead, put its
clock right and restart it.

### What still reads the machine's clock

| Use | Effect of a wrong clock |
| --- | --- |
| The times on lines of a node's log and of its tasks' output | They are wrong, and `job logs` orders them wrongly among those of other nodes. |
| The age of ended tasks' folders and of cached files, after a restart | That node may delete them sooner or later than usual. |
| The number that tells one run of a node from the next | None. A run whose number is too low raises it. |
| Events, new tokens and the answer to Redis's `TTL`, on a node that has no cell time yet | They go by the node's own clock. For a node without replicas, that lasts until it reaches the cell controller. A Redis command that would delete a key or compare expiries by that clock is refused. |
| `cellstone init`, and `cellstone events --since` | They go by the clock of the operator's machine. |

## Keepers

A *keeper* is a log of a span's latest writes, in a third cell. A write that waits needs the standby or the keeper, whichever is first, and a failover reads both.
So such writes go on when either dies, and work as soon as a failover has opened their span. A lag limit goes by whichever of the two is further. Every inventory has keepers. Jobs have none.

A keeper is in a third region if the fleet has one, and otherwise in another cell of the standby's region. It shares the standby's cell only while the span is being backfilled there.
**It saves writes, but cannot serve a span.** P30 has the promise.

### What it costs

- With no working standby, the log grows with every write. Once a node's logs pass `--keeper-log-size`, the largest confirm no more.
- A cell that restarts as a whole waits for its keepers, as for its standbys. If a keeper's cell is failed over meanwhile, the span is adopted, and a shard is `unconfirmed` until that cell is back.

### When a keeper fails

The directory replaces a keeper whose log has been silent or full for 15 s, or whose cell is drained or failed over. It stays as the *old keeper* until the standby has all that it had. Meanwhile no other is replaced.
Beside a live standby, a new keeper confirms nothing until its log has caught up, which takes a second or two. Until then no failover needs it, and `spans` does not name it.

A failover is *whole* if it has read every log, and neither a log nor the standby may be on old disks. Otherwise it needs `--accept-unknown-loss`, so a standing order never drops a write that waited.
An inventory that has gone without a log needs a repair.

### Status

| Problem | Meaning | What to do |
| --- | --- | --- |
| `no_keeper` | In a fleet of three cells or more, a span has no keeper that answers. Its writes that wait need the standby. | Bring the cell back, or add one. |
| `keeper_full` | A log has reached its bound. | Bring the standby back, or let its backfill end. |

## Overload

A cell that is offered too much refuses the excess, and stays up. This page says what it refuses first, and how to tell whether the other cells could take a lost one's load.
What a client sees, and what the Go client does about it, is in the API.

### What a node does

| In this order | Under load |
| --- | --- |
| Heartbeats, leases, the cell's map and jobs | Never shed, and ahead of clients in every queue. |
| Streams | While the cell's own traffic is refused, each range slows to 256 bytes for each request that its leader serves beyond those that it refuses, but to no less than 1 MiB a second. The lag shows it. |
| Repair | While clients are refused, a node sends at a quarter of its rate. |

When compaction falls behind, `cellstone_store_strain` rises from 0 to 12, and each step halves the rate of writes.
`cellstone_overloaded_requests_total` counts refusals. A request whose own deadline passed while it was queued is counted only if that deadline was over 20 ms.

### Batches and hot ranges

A node makes its batches smaller while they take over 20 ms longer than its quickest. If it is refusing its own clients although its event loop has time to spare, as when
its cores are shared, it allows batches another 30 ms, until a second after it last saw that. Smaller ones would be little quicker, and it would complete less.

A range that asks for no more than it usually does keeps its batches, when others must shrink theirs. Beside a flooded range on the same node, one that asks for at most a quarter as much,
and at most twice what the flooded one is served, gets full batches and is shed only after a delay of 500 ms. A hot tag gets at most half of its range's turns while others wait.

### Requests that need the disk

A request whose rows are not in memory first waits for the disk, in a queue for the whole node, where tables take turns by rows. Other requests do not
wait for it. Once a table's delay there has been over 100 ms for 200 ms, and it is not draining, the node refuses what has waited for 50 ms. Up to 128
waiting requests are left alone until half their time has passed. These refusals count like any others. The fleet's own requests pass this queue.

### After a failover

Traffic that a cell has taken over starts at 200 requests a second for each range, and grows a hundredfold in 5 s. A shard's replay starts at full speed, and gives way as a stream does.

| While | That traffic |
| --- | --- |
| The cell's own traffic takes twice its usual time, and at least 20 ms, at any of the range's replicas | Shrinks. |
| The standby's cell is crowded, and takes over 80 ms for segments of 64 KiB of entries or more | Shrinks, if it is a flood, until a node serves no more of it than of its own, or about 1,000 requests a second if that is more. A node that is serving it in full goes on doing so. |

### Is there room?

There is a row for each cell, and for each region that has several. It is advice: `cell failover` is never refused for want of room. Only a standing order is held back by it.

| Room | |
| --- | --- |
| `yes` | Each new home's own requests and its share are within its capacity. The cells that are left have room for the tasks, pool by pool, and disk for new standbys. |

**Capacity is an estimate, and errs low.** It is the cell's requests a second, divided by how busy its busiest node is, at the best
moment of the last day or two. A node with time to spare spends it on small batches, so it looks busy long before it is full. Once
the cell has had to refuse load near that figure, it is shown as "about", and is a measurement: the rate at which there will be refusals, which in the drills is up to a third above
the capacity with p99 within 100 ms. To turn `unproven` into an answer,
run `cellstone bench checkout --find-max`. The cell controller keeps this in memory, so a new one starts again from the present load.

- Busy is the greatest of three shares: of the cores that the node may use, by any process; of its CPU quota; and of the time of its
  main goroutine. A limit of the disk or the network shows only once it has been reached. All requests count alike.
- A cell that does not answer is taken to be as loaded as the others, for its share of each table. Its row says `inferred`.
- Task room is a sum, so one large task may still not fit. Nodes that share a disk, as in a local fleet, each count all of it.

In JSON, each cell's `load` has `requests_per_s`, `busy`, `refusing`, `capacity_per_s`, `capacity_reached`, `free_bytes` and `pools`,
and also `answered_per_s`, `refused_per_s` (for load), `failed_per_s` (for any other reason), `p50_ms`, `p99_ms` and `hot_ranges`.
Each of `headroom` has `lost`, `region`, `room`, `why`, `requests_per_s`, `inferred`, `stranded_spans`, `bytes`, `free_bytes`, `pools`,
and `heirs`, the new homes (`cell`, `spans`, `own_per_s`, `adopts_per_s`, `capacity_per_s`, `room`). A dry run has one such, as `headroom`.

### New standbys wait their turn

A failover leaves spans without a standby. The directory backfills at most two from each cell, and two into each, at a time.
They share the receiving cell's `--backfill-rate`, which is 64 MiB a second for each checkout node unless you set it.

Each receiving node starts its backfills at 64 KiB a second, and doubles that pace five times a second. It halves the pace while it is refusing clients or keeping them
waiting longer than usual, and while a sending node is refusing its own. For 10 s after that, the pace rises by only an eighth at a time. It also falls while pages queue at a disk.

So that a backfill ends in a cell that is always busy, it has a least pace. Over two minutes, that rises to four times the pace at which its span is being written.
If the receiving cell is crowded and takes over 80 ms to store a segment, it rises only to that pace. Rows that were written since the backfill began are not sent twice.

A failback does not wait for these. Its spans have two backfills of their own for each cell, and a standby in the returning cell that
has not yet been replaced is kept.

The drills of overload test all this, and Performance lists the targets that they miss.

## Sick nodes

### What happens to a sick node

- It transfers each leadership to a replica that is caught up and is not sick, and divides them evenly. If there is none, it goes on leading,
  unless its disk has hung for a second, and for three times as long as a follower's has lately taken. Even an unfit follower then takes over.
  If its network is too slow to finish a transfer in 150 ms, it steps down, and the others elect a leader.
- The cell controller, the span manager, stream receivers, the scheduler and the directory run on leaders, so they move too.
- Its `/readyz` fails, so a load balancer sends gRPC, JSON and Redis clients to other nodes. It serves those that still come.
  It stays ready if most of its peers' disks are about as slow as its own, and no wait has reached 5 s.
- It keeps its replicas and its tasks, and it still votes. Nothing is copied. A range commits without its slowest replica, so clients
  do not wait for it unless another replica fails.
- It leads again once it has been well for 5 s and then for `--steady-after` (10 s). The 5 s double with each relapse, up to 80 s.
  They start again from 5 s when the node has been well for 160 s, or has restarted.

In `status`, its state stays `live`, its field `sick` is `cpu`, `disk` or `network`, and the problem `node_sick` names it. The console shows
the same. All of them go on saying so for the 5 to 80 s after the cause has ended. The node's own metric is `cellstone_sick`, and it logs each change.
`cellstone events` lists only what people did, so sickness is not in it.

### How a node finds out

Each node measures four delays, and sends them with its heartbeats.

| Delay | It shows | Harmless up to | Reason |
| --- | --- | --- | --- |
| How late a timer fires | A cgroup's quota, a hypervisor, swapping, signals | 4 ms | `cpu` |
| The wait in the kernel's run queue, for each 5 ms of work | Other processes on the same cores | 5 ms | `cpu` |
| A sync of the log, less 20 ms for each MiB | A slow disk | 10 ms | `disk` |
| The round trip of heartbeats, or of a connection that they went around, on most of its links | Packet loss, or a long detour | 150 ms | `network` |

A busy node samples the first two every 50 and 160 ms or so, and every 10 and 80 ms for a second after either has neared its harmless delay.
A window of 100 ms is *slow* if one of these is beyond harmless, and is also over three times that of most peers. Five slow windows close
together make the node sick. A window counts twice if the process stood still for 100 ms, or a link stalled for that long.
It also counts twice if the process stood still for most of it and of the window before, so a node that hardly runs is sick after three windows.
Packet loss also holds up the peers' reports, so the verdict `network` waits until most peers have been heard from 480 ms after the first stall began.

A peer that is refusing or delaying its own clients has no time for more leaderships. So for a minute after it has seen one, a node tolerates three times the harmless delay
of its processor and its disk, and a probation that relapses had lengthened returns to 5 s.

A disk that hangs gives no measurements, so it has rules of its own. The node is sick at once, for 5 s, if a majority has had an entry for 100 ms
before its leader has, if a write or read takes a second (a spill only once the buffers are half full behind it), or if an entry waits for a second for room in the store.

Slow reads count too. A window is slow if a read has taken over 250 ms, and three times the peers' longest wait for their stores.

Heavy load saturates every disk, and each then stalls at moments of its own. So nodes also report their longest wait for the log, their
longest wait for the store, and their worst run of slow syncs, from the last 5 s. A wait counts only if it is over three times that of most peers.
Nothing excuses a wait of 1 s for the log, or of 5 s for the store.
But until its wait reaches 1.5 s, such a node keeps a leadership if every replica that could take it has had a sync of at least a third as long.

### A link that loses packets

When TCP cannot repair a loss at once, it stalls the connection for 200 ms, and for twice as long each time that it loses the same packet. If another replica has failed, every
write would wait for that. So a node whose connection to a peer makes no progress for 80 ms sends the unacknowledged frames again on a spare connection, and carries on there.
If the spare overtakes the first connection, the link is losing packets. For the next 10 s the node then changes connections after 10 ms, and uses up to about 32 of them.
Both waits are longer by two round trips, and by the time that the frames should take. The peer drops the duplicates. Spare connections close after 10 to 20 s without use.

This keeps a lossy link usable for small frames. It does not make it wide, and it is slower to act in the first second of the loss. It does nothing for a frame of over 1 MiB, or for
the connections of clients, which is one reason why the node is still called sick. A node bounds the spare connections of all its links together, and a link that gets none waits for TCP.

### What is not sickness

| Case | Why |
| --- | --- |
| All nodes are slow together, or most are | No majority of peers is faster, and moving leaders would not help. If every sync takes over a second, each node does report `disk`, but it goes on leading and stays ready. |
| A node is slow from its own load | Windows in which it uses over three quarters of its processors do not count. Admission control deals with it. |
| One pause, however long | It spoils only one window. A long pause causes an election instead. |
| One bad link between two nodes | Neither node can tell whose fault it is. |

### Limits

- Only the packet loss that TCP cannot hide is noticed, and light loss takes longer than a second. The first such stalls are longer than the heartbeat
  timeout, so elections often take the node's leaderships first. The verdict keeps them from coming back.
- A sick node is a poor spare. If another replica of a range fails, every write and election of that range waits for the sick one. An election takes several of its syncs. So
  mend or drain the node, although checkout looks well. `node wait` holds back its peers' restarts meanwhile.
- One link cannot show which of its ends is at fault. So if a lossy node has only one peer left, it counts as well again after its probation.
- When packet loss begins on all of a cell's links together, and by chance only one node's links stall for the first half second, that node cannot be told from the only lossy one, and is sick for 5 s. That happened in 3 of 6,000 scripted runs.
- The first long stall of a saturated disk cannot be told from a fault, so one node may be sick for 5 s as heavy load begins.
- If one node of three has had a disk stall in the last 5 s, a second node's hung disk can take 1 s to notice.
- Waits for the disk are timed afresh after the event loop has been 500 ms late. If that happens every second, a hung disk is not reported, though the node
  loses its leaderships by falling silent.
- A node whose cgroup's quota is under one and a half processors looks short of CPU when its own load uses that quota up.

## What is assumed

- **At most f of a range's 2f+1 replicas have an old, empty or damaged disk at a time,** until they have caught up. That is
  one of three, or two of five. Beyond it, acknowledged writes can be lost, and if every copy goes back together nothing
  in the cell can tell, unless the range has split since. In a fleet, the other end of each stream can. During a move this holds for the old voters and for the new voters separately. A learner that loses its data before
  the joint configuration is committed counts only once the leader proposes to leave that configuration, and only if it is still empty then.
- **For the metadata range, a bad disk also counts among the voters that its node used to have,** until the node has had its map
  confirmed. No rule can avoid that: see journal/bugs/721.
- **A restarted replica counts as down until its peers show that its disk is not old.** One of three needs both of its peers; one of
  five needs three. A peer must first save which process it answers, so one whose disk hangs does not count. So if one of three is dead and another crashes, the range waits, and status says for whom. If too few of those peers
  have stayed up, the metadata range must answer too. After a planned stop, it is enough that the peers which were up then are still running, and make a majority with it.
  `cellstone node vouch` ends the wait and gives nothing up. `cellstone node trust` ends it for any disk, at the risk of losing writes.
- **A node's process does not go on from a snapshot of its memory.** It could not tell that from a pause, and would vote with an old log. See journal/6340.
- **A replaced machine that is still running, and has not heard of that, counts among the f old disks** while a peer of it is restored to a planned stop from before the replacement.
  See journal/5361.
- **Nodes that `node trust` gave up stay off, or are emptied.** A majority of them that starts again serves until it hears of the trust, and loses what it acknowledges meanwhile. It hears
  from a storage node that has seen the trust, which can take several seconds. In a fleet it also hears from the directory and the standbys, which grant it no lease, though a span with
  no standby needs none. While it is cut off from all of those, it goes on serving. No rule can avoid that:
  see journal/bugs/935. If you trust a disk from before an earlier trust, the cell time must also be later than it was then.
- **A founder has somebody to ask.** One that restarts before its cell has three domains goes on when every node in its map and
  every `--join` address has answered, and none knows more. If it has neither, it goes on when an empty node asks to join. A
  copy of its first disk could then start a second history, so give the founder `--join` addresses too.
- **`cell init` is not repeated on empty nodes that their cell cannot reach.** A node founds no cell if a `--join` address is silent or is in one, or if a
  member calls it in its first 1.5 s. If all of those addresses have lost their disks too, and no member calls, nothing distinguishes it from a new
  machine. Members call at most eight silent nodes at a time. See journal/bugs/877.
- **An address leads to one machine at a time.** A replaced machine that peers reach at its replacement's address is taken for a restored disk.
  It rejoins before it votes, and counts among the f old disks. See journal/bugs/876.
- **Nodes fail, but do not lie.** Checksums catch damage, not malice. security.md says who can become a node.
- **For dates to be right, at most one wall clock in a cell is wrong at a time,** by any amount, and the cell has at least three nodes. "At a
  time" means within a few seconds. Expiries, request IDs, cut-offs, the ends of jobs and loans, and certificates go by the cell time,
  which follows a majority of the clocks, right or wrong, unless they step by over 2 s. The cell time is then within 100 ms of the right clocks, plus a round trip and whatever
  the monotonic clocks drift. There is one exception: if the whole cell restarts and a node can reach only one other, it cannot tell whose
  clock is wrong, and uses the earlier time.

Between cells (P5 to P8, P15 and P20), and for the leases of tasks even in one cell (P11 and P19), all of that is assumed, and also:

- **No monotonic clock runs over 10% faster than another.** Leases and lags are timed by them. A paused process and a suspended machine are no
  exception, since the clock counts that time. A virtual machine can be frozen together with its clock. It then gives up its leases and permits
  as soon as its wall clock or any peer shows that. Only if most of a range's nodes were frozen together, with all their clocks, can they
  wake and act on a lease that has run out. Lags count a freeze too, after a restart as well. That fails only if most
  of a cell was frozen with all its clocks, since its nodes then see just what they would have seen with no freeze.
  clocks.md has the details.
- **Tasks run only while their cell's metadata range has a majority.** P13 says why.
- **A directory is not restored from copies of its disks while the original still runs.** The copy sees what it would see after a restart of the
  whole directory. So it may fail over a home that only the original can reach, and that goes on serving. See journal/bugs/743.
- **A cell that `cell forget` gives up, or that is failed over with `--stopped`, has stopped, and so has some silent cell if a failover or an adoption is given `--others-stopped`.** A running cell that nobody counts could confirm another's old map.
  A span with no standby needs no lease, so nothing can fence its home. If that cell is only cut off, the span has two homes
  until it is reconnected, and its keys are then kept for `cell salvage`. See journal/bugs/1224.
- **After the directory has lost data, an operator does not overrule a cell that is serving under a forgotten decision,** as with
  `cell vouch`. recovery.md lists the ways. Even then its writes are kept for `cell salvage`.

### What no rule can detect

journal/3000 has the argument.

## P4: one order of writes, and each request once

A failover that drops a write drops its retry record too. If its client sends it again, it is applied anew, so it is still
in the key's history only once.

## P8: a failover drops only what it said it might

A failover states each stream's cut-off and possible loss first. Whatever it drops lies after that cut-off, and after
everything that the new home was ever said or seen to have. The run of lost writes is no longer than was stated, or than
`--max-loss`. A loss that has no bound is refused, unless it is accepted as such. What is kept is a prefix of each stream, or a longer one of a span with a keeper. Spans that a partial failover leaves behind are cut separately by a later one. A write that waited for the standby is never dropped, unless that has gone back to older disks, and then the loss is unknown. Dropped writes never come
back, and if their cell does, `cell salvage` lists them all, and no others, or says that it cannot yet tell. After a restore, or a failover to a copy that may have a gap, it may be unable to tell for good, and then
lists kept writes too, and sets `uncertain`. It lists jobs too. If the backlog had overflowed, it leaves out only
the values of that time that were overwritten, or deleted on a full disk. Drains, failbacks and balancing lose nothing. Every retry and repeat of the command, status and the event log give
the same figures, and the command exits 0 only once the spans serve.

## P11: one instance of a task

That holds when a cell is restored from old disks too, with **one assumption: both copies of a job shard are not restored while a cell that has one of its tasks is silent.**
After a cold start, a shard asks every cell which of its tasks they have. If a cell gives no answer for 14.2 s, the shard goes by its own records.
It cannot tell that case from a power cut while an unrelated cell is down, and there P13 comes first.
A task that the silent cell still runs can then run twice, and `job stop` may miss it, until the shard asks again, as it does when it moves or has another cold start. So bring every cell back before such a restore.
A cell that stands alone has nobody to ask: stop all its nodes for 15 s before you restore it.

## P13: a lost task runs again within 30 s, or is queued

If there is room, a task whose machine fails runs elsewhere within 30 s of the fault. If not, status shows it as queued and
says why, and it starts once there is room, whatever larger job is waiting. *Room* is CPU and memory that no task has set
aside, on a node of the job's pool and region that reports and is fit. Tasks that are ahead in the queue get it first. **If a whole cell is lost, the 30 s start at the failover
command,** since nothing fails over unasked. The simulation asserts the 30 s for the schedules below. On real processes the drills report it, and `TestALostTaskRunsAgainWithin30Seconds` asserts it for the loss of one machine.

Tasks on healthy machines are not killed by low disks, nor by the loss of any minority of the metadata range's voters. That is any two machines, once the cell's domains allow five voters.
The ranges that hold the jobs are kept on the same voters.
**A cell whose metadata range has no majority runs no tasks,** until it has one again or is failed over. A voter that restarts counts as lost until it has rejoined. No
design that keeps P11 can do without some such majority: a node cannot tell a dead one from one that is alive beyond a cut, and is giving its tasks to others. See journal/bugs/1147.

**In these double faults no rule can tell a power cut from a restore, so the cell runs no tasks.** Its running ones are killed as their leases end. `cellstone status` names whom it waits for, and the command that ends the wait.

## P15: a backlog is never silent

With a link that is too narrow or dead, P5 to P8 still hold. Status shows the lag and the possible loss as they grow, the
home goes on serving, and the backlog drains when the link recovers. A range keeps at most `--backlog-size` and its newest entry for its standby,
and a node at most `--node-backlog-size` for all of them. Beyond that, the standby is backfilled again. A range's largest entry over 512 KiB does not count toward
`--backlog-size`, so one request never breaks a stream that keeps up (`TestOneEntryLargerThanTheBacklogLimitIsStreamed`). A stream that is behind and does not
advance is never called `flowing`. limits.md lists every queue. A table with a lag limit takes no write while it has one waiting that is older than the limit.
After a failover its promoted spans take none until they have a standby or a keeper, unless an operator has given up the last cell that could hold one
(`TestStoryAPromotedSpanWithALagLimitRefusesWritesUntilItHasAStandby`).

An open bug remains on a saturated link: a stream advances slowly while its ranges keep splitting (review-1045).
Another can cost a home its lease when a busy long link suddenly narrows, if that link is its only route to its standby and the directory (review-2501).

## P16: no stampede

**This is only partly kept.** Leases are kept, and a fleet recovers from the loss of a region with the load on. A new home keeps its traffic beside the flood that it takes over.
It also takes less of the flood when its stream is too much for its standby's cell.
But a cell with very slow disks can still refuse its own traffic for some seconds when the new backfills begin, and new standbys then take minutes: that is an open bug, review-1500.
The slowest refusals took 0.3 to 1 s. See the figures.

This is about speed too. The drills report each figure beside its target, which for a neighbor is a stricter 95%. `stampede` also fails if a neighbor keeps less than 90%, or if it finds no peak that fits.
The promise assumes that there was room for the cell's own traffic, and that refusing the rest does not
itself take all of the cell's cores. The lost cell's tasks start after the promotion, so P13's 30 s are counted from the failover command.

## P17: a failure does not stall checkout

This one is about speed, so it holds only while the machines have cores to spare. A node that is kept waiting for a core
becomes more patient with its peers and its disk (`TestStoryNodesThatAllWaitForAProcessorKeepTheirLeaders`). If it has hundreds of clients, it and its peers allow each other 600 ms of silence, until 3 s after it was last kept waiting.
Drills report the stalls. `TestAFailureStallsNoRangeForLongerThanPromised` asserts the limits
for a kill and for a dark domain, in most of its rounds. The other tests assert only that service resumes.

The drills have stricter targets than these limits. Their figures are usually well within both, but some kills have exceeded the promise.
A busy cell has also refused calls after a node with very many keys restarted.

## P20: cells are independent

A home goes on serving while it can reach the directory or its span's standby, however long the other is gone. With the
directory down, new clients start, and in a fleet of three or more, one cell at a time restarts. A stale route, even from a directory that has gone back in time, gets a
redirect or an error. A range that has its majority also serves while its own cell's metadata range has none, and through any one cut link.
recovery.md lists what waits meanwhile.

## P21: an old or empty disk catches up first

An old disk lists the voters of its own day, and the range may have moved since. So any copy of the cell's map is a reason to wait for the
voters that it names, and only a map that the metadata range has confirmed is a reason to act. A node creates or erases no replica by any other.
If a cell's disks are all restored from one snapshot, a node that kept a later map takes the restored one, and the snapshot's data is kept.

This costs availability in these cases. Status shows `waiting_for_peers`, `no_quorum`, `missed_split`, `cold` or `went_back`, and names what is awaited.

- If two of a range's three nodes restart together, or three of five, the range waits until the metadata range answers. In a fleet it also waits for other cells, as P20 lists.
- If most of a range's disks are empty, it waits for `cellstone node trust`, even if the survivor was its leader.
- A trusted range serves only once the metadata range has recorded the trust. If it missed a split, it also waits for the nodes that may have the part that split off.
- A replica that missed a split takes no snapshot while no running node has a later copy of the part that split off.
  Unless that part offers it a snapshot too, every 10 s, it also needs the word of the cell controller. So it may not catch up while the metadata range is down, or out of its reach. A range that needs it for a majority does not serve meanwhile.
- A range that has gone back to before a move, and has elected a leader without recording a trust, serves nothing until that leader's node is trusted.
- A range whose disks have all gone back to before a split that the map has serves nothing until it is trusted.

## P27: sold out means sold out

The drill and `TestCartSeeds` know only the answers, so they check only a loose bound: the carts that had begun could have taken so many units.
The model and its seeds see every write, and check the exact number.

## One wrong clock does no harm

One machine's wall clock may be wrong by a second or a year, either way, from before its node starts or from any moment after. That moves no
range's time, expires no key early, dates no cut-off, forgets no job, ends no loan, and makes nobody else's writes fail. The node stops
leading, and the status names it. It leads a range only while no other replica is fit to, as when the others are dead, behind, sick or
out of disk space, and it does no harm then either. Once its clock is right, nothing is left to repair. clocks.md explains how.

## The command line

### Every command

| Flag | Variable | |
| --- | --- | --- |
| `--token TOKEN` | `CELLSTONE_TOKEN` | Your token, which also says whether to speak TLS. Other users of a machine can see the flag, but not the variable. |
| `--timeout D` | | 10 s for a request, 70 s for `table create`, `alter` and `drop` in a fleet, 2 min for `cell failover` and `cell adopt`, 5 min for `dev up`, `fleet up` and `cell init`, 10 min for `cell salvage` and `node salvage`, 30 min for `node wait`, 24 h for `node drain`. |

A flag that is empty, as an unset shell variable leaves it, is refused with exit code 2. Only `--token`, `--join-token`, `--after`, `--read` and `--write` may be. Numbers are decimal, so `010` is ten.

Every file and folder is a path on this machine, except that a backup may be `s3://BUCKET/PATH`. Any other name that looks like a URL or a remote path (`gs://bucket/x`, `host:path`) is refused
with exit code 2; write `./name` if you mean a local path that has a colon.

| Exit code | Meaning |
| --- | --- |
| 1 | Not found, or a condition or check failed. Any other failure on this machine, such as that of a backup's disk, also ends so. |
| 4 | The outcome is unknown. A write may take effect, once, even later. |
| 5 | Standard output could not be written, as on a full disk, and is incomplete. The command may have taken effect. Stderr has the code `output_failed`, after the command's own error if it had one. |

A command that runs out of time while it waits for a change, a job or a loan exits 4, and the work goes on. There are two exceptions: `node wait` is a check, and exits 1, and
`job stop` exits 0 once the stop is on record. `node run` has exit codes of its own.

A crash ends a command with SIGABRT, which a shell reports as 134. Treat that, like any other signal, as an unknown outcome.

A command that repeats its request exits 2 or 3 only if no attempt can have taken effect. If it is refused after an attempt that got no answer,
or while it waits for the result of its own change, it exits 4. Commands about jobs, loans and cells go to another node if theirs stops answering for 5 s.

A missing key and a failed condition are answers, so they print their usual object and exit 1. Any other failure
prints this. Match on `code`, never on `message`.

### Keys

All of these take `--table`; the default is `default`. All but `locate` take `--cell`. Writes take `--wait-remote`, and
`--request-id TEXT`: for at least 12 hours, a repeat changes nothing and prints the first answer. An id that the command made is good for 10 minutes.

| Command | JSON |
| --- | --- |
| `get KEY [--remote] [--max-lag D] [--min-watermark W]` | `found`, `value`, `version`, `cell`, `epoch`; `expires` if it does |
| `scan PREFIX [--all] [--limit N] [--after KEY] [--remote] [--max-lag D] [--min-watermark W]` | `items` (each with `key`, `value`, `version`), `more`, `cell`, `epoch` |

- When `applied` is false, `version` and `value` are what the condition found in the key. A `txn` has them in its one result, which shows the key as the operations before it would have left it.
  In a `txn` that is applied, only a `get` and an `add` have a `value`.
- `add` counts a missing key as 0. Its `value` is a number; `get` reads the same key back as text.
- Deleting a missing key succeeds, with `found` false.
- `scan --all`, `export` and `import` work on a whole table. With `--all`, a scan has a `cursor` for `--after`, and no `cell` or `epoch`.
- `changes` lists what was written after a cursor.
- Without `--json`, `scan`, `changes` and `txn` print a line for each key, with tabs between its fields. A key or value is quoted and escaped as in Go if it
  starts with `"`, or has a tab, a line break or anything else that is not printable.
- Any other scan stays within one tag, so its prefix holds a whole `{tag}`. It lists every key unless you give `--limit`. Each
  page of 1,000 is a read of its own.

### Homes and standbys

| Flag | |
| --- | --- |
| `--wait-remote` | Succeeds only once the standby or a keeper has the write. With neither it is refused. If neither confirms in time it exits 4, and the home may show the write meanwhile. |
| `--remote` | Reads from the standby. The JSON also has `lag_ms`, `remote` and `watermark`. With no standby it is refused. |
| `--cell C` | Asks only that cell, and follows no redirect. It is refused (`not_home`) unless C is the home or, with `--remote`, the standby. A remote read at the home is an ordinary one, with `lag_ms` 0 and `remote` false. |

- A write's JSON has `lag_ms` too, unless the key has no standby. A failover could drop the writes within it.
- A remote read saw every write of its `epoch` with a version up to `watermark`. A long scan shows its worst page's lag.
- Two commands may reach different standbys, so the later can see less. `--min-watermark` prevents that.
- `locate` answers even if the home is dead, and then has no `leader` or `replicas`.

### Transactions

The file is YAML or JSON. Its keys share one `{tag}`. If every condition holds, all operations take effect at once;
otherwise none does, and `failed_op` is the index of the first that failed, from 0. An unknown field is an error.
So is one that is empty or null, as an unset shell variable leaves it, a condition that is `false`, and a ttl of zero.

| Field | |
| --- | --- |
| `key` | Quote it, because YAML gives braces a meaning. |
| `ttl` | For `put` and `add`, as in `90s`. |

### Carts

All of these take `--inventory`; the default is `default`. The guide says what they do, and has their codes.

| Command | JSON |
| --- | --- |
| `stock get ITEM` | `available`, `exact`, `unreachable` (the cells that were left out) |
| `cart hold ID ITEM=N... [--for 10m]` | `id`, `applied`, `state`, `lines` (each with `item`, `quantity`), `order`, `duplicate`; `expires` for a hold |
| `cart get ID` | The same; `shard_closed` if the cart may be out of date |

With `--customer`, a command fails as `wrong_customer` unless the id was made for that name. `place` and `cancel` then change that customer's keys, in the order of these flags: `--put K=V`, `--put-if-absent K=V`, `--delete K`, `--if-absent K`, `--if-present K`, `--if-value K=V`,
and `--add K=N`, which `--min` and `--max` may follow. `--ttl` is for them all.

With exit code 1, `applied` is false and `reason` is `sold_out`, `cart_ended`, `cart_not_found` or `condition_failed`. The first comes with `item` and `available`, and the last with `failed_op`.
After exit code 4, run a cart's command again as it is. An order that is not UTF-8 comes back in `order_base64`.

### Jobs

jobs.md explains them. A state is `queued`, `running`, `succeeded`, `failed`, `stopped` or `unknown`.

| Command | JSON |
| --- | --- |
| `job run FILE`, `job run --name NAME [--pool P] [--count N] ... -- COMMAND...` | `name`, `change` (`created`, `updated` or `unchanged`), `home`, `standby`; `scaled_to` if a count from `job scale` holds |
| `secret put NAME [FILE] [--job J] [--submitter T]`, `secret delete NAME` | `name`, `changed`, `jobs`, `submitters`, `unreached` |
| `secret list` | `secrets`, each with the first four of those |
| `quota set TEAM [--cpu N] [--memory SIZE] [--max-priority P]`, `quota delete TEAM` | `team`, `cpu`, `memory`, `max_priority`, `unreached` |
| `job stop NAME [--detach]` | `name`; `state` once it has ended |
| `job logs [-f] NAME` | See tasks.md |

- `job run` returns once the job is accepted. A job is `queued` while none of its tasks runs and some wait to.
- `silent` names cells that did not answer. Their jobs may be missing, and their tasks are `unknown`.

### A fleet on real machines

deploy.md has the steps: `cellstone fleet prepare FILE`, `cellstone node run` on each machine, and then `cellstone fleet up FILE`.
A node that starts later joins by itself.

Each flag of `node run` is also a variable (`--data-dir` is `CELLSTONE_DATA_DIR`) and a line of the YAML file in
`--config` (`data-dir: /var/lib/cellstone`). Flags beat variables, which beat the file. The node refuses to start if a setting is blank, null or zero, or holds
an unexpanded `${VARIABLE}`: leave it out for its default. A size has no comma, and needs a unit unless it is at least 65536. SIGTERM is a
planned stop: the node hands its leaderships over and exits with 0.

| Command | |
| --- | --- |
| `fleet prepare FILE [--folder DIR]` | Writes every node's files from a fleet's description: `nodes` (`name`, `cell`, `addr`, `folder`) and `join_expires`. |
| `fleet up FILE [--folder DIR]` | Founds what was never founded, and waits until the fleet has settled: `verdict`, `cells`, `nodes`, `addr` and the admin's `token`. Both commands use the folder's token unless `--token` is given, and ignore `CELLSTONE_ADDR` and `CELLSTONE_TOKEN`. |
| `cell init [--nodes 3]` | Founds one cell, and returns when its nodes are live. |
| `status` | A verdict, then whatever is stuck and what it waits for. It answers without a quorum, and exits 0 if any node does. |
| `ranges [--table T] [--cell C]` | Each range, with its leader and replicas. |
| `endpoints` | `console`, `http`, `grpc`, `redis`, `metrics` and `token` of a live node, and `nodes` (each with `name`, `cell`, `addr`, `state`). The console's link holds the token; see monitoring.md. |
| `table create NAME [--replicas 5] [--feed D] [--per-cell]`, `table list` | Creating the same table again is no error. |
| `table alter NAME FLAG...`, `table drop NAME --yes` | See tables.md. `alter` prints the new policy, as `table list` does. |
| `table alter NAME --feed D`, `inventory alter NAME --feed D` | Keeps a change feed for D, or none for 0. Lists give that as `feed_ms`. |
| `inventory create NAME [--shards 1] [--keep 1h] [--replicas 5] [--wait-remote] [--no-standby] [--feed D]`, `inventory alter NAME --wait-remote[=false]`, `inventory list` | See inventories.md. Each of `inventories` has `name`, `shards`, `keep_ms`, `replicas`, `wait_remote` and `no_standby`. |
| `node drain NODE [--detach] [--cancel]` | Moves every replica off, and shows progress. The drain outlives Ctrl-C. Here and below, `NODE` may be `CELL/NODE`, and must be if two cells use the name. |
| `node remove NODE [--accept-loss]` | Forgets a node that holds no replicas and no checkpoints, and shuts it out. A node that is down, and may have writes that a trust gave up, needs the flag. |
| `maintenance start [CELL/]DOMAIN --for D`, `maintenance end [CELL/]DOMAIN` | Moves leaders off a domain, and holds back its repair. |
| `node accept-time NODE --clocks-are-right` | Says that most wall clocks of the node's cell have the true time, when status reports `time_in_doubt`. The cell then follows them, and keys whose ttls have passed by them expire for good. It prints the node's new `time`. It is refused with `not_confirmed` without the flag, and with `no_say_in_time` by a node that holds no replica. It is safe to repeat. |
| `node vouch NODE... --not-restored` | Says that these nodes of one cell have the data folders that they stopped with. That ends their wait for a peer that has not come back from a crash or a power cut, and loses nothing if those folders are whole. It is refused with `not_confirmed` without the flag, and with `disk_not_intact` by a node that has found its disk emptied or damaged. It is safe to repeat. |
| `node trust NODE --accept-loss` | **Can lose acknowledged writes.** Ends a restarted node's wait for peers that are gone for good. Try `--dry-run` first, which lists every wait that it would end on that node. It never uses a learner's copy. |
| `node trust NODE --adopt [--range ID] --accept-loss` | **Can lose acknowledged writes.** Also replaces the voters' copies of a range by the one that the node has as a learner. `adopt` lists the ranges. It is refused with `nothing_to_adopt`, or with `several_to_adopt` if `--range` is needed. |
| `node salvage NODE [--checkpoint ID] [--all] [--forget]` | `writes`: the rows in the node's checkpoints that their tables lack or have otherwise, as `cell salvage` gives them, with `expires` for a row that has a ttl; perhaps `maybe_deleted`; and `checkpoints`. With `--checkpoint ID --forget --accept-loss`, it deletes one unread. |
| `init [--authority DIR] [--join ADDRS \| --directory ADDRS]` | Makes a fleet's authority: `authority_hash`, `token`, `join_token`, `join_expires`, `join_command`. |
| `token create NAME --role R... [--pool P] [--ttl D]` | Prints only the token. In JSON: `token`, `id`, `unreached`, and for the role `join`, `join_command`. |
| `token list`, `token revoke NAME\|ID\|TOKEN [--job\|--node]` | `tokens` have `id`, `name`, `roles`, `created`, `expires` and `state`. See security.md. |
| `events [--limit N] [--since D]` | The dangerous actions, and who took them. |
| `bench checkout`, `bench merge` | See benchmark.md. |
| `drill NAME`, `drill list`, `drill record`, `drill check` | See drills.md. |
| `version` | `version`, `commit`, `protocol` (between nodes), `client_protocol`, `go`. See upgrade.md. |
| `completion bash\|zsh\|fish` | A script for the shell, as in `source <(cellstone completion bash)`. It completes the names of nodes, cells, tables, jobs and loans too. |

The JSON of `status` has `verdict`, `settled`, `repair_bytes`, `elections`, `problems`, `cells` (`name`, `region`,
`ranges`, `quorum`, `can_lose`) and `nodes` (`name`, `cell`, `domain`, `pool`, `addr`, `state`, `replicas`, `leaders`,
`bytes`). A state is `live`, `suspect` or `dead`. A sick node also has `sick`, and one that does not keep its tasks apart has `task_exposure`. In a local fleet each node also has `data_dir`, and the `pid` that it
last ran as. Each cell's `load`, and a fleet's `headroom`, are in overload.md.

### Many cells

cells.md and recovery.md explain these, and what `status` adds in a fleet. tables.md does so for `table create`. A cell that stands alone refuses them (`stands_alone`).

| Command | |
| --- | --- |
| `spans [--table T]` | Each span, with its home, standby and epoch. |
| `cell failover CELL --max-loss D [--dry-run] [--partial] [--accept-unknown-loss] [--stopped] [--others-stopped]` | **Can lose acknowledged writes,** up to D of them. Promotes the standbys of the cell's spans, and exits 0 once they serve. A repeat gives the same figures. With `--stopped`, no restart waits for the cell. If only one cell answers, it needs `--others-stopped`. |
| `cell policy --not-restored --for D \| --off` | Gives or withdraws the standing word that no disk will be put back, in every cell and the directory. It can go with a standing order, and a plain `--off` withdraws both. It exits 4 with `not_finished` if some cell could not be told. JSON has `standing_words`, as in `status`. |
| `cell policy [--failover-after D --max-loss D --for D] [--off]` | **Can lose acknowledged writes,** as a failover can. Gives, withdraws or shows the standing order to fail silent cells over. |
| `inventory check NAME [--repair [--accept-loss]]` | Checks the stock against the carts. It prints `balanced`, `repaired`, `items`, `unchecked`, `closed_shards` and `imbalances`, each with `item`, `reason` and `oversold`. **A repair stops sales while it runs.** |
| `inventory reopen NAME CELL [--accept-loss]` | Exits 0 once the cell's `shards` are open after a failover. The flag **gives up their dropped orders.** |
| `cell adopt CELL [--not-restored] [--others-stopped]` | **Clients no longer see the writes that the cell has lost.** Lets a cell that went back serve from its older data, in a new epoch, and exits 0 once it does. Prints the `spans`, and in `kept_in` the cells that keep those writes for a salvage. `jobs_moved_to` names any cells whose later copy of jobs takes over instead. With `--not-restored` it opens a cell that has only restarted. That drops no write, but leaves the spans with no standby for a while. A `repeat` changes nothing. It is refused with `not_behind` if the cell lacks no write, and with `not_ready` while a standby is comparing, or none has. If only some have, their spans are adopted, and it ends in `not_serving`, with the reason in `waits_for`. If no second cell can store the adoption, it ends in `not_serving`, and the spans stay closed until one does, or until you add `--others-stopped`. |
| `cell salvage CELL [--forget] [--allow-uncertain]` | `writes`: the writes to keys that a failover or an adoption dropped; `jobs`; `partial` and `uncertain`; after a restore, perhaps `maybe_deleted`. See recovery.md. |
| `cell drain CELL [--detach]`, `cell failback CELL [--detach]` | Moves its spans away, or back, and loses nothing. A drain also waits for the cell's tasks to exit. Both outlive Ctrl-C. |
| `cell forget CELL --accept-loss` | **Can lose whole spans.** Retires a cell that is gone for good, gives up its dropped writes, and empties the spans that have no other copy. |
| `cell vouch CELL --accept-loss` | **Can give a span two homes.** Ends a restarted directory's wait for a cell that has stopped, until its next restart. |

### Backups

`backup create DIR [--rate SIZE]`, `backup verify DIR` and `backup restore DIR [--rate SIZE] [--dry-run] [--table T [--as NAME]]` copy every table to a folder or a bucket, and
back into any fleet. `backup abandon` gives up an unfinished restore. They wait for a week, unless you give `--timeout`. backup.md has their JSON and codes.

### Loans

`loan create NAME --nodes N --for D [--grace D] [--wait]`, `loan return NAME [--wait]`, `loan status NAME` and `loan list` lend batch
nodes to checkout. loans.md has their JSON and codes. In `status`, a lent node's `pool` is `checkout`, and it has a `loan`.

### Local fleets

`cellstone demo` runs a shop on a fleet of its own, kills a rack, checks the books and cleans up. It prints a link to that fleet's console.
It then places carts in a fleet of three cells while one is dead, and reports those as `dead_cell` and `carts`.

Cells go round three regions: `east-1`, `west-1`, `north-1`, `east-2` and so on. The directory has three processes in each
region. With `--cells 1` the cell stands alone, unless you add `--directory`. The fleet is up once every node is live and
every span serves and has its standby. In a large fleet, an idle process takes about 25 MB and a thirtieth of a core. On 32 cores,
9 cells of 30 nodes start in under a minute, and 27 cells of 38 do not start. Each node takes 95 MiB of the disk from the start, for its
reserve. So a fleet of more than 64 nodes runs them with `--no-disk-reserve`.

Run on a fleet that exists, `dev up` makes it whole: it starts and resumes nodes, ends all faults, and waits for the fleet
to settle. Data and ports stay the same. `--node-flag=--dead-after=10s` gives every node a flag. Several fleets can run
at once, each with its own `CELLSTONE_DIR`.

A TARGET is a node (`east-1-n1`), a domain (`east-1/rack-1`), a cell (`east-1`), a region (`east`) or `directory`. A region
includes its nodes of the directory. Give several to hit them together. None of these needs a quorum.

| `cellstone dev ...` | |
| --- | --- |
| `down [--destroy]` | Ends every node and task. The data stays, unless destroyed. |
| `list` | Addresses, processes and logs. A process is `running`, `paused`, `exited`, or `throttled` by `dev slow`. In JSON, `throttled` is a field of its own, and `process` is the state at that instant. |
| `add [--nodes N] [--cell C] [--domain D] [--pool P]` | Starts more nodes. |
| `add-cell [--region R]` | Starts one more cell. Spans then move to it by themselves. |
| `kill TARGET`, `stop TARGET` | A crash; a planned stop. Both wait for the exit. The node's tasks run on until their leases end. |
| `pause TARGET`, `resume TARGET` | Freezes and wakes a node, but not its tasks. |
| `kill`, `pause` or `resume` with `--machine` | Its tasks and their supervisors too, as when a whole machine dies or freezes. |
| `restart TARGET` | Kills those that run, and starts them all. It does not wait for them to catch up. |
| `cut TARGET [--from TARGET] [--one-way]` | A silent cut. One way, the target still hears but is not heard. Cuts add up. |
| `link CELL CELL [--delay 40ms] [--loss 1%] [--rate 1mbit]` | A slow network. See below. |
| `disk TARGET [--hang] [--sync-delay D] [--fail-syncs] [--read-delay D] [--fail-reads PATTERN]` | A broken disk. The pattern matches file names, as in `*.sst`. With no flag, it works again. |
| `disk TARGET --full`, `--capacity SIZE`, `--free SIZE` | A disk with no room, so much in all, or so much more. |
| `clock TARGET OFFSET` | Steps the wall clocks of nodes to the true time plus an offset, as in `24h`. Put `--` before a negative one. The machine's own clock is not changed. |
| `slow TARGET...` | Makes nodes slow but alive. They run for 10 ms in every 40 (`--run`, `--period`), or have a slow disk (`--sync-delay 50ms`) or a lossy link (`--loss 10%`). The limit on CPU ends at a pause or a restart. See sick nodes. |
| `heal` | Ends every cut, link setting, slowdown, disk fault and clock fault. Until then they outlast restarts. |
| `wipe TARGET` | Empties disks, and kills tasks. Nodes that were running restart, and dead ones stay dead. A cell that is wiped whole is not founded again. |

### Slow links

An end is a cell, a region or `directory`. Each figure holds for each direction, and the rate is for all connections
together. A setting replaces the last one for the same ends, and with no flag it only does that. Where settings overlap,
the latest counts and the others are ignored. They apply to open connections, and not to the command line's own.

The answer says which of two methods was used (`method` in JSON).

- **netem**, if you are root, `tc` is installed and the kernel has netem. The fleet puts a queue on the loopback device,
  which slows only its own ports, and removes it on `heal`, `up` and `down`. One fleet at a time can have it.
  `dev up --netem=false` keeps the device untouched.
- **user space** otherwise. A lost packet holds up its connection for as long as TCP would take to resend it. TCP would
  also slow down afterwards, and this does not, so a lossy link carries far more here than a real one would.

## Limits

Whatever a node admits can be committed, streamed to a standby, backed up and restored. And no fault makes a queue or a backlog grow
without bound. This page lists the limits that make both true. api.md and carts.md have the ones that a caller needs to know.

### What one request may store

- While a backup is running, the rows that it replaces or deletes, if they are older than the backup. The range keeps them aside.
- If it writes, its answer, with the values that it read, or the one on which its condition failed. The range keeps that in a retry record, to give to a retry.

The limit is met only by transactions on several large values. Any request on one key fits, and so does any request of puts that
replaces values no larger than its own. With values of 1 MiB, one transaction can do this much:

A request that would store more is answered `bad_request`, with a message that says which part was how large. It has changed nothing.
Split it, or wait for the backup to end and send it with a new request id: the old id keeps getting the first answer. Through Redis, a
pipeline is split as far as it needs to be, while a transaction, or a single `DEL` of many keys, gets `ERR`.

### Queues and backlogs

One fault often fills the queues of all of a node's ranges at once, so each has a limit for the whole node too. Several of those are an
eighth of `--memory`, or 256 MiB by default. The limits that callers can fill also have a limit on their sum.
The others are filled by different faults, and their sum has no limit. Those marked † are lower on a small node.

### In memory

**A stream's receiver** goes beyond its part only where it could otherwise never advance. It may always have the segment that it is applying
(about 4 MiB, or all that it held for one instant). For the entries that hold its watermark
back, it may have another quarter of its part, or one entry if that is more. If they need more than that, as when every range wrote a large entry at
the same instant, it spills them to rows in its own cell, and reads them back one at a time.
A receiver's part shrinks when its node gains a stream. One that is stalled with more than its part then starts again, and a broken one frees all its memory.
The pages of a node's backfills take up to a sixteenth of `--memory` besides, and one page more for each range.

### All callers together

The listeners' limits add up to more than a node has, so that each listener can be busy while the others are not. A node therefore also adds up what it holds
for each connection: 64 KiB for the connection itself, and its frames, answers, questions, calls, replies and Redis commands. The limit for the sum is **a quarter of `--memory`**.
Callers without a token have what the others leave of it, and always a sixteenth, so the sum can pass the limit by that much.

| When | The node |
| --- | --- |
| Callers with tokens hold thirteen sixteenths of it | Keeps only the reserves open. A token that holds an eighth of a listener's limit is refused there as `overloaded`, and other tokens are served. Questions about routes are answered at once. |
| Callers with tokens reach it | Closes connections until a sixteenth is free. The token that holds the most loses its largest connections. |
| Callers without a token pass their part | Closes the oldest of their connections. They cannot have a token refused or closed. |

Idle connections take twelve sixteenths if the node has as many as it allows. Such a node serves a steady load, but refuses gRPC and JSON calls sooner when they pile up during a stall.

A third of `--memory` † is the cache. The rest is for the requests that wait at ranges and for the disk, for closed connections whose work has yet to end, for the node's own work, and for the garbage collector.
Nodes were measured under twelve rounds of floods of reads and of 1 MiB writes on every listener at once, after their caches had been filled.

| `--memory` | Connections in each round | Peak | Runs |
| --- | --- | --- | --- |
| 256 MiB, the least | 4,383 | 217 to 234 MiB | 4 |
| 512 MiB | 8,766 | 385 to 400 MiB | 2 |
| 2,048 MiB | 13,149 | 1,384 MiB | 1 |

Each peak includes 37 MiB of the program's own file, which is page cache. The program was built with cgo, and the floods used no TLS. See the journal.

Three things are outside the sum. One is other nodes, and in a fleet with no secret at all, every caller counts as a node. One is the 128 MiB for the requests that only an admin may make,
which a restore needs; a node with under 1 GiB has no room to spare for those during a flood. The last is what the kernel keeps in the buffers of sockets.

### Small nodes

The program's file, and the limits that must hold one largest request, take the same from any node. So under 512 MiB, the cache, the memtables and the limits marked † are fractions of less than `--memory`:
of 128 MiB for a node with 256 MiB, and of 1.5 MiB more for each further MiB. The smallest node thus has a cache of 43 MiB, and keeps 16 MiB of requests at its ranges.

### On disk

| What is kept | Limit for each | Limit for the node | At the limit |
| --- | --- | --- | --- |
| The backlog: entries that a standby lacks | Range: `--backlog-size`, 2 GiB (at least 1 MiB), not counting its newest entry, or its largest over 512 KiB | `--node-backlog-size`, a quarter of the disk | The backlog is dropped, status calls the stream `broken`, and the standby is backfilled again. Writes go on. At the node's limit, that happens to each range with more than an equal share of it, whichever node leads the range. |
| A keeper's log | Span: the writes that its standby lacks, compressed | `--keeper-log-size`, a sixteenth of the disk, for the logs that it leads | The logs with more than an even share are full. Their writes that wait need the standby, until that has caught up. |
| The delete log | Range: the deletes that its standby lacks, and the unconfirmed values that are gone | `--min-free-space` | Writes are refused as `disk_full`, until a standby has caught up. |
| The Raft log | | `--log-size`, 512 MiB, or eight times that while a snapshot needs it, plus the size of a range that is being copied in pieces if the disk has room | The oldest entries are dropped, and a replica that needed them gets a snapshot. |
| Rows kept for a backup | Range: one old copy of each row | `--min-free-space` | Writes are refused as `disk_full`. The rows go when the backup ends, or two minutes after it was last heard from. |
| Retry records | Range: those of the last 10 to 15 minutes (a tenth more in a standby), and for callers' own ids, up to 264 bytes of each from the last 13 to 20 hours that the range has run | `--min-free-space` | Writes are refused as `disk_full`. |
| A change feed | Log, of which a range has about one: the table's `--feed`, or 4 GiB | 4 MiB for each log whose range refuses writes as `disk_full` | The oldest changes are dropped, and a consumer that needed them gets `cursor_too_old`. |
| The last segment of each stream | Stream, and each of its partitions: one | That for each stream | The next segment replaces it. |
| Entries that a stream's receiver has spilled | Range of the home: one entry | That for each range that is copied to the cell | They are deleted once all have been applied. |
| The records of tasks, which the scheduler also keeps in memory, at about 300 bytes each | Job: 100,000. Each 256 bytes of its template count as one more. | Cell: 500,000, of which jobs of the batch pool may fill 400,000. Checkout's may always have 100,000. | Jobs are refused as `too_many_tasks`. A failover is not, and other cells pass tasks on until there are a million. Ended jobs make way. |
| Active cells | Fleet: 256, one for each part of the table of jobs | | Another cell is refused as `too_many_cells`. Drained and failed cells do not count. |
| The event log | | 5,000 events about jobs and joins, and 5,000 others | The oldest are dropped. |

A range whose span is moving has two secondaries, and may keep its limit for each. Once an old home has learned of a failover, what it keeps is not counted,
and is never dropped: it no longer grows, and it holds the writes that `cell salvage` lists. If it had dropped its backlog before that, salvage
lists its delete log and its rows instead, and says that the list is partial. The files and the output of tasks have
limits of their own.

### The delete log

A home logs each delete until its standby has it, so that a salvage can list it even after the backlog has overflowed. If a value is deleted or expires before the standby has it,
the log keeps that too. A delete takes its key and 21 bytes before compression, and a value about as much as its row did. With a healthy standby the log holds a few seconds.

**While a standby is down, keys that are written and then deleted, or that expire, go on taking space.** So plan for a queue or a table of sessions as if it only grew, for as long as you would leave a standby down.
The space is freed once the span has a standby that has caught up. It is also freed once no copy is left that a failover could promote: after `cell failover` of the lost standby, and then `cell forget`.

A delete is never refused for the log's sake. So the log leaves out the deleted value on a disk that refuses writes, and where a request's values would pass the 4 MiB that it may store. The delete itself is always logged.
