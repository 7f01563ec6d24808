# Details that left the operators' guides

When [the manual was cut](6850-a-manual-that-people-finish.md), these passages were dropped or shortened. They give internals, reasons and the rules for rare corners, as those stood then,
under their old pages and headings. Some are partly in the manual still. Where the two differ, the manual and the code are right.

## Backups

Standbys guard against losing a cell. A backup guards against what they would faithfully copy, such as a bad release that
overwrites orders. It goes to a folder on the machine that runs the command, or to a bucket. It holds every key in the clear, and only a folder's owner can read it.

`create` and `restore` need an admin's token, and appear in `cellstone events`: as `accepted` when they begin, and as `backup created` or `backup restored` once they are complete.
Give `--addr` several nodes, in different cells, so that one may die or lose a link.

### What a backup holds

- **If A was acknowledged before B was sent, it never has B without A,** in whichever ranges and tables of a cell they are.

The last rests on what a standby's prefix does:

A range's clock is its leader's cell time, as read when the leader began its present turn of work. So keep the nodes within
100 ms of each other; `status` reports `clock_offset`. One wrong wall clock does not affect a backup. If most of a cell's clocks have
once jumped ahead together, its ranges stay ahead, and a backup raises all others to them. They then differ by as long as it took to tell them all.

| | After a restore |
| --- | --- |
| Expiry | The same moment. A key whose time has passed is left out. |
| Versions | New, and above all that the backup's keys had. A condition on an old version fails, so clients must read again. |
| Tables' policies | The same, if they fit. |
| Inventories | The same carts and settings. The stock is repaired to agree with the carts. |
| Your own request ids | Remembered for the time that they had left, as after an outage. A retry of a write that the backup has gets its first answer, with the old versions, and a retry of a later write is applied. If a table changes its kind, or a shared one its name, a retry of a write that the backup has is answered `request_id_too_old` instead, and not applied. A backup made by a release up to `8defe093` has none. |
| Ids that an emptied table remembers | A retry of one that the backup lacks is answered `request_id_too_old`, and is not applied. So is one that a client used while the restore was stopped before its first key. To have such writes applied, drop the table before the restore. |
| Tokens, certificates, events | Not there. They belong to the old fleet, and a backup should neither carry its secrets nor bring back a revoked token. |

### Create

The destination must be new or empty. Any URL but `s3://`, or `host:path`, is refused with exit code 2.

Nothing is paused. Until the backup ends, the first write to each older key keeps the old value aside, on every replica. So leave
disk for a second copy of the keys that change meanwhile; a hot key costs one copy, and a new key none.

It reads 64 KiB at a time, as batch work, and at most `--rate` (32MiB) a second from each cell. Where clients are feeling the load, it
takes an eighth of that. The command holds a few pages for each cell in memory.

| If meanwhile | Then |
| --- | --- |
| A leader changes, a range splits or moves, or a node or a rack dies | It goes on, with the same cut. |
| A range or a cell is out of reach for over 100 s | It can fail with `unavailable` or `cut_lost`, and does after 2 minutes. |
| A span moves before it has been read, as in a drain | It starts again, with a later cut. |
| A span is failed over or adopted before it has been read | It fails with `cut_lost`, because a later cut could lack acknowledged writes. |
| A table is created before the cut has passed | It takes a later cut, which has that table. |
| The directory is down | One that is reading goes on. One that has yet to read waits 2 minutes for it. |
| Another backup starts | That one is refused, with `backup_running`. |
| The command is killed | Its folder has no manifest, and is refused as `backup_incomplete`. The ranges let go within 2 minutes. |

A backup that fails exits 3, or 1 if its own disk did, and leaves the folder empty. One that exits 0 has been synced.

### In a bucket

The nodes of each cell upload its rows in parallel, one node for each 8 MiB of `--rate`, and at most one for each range. So the nodes must reach the storage,
and the command must reach the nodes. Only the command needs the credentials: it gives a node a signed URL for each piece of 8 MiB.
It reads the variables and profiles of the AWS tools, with roles and web identities, and renews a role's keys as they expire. It never asks a machine's metadata, nor for a one-time code.
It needs the rights to list, get, put and delete objects, and to abort uploads.

The storage checks each piece against its MD5 sum. A piece that is damaged, or whose node or connection fails, is sent again by another node.
Any other request is made again if its answer is lost, or if nothing arrives for a minute. A refusal by the storage ends the backup with `storage_failed`.
One range may give up to 195 GiB, or 70 GiB on storage that takes only pieces of one size, such as Cloudflare R2.
A command that is killed leaves unfinished uploads, so give the bucket a lifecycle rule that aborts them. The objects are the files of a folder, and can be copied to or from one.

### Verify

It reads every byte, and exits 1 unless the backup is whole: with `backup_damaged`, `backup_incomplete`, or `unknown_format` if
a later version wrote it. Run it after you copy a backup. Checksums find damage, not forgery.

### Restore

Start a new fleet, restore, and only then start its clients. A lone cell's backup fits a fleet of many cells, and the reverse.
`--dry-run` makes the checks and stops. Nothing changes if:

| Code | Exit | |
| --- | --- | --- |
| `backup_damaged`, `backup_incomplete`, `unknown_format` | 2 | All of the backup is verified first. |
| `table_not_empty` | 3 | One of its tables has keys in the fleet. Other tables do not matter. |
| `restore_unfinished` | 3 | Another backup is partly restored. Finish that, or give it up with `cellstone backup abandon`. |
| `restore_overtaken` | 3 | Another restore finished while this one was checking the fleet. |
| `policy_does_not_fit` | 3 | See below. |
| `too_few_domains`, `no_cell` | 3 | The fleet has too few nodes or domains for a table's replicas, or no cell for the standbys of a table with a lag limit. |
| `unconfirmed` | 3 | The directory has restarted, and has yet to hear from a cell. |

**If a restore is interrupted, run it again.** The fleet remembers which backup it began, even if its directory is replaced, and takes that one although its tables
now have keys. A restore never replaces a key, and counts as `kept` those that clients have given another value. It does not keep clients out, and they would see tables that are half full.
Once a run has exited 0, nothing that an earlier run or a paused node still has to load can bring back a deleted key. An earlier run that notices exits 1 with `restore_overtaken`. It may have stored some of the keys, and nothing more is needed.
Until it is finished or abandoned, `table drop` is refused with `restore_unfinished`: for every table, or with `--table` for that one.

It is paced as a backup is, and slows for standbys that fall behind. It exits 0 only once every key is in its home and in that home's standby, so a failover
afterwards drops none. If a span is failed over or moved meanwhile, its keys are loaded again. So are keys that a cell loses by
going back, which the restore finds by reading a sample at its end. If a standby makes no progress for 2 minutes, the
restore exits 4 with `interrupted`; run it again once that stream flows. That includes a standby that has yet to be backfilled. One whose cell has itself been failed over is waited for only while it
advances, and one that no cell may hold is not waited for. In those two cases a notice says that keys are left in their home alone.

### One table

`--table orders --as orders-monday` verifies and restores only that table, under the new name, while the fleet serves its other tables.
Compare the two, or copy keys back with `export` and `import`. Without `--as`, the table keeps its name. An inventory comes back only with the whole backup.

### Policies

| The table | It gets |
| --- | --- |
| Has regions, of which the fleet has none | Refused. Keys never leave their regions unasked. |
| Goes to a cell that stands alone | Only its number of replicas. |

### JSON

All three print `id`, `cut` (a time), `cut_version`, `tables`, `keys` and `bytes`. A restore adds `restored`, `resumed`, `created` and `kept`.
Progress goes to stderr, once a second. The files are described in formats.md.

### Limits

- While a backup runs, the old values that a request replaces or deletes count toward what it may store.
  So one transaction can then delete only 4 MiB of values.
- A page holds a whole row, and is waited for as long as it is moving, up to 2 minutes. Four pages from a cell share its link, so with
  values of 1 MiB a backup needs about 300 kbit/s from each other cell, besides what the streams take. On a narrow link it slows those streams.

## Deploying on real machines

This sets up a fleet in three regions, or one cell that stands alone, with TLS, from one description. A cell that has stood alone cannot
take its tables into a fleet, except by a backup. security.md explains the keys and tokens.

### What you need

- Linux 5.7 or later, root, and a local disk at `/var/lib/cellstone`. A node aims to keep within 2 GiB of memory, unless `memory` says otherwise. That is not a hard limit, so leave room.
- Clocks within 100 ms of each other. NTP does that. A cell tolerates one that is wrong by any amount.

Put the program on the workstation, and the program and its systemd unit on **every machine**. Do not start it yet.
With Go 1.26, `scripts/release` builds a Debian package that has both:

On other systems, install the two files:

Below, "start the node" means this, and `journalctl -u cellstone` shows its log:

Without systemd, run `nohup cellstone node run --config /etc/cellstone/node.yaml >> /var/log/cellstone.log 2>&1 &` instead.

### How a node ends

| After | The process | The unit |
| --- | --- | --- |
| SIGTERM or SIGINT | hands its leaderships over, and exits with 0. If its files cannot be closed within 30 s, it exits with 1. A second signal ends it at once. | restarts it, unless `systemctl stop` sent the signal |
| Any other failure, such as an address that is in use or a lack of memory or open files | exits with 1 | restarts it |
| A failure of its disk | starts again by itself, with the same pid | |
| A crash, or SIGQUIT | prints every goroutine's stack, and dies of SIGABRT. It writes no core file. | restarts it |
| SIGKILL, as from the kernel when memory runs out | dies | restarts it |
| SIGHUP, SIGUSR1 or SIGUSR2, or a reader of its log that stalls or is lost | serves on. Up to 4,096 lines wait for a stalled reader. The rest are dropped, and the log later says how many. | |

### A node's second process

On amd64 with Linux 5.9 or later, each node starts a child named `exit-helper`, which lets its peers notice a crash sooner.
It needs no setting and no change to the unit, and it exits when the node does. On other machines the node logs that it has no helper, and runs without one.

- It shows the node's command line, so `pidof cellstone` and `pgrep -f` list both. `pgrep -x cellstone` leaves the helper out.
- It shares the node's memory and shows the same resident size. Do not add the two.
- It ignores SIGTERM. If it is killed with SIGKILL, the node logs the warning "the exit helper has ended" and runs on. The helper stays `<defunct>`
  until the node restarts. Until then, peers may notice a crash of that node only by their heartbeat timeout.

### Describe the fleet

- A cell or the directory may have `settings` of its own, which beat the fleet's. On a machine, flags and variables beat both.

### Afterwards

**Put the folder `cellstone-fleet` away,** where you keep secrets. You need it again to change the fleet. If you revoke its admin token, give the `fleet` commands another with `--token`.

| To | |
| --- | --- |
| Add a node or a cell | Add it to the description, and repeat the three steps. `fleet prepare` gets a new join token from the fleet if it needs one. |
| Remove a node | `cellstone node drain NODE`, and then `cellstone node remove NODE`. It is shut out, and exits. Then take it out of the description, which by itself removes nothing. |
| Restart or upgrade nodes | See nodes.md. |

### Without a description

If another tool writes your machines' settings, use the commands that `fleet` is made of. The files that `fleet prepare` writes show what each node needs.

### If something is wrong

| It says | |
| --- | --- |
| `its join token was turned down` | The token has expired, was copied in part, or is older than the last removal of a node. Repeat steps 1 and 2, and restart the node. |

### Without TLS

A fleet cannot change between the two while it runs. See what you give up.

## Operating inventories

An inventory holds a shop's stock and carts. carts.md is the guide for callers, and the format has the protocol.

### Create one

| Flag | Default | |
| --- | --- | --- |
| `--shards` | 1 | Shards in each cell, up to 32. A shard is one range, which never splits. More shards take more carts a second, but each has a smaller share, so more carts must fetch units. |
| `--wait-remote` | On if the fleet has active cells in three regions | Make it durable. A region that is added later changes nothing. |

`inventory alter` changes `--wait-remote` and `--feed`. The other settings cannot be changed. Creating the same inventory again is no error, and one with other settings is refused with `inventory_exists`.

If a cell cannot place its shards, the command exits 4 after a minute, with `not_started`,
and the inventory exists but is not ready: changes of stock and carts can time out, and a failover of that cell can be refused with `no_standby`. Bring the domain back, and run the command again.

A single cell needs no flag, with or without a directory. If it has a directory, the inventory gets standbys when a second cell joins, and carts cannot fetch units while the first ones are being filled.
Every new cell gets shards, once two earlier cells have stored that it joined.

An inventory named `shop` has the tables `shop:items`, `shop:carts` and `shop:archive`. `spans` and `ranges` show them. `table list` leaves them out, and `table create` refuses such names.

### Durable inventories

- Nobody is shown an order or a cancel that no second cell has. The feed stops before it, and a read of that cart waits.
- While both a shard's standby and its keeper are out of reach, its orders and cancels are `unknown` or `unavailable`. **So in a fleet of two cells, either one's death stops all orders.** To sell meanwhile, fail the dead cell over and then turn the setting off. Shards then sell the units that they have.

The command returns once every shard has the setting. Clients with the older one obey the shard.

### What runs by itself

- It expires holds that are past their time, and frees their units.
- It moves carts that finished more than `--keep` ago to the archive. A cart leaves its shard only once a second cell has it in the archive. So shards grow while a cell is dead and not failed over.

The items' homes are copied to their standbys in streams of their own, so carts can fetch units while orders are far behind. `status` lists such a stream only among its problems, and a failover only if no other stream goes to the same cell.
It adds nothing to a failover's possible loss, because every change of stock waits for it. If it is more than 2 s behind, fetches are refused.

### After a failover

Unless the inventory is durable, a failover may drop a shard's last carts. Their units would be sold again, so the shard is *closed*: it refuses writes with `shard_closed`, and new carts go to other cells.
Its shares and its holds are out of reach meanwhile. A drain or a failback closes nothing.
A durable shard reopens as soon as it has a new standby, unless the failover needed `--accept-unknown-loss`.

`status` has the problem `shard_closed`, with the reason. Its JSON has `closed_shards`, each with `inventory`, `shard`, `home`, `state`, `reason` and `dropped_in`.

| State | Meaning | What to do |
| --- | --- | --- |
| `closed` | It waits for the cell in `dropped_in`. | Bring that cell back. The shard then replays the dropped carts and opens by itself, with no failback. Or accept the loss. |
| `replaying` | It has `replayed_writes` of them, and resumes after any interruption. | Wait, or bring that cell back. If it is gone for good, accept the loss of the rest. If the shard stays closed, repair the inventory. |
| `needs_repair` | Its home went back to older disks and was adopted, its only copy was given up, or a standby with a gap was promoted. | The count of the stock may be wrong, so repair the inventory. |
| `unconfirmed` | It restarted without its standby or keeper, and its disks may be old. | Bring that cell back, and the shard opens by itself if it has lost nothing. Or, if you know that no disk was put back, accept the loss. |
| `unknown` | It has had a failover, and does not answer. | See to its home. |

**`--accept-loss` gives up the dropped orders, and their units are sold again.** Orders that were placed with `--wait-remote` are not among them, nor are their cancels, unless the standby had gone back to older disks. Any other order that was canceled just before the failover may be `placed` again. If the old cell is up, and can give the carts back within a few seconds, nothing is lost.
It is also the only way if the old cell's backlog had overflowed, since the list of dropped writes then lacks the deletes. `cell salvage` still shows those carts.
The same goes for an old cell on disks that are known to be old, unless you put its later disks back. If it has restarted, it must reach the directory to find that out.

`cell salvage --forget` and `cell forget` are refused with `shard_closed` while the cell holds a copy of a closed shard. `cell forget` makes an exception for a silent cell, if no command could open the shard.
A salvage also lists rows of an inventory's tables. Do not apply those yourself.

### A restart while the standby is dead

A cell that restarts as a whole waits for its standbys to show that its disks are not old. If a shard's standby is dead, fail that cell over.
Plain tables then serve, but the shard does not open by itself, because only that standby can show that it has its last orders. The same goes for a dead keeper. A fleet of two places no cart meanwhile.
The shard is `unconfirmed` until you do one of these:

The shard is `needs_repair` instead if its disks lack a write that it had reported to the directory's present leader, or that the returning cell has. A repair with `--accept-loss` opens it, but does not bring back the orders that `cell salvage` lists.

If you open a shard on old disks, it loses its later orders, even those placed with `--wait-remote`, and sells their units again. It stays open, so run `inventory check` if its standby is reported as `unsalvaged`.

### Check and repair

An item *balances* if its stock is the sum of its units that are free, in transit, held and placed. Only disks that were put back, or a copy that was given up, can break that.
The check reads every item and every cart, the archive included. Sales can go on, but an item whose units move meanwhile may be counted as `unchecked`.
The command keeps all items, and the carts that are not yet archived, in memory.

**A repair closes every shard while it runs,** so all carts are refused with `shard_closed`. It needs every span to answer. If it is interrupted, the shards stay closed until you run it again, and `status` shows that only for one that is failed over meanwhile.

- If a failover has closed a shard, the repair is refused unless you add `--accept-loss`. That gives up the orders that the shard lacks.

### Backups

A backup has every inventory, with its settings. A restore keeps the shards closed while it loads, and ends with a repair.
During a restore or a repair, `stock add` may be refused with `shard_closed` for an item that does not exist yet.

A cart's id names its cell, so the restored inventory keeps the shards of cells that the new fleet lacks. Their carts can be read, placed and canceled, and their units are fetched like any others. They get no new carts.
Do not create the inventory first: the restore is refused with `policy_does_not_fit` if it exists with other shards.

## Monitoring

Every node serves all that is on this page, on its one port. With TLS that is all `https`, the probes too: give your browser, Prometheus
and curl the `ca.pem` from the folder that `cellstone init` made.

### The console

Open the link that `cellstone endpoints` or `cellstone demo` prints. Or go to `/console` on any node, and paste a token.
It only reads, and loads nothing from anywhere else.

| Panel | Shows |
| --- | --- |
| Throughput, latency | Clients' requests that were answered, each second, and the time from a request's arrival at a node to its answer, in the slowest cell. That leaves out the network to the client, and its retries. Beside the throughput are the requests that were refused or left unknown. While a cell is down that is a lower bound, since no node sees what a Go client sends to a dead one. |
| Problems | What `cellstone status` lists, one line for each kind. |
| Cells | Each region's cells, their nodes by domain, and how many more nodes each can lose in the worst case. A live node that is sick, stuck or nearly full is an amber triangle. Click a cell for its nodes. |
| Lag | How far each standby is behind each home, how long a run of writes a failover could lose, and whether the cell's load would fit elsewhere. A square turns amber at 2 s, and red at 5 s or if nobody can tell. The chart is shaded while any lag is unknown, and then shows the worst that is known. |
| Hot ranges | The busiest, over the last two seconds. A standby's pulls count as requests here. Each cell names at most five. |
| Jobs | The 200 that matter most, those with queued or unknown tasks first, and why the first twelve wait. Click one for its tasks and the end of their output. |
| Events | What people did, from the event log, and the changes of nodes and cells that this node's console saw. |

The figures are a few seconds old, so decide a failover with `cellstone cell failover --dry-run`. After ten seconds without news,
the page turns grey, and links to other nodes, where you sign in again. The charts cover five minutes, and only while somebody is looking: history is Prometheus's job.

**Cost.** While a page is in view, its node asks for the fleet's status every 1.5 s at most, and for jobs, teams, loans and events every 3 s.
Every browser at that node shares the answers, so give people the address of one node, or a few. With no page in view it costs nothing.

**Tokens.** Any client's token shows the fleet, and the role `look` allows nothing else. A job's command, its output and why it waits take the role `jobs`. Its environment is never shown.
The link holds the token after `#`, which a browser does not send to proxies, but may keep in its history: treat the link as you would the token.
The page keeps it for that tab alone, and sets no cookie, so another site cannot use it. Names and output are only ever shown as text.

### Prometheus

| Of a node | Labels | |
| --- | --- | --- |
| `requests_total` | `kind`, `outcome` | Clients' attempts: reads and writes that were answered, invalid, refused or unknown. A retry counts again. A gRPC, JSON or Redis call also counts at the node that forwards it, if that node gives up without a refusal from the range, as when its cell is down. |
| `write_stage_seconds` | `stage` | A histogram of batches of writes, in the stages `tick`, `decode`, `queue`, `evaluate`, `commit`, `sync` and `spill`. A write waits for half a tick, the queue and the commit. The tick includes decoding, and the commit includes evaluation and a sync. |
| `stored_bytes`, `disk_free_bytes`, `disk_full` | | Free space is what lies above `--min-free-space`, rounded down by up to a sixteenth. |

### Alerts

`deploy/prometheus/alerts.yml` has the rules, each with a sentence that says what is wrong. These are critical:

| Alert | Means |
| --- | --- |
| `CellstoneCellDown` | No node answers in a cell that is home to some keys. A person must decide whether to fail it over. |

The warnings cover a cell with no margin, dead nodes, lasting problems, lag, a keeper's growing log, room for a failover, slow writes, elections, filling disks,
wrong clocks, certificates, queued checkout tasks, and loans. If you change a threshold, run `promtool test rules deploy/prometheus/alerts_test.yml`.

### Probes

They need no token, and answer GET, HEAD and OPTIONS with 200 or 503. Restart a node whose `/livez` keeps failing, and send clients elsewhere while its `/readyz` does.
`?exclude=space` leaves a check out. A probe can take 5 s to fail.

| Check | Fails while |
| --- | --- |
| `not_sick` | It is sick: far slower than its peers, now or lately. |
| `leaders` | It has replicas, and for none of them hears a leader and a majority. It is probably cut off. |

gRPC's standard health service, `grpc.health.v1.Health`, needs no token either. Its `Check` answers as `/readyz` does for the empty name and for
`cellstone.v1.StoreService`, and as `/livez` does for `liveness`. `Watch` is `UNIMPLEMENTED`, which a channel with `healthCheckConfig` takes for healthy.

A load balancer should check `/readyz`, as the one for HAProxy does.

## Operating a cell

A cell looks after itself. This page says what it does unasked, what to do when a machine has to go, and what each problem
in `cellstone status` means. To start a cell, see deploy.md.

A node sizes its caches and queues to fit in `--memory` (2GiB), which leaves out its tasks and the page cache. A third of that caches data, or less on a node with under 512 MiB.
All its callers together may hold a quarter. It is not a hard limit: several faults at once can take a node beyond it, and the buffers of sockets come on top.

### See how it is

Any node answers. Without a quorum it asks the other nodes itself, which takes a second or two, and says `no_steward`.
A cell is *settled* when every range has a leader, all its replicas are live and caught up, and nothing is left to move.

| A node is | When | What it loses |
| --- | --- | --- |
| suspect | Two peers cannot hear it, or it has not reported for 2 s (3 s if it was idle), or its disk hangs. | Its leaders. It gets them back after `--steady-after` of good health. |
| dead | Neither the cell controller nor any peer has heard it for `--dead-after`. | Its replicas, which are rebuilt elsewhere. |

The *cell controller* watches the nodes and places the replicas. It runs on whichever node leads range 1, the *metadata range*, which holds the cell's map.
Reads, writes and elections go on without it.
A dead node needs no command to come back: start it, and it is given its share again.

### Add a node

In a fleet of many cells, also give it the `--cell`, `--region` and `--directory` of the cell's other nodes.

Ranges split until there are enough to go round, and replicas and leaders move to the new node. Give every node, the first
too, two or three `--join` addresses. Keep domains about the same size: with three, each holds a copy of everything,
however few nodes it has.

### Restart or upgrade nodes

`node wait` returns once the node, and every node that shares a range with it, is up and has caught up. It asks them directly, because
`status` can be older than a restart. It says what it waits for, and exits 1 after 30 minutes. It reserves nothing: restart one node of
a cell at a time. Different cells can go at once. A bare name is looked up in every cell, which takes 2 s longer while one is silent. `CELL/NODE` avoids that if `--addr` is in that cell.

`node wait` also waits while another node that shares a range with this one is sick. Restart, mend or drain the sick node first.
It waits, too, while two other voters of one of its ranges cannot hear each other, since they could not go on without it.
It waits too while such a node is warming up. A restarted node reads its Bloom filters into memory, and is given no leaderships until that is done or three seconds have passed.
`--steady-after` counts from then. The filters take about 1.6 bytes for each key, and may have a fifteenth of `--memory`, which holds about 90 million keys at the default.
Beyond that, each new key costs the leader a few small reads of its disk, so give a busy node preferably 24 bytes for each key. With less, a restart has made a busy cell refuse calls.

The filters of callers' own request ids, such as UUIDs, may take half of that memory, which holds the latest 27 million at the default. Beyond that, each new id costs the leader small reads of its disk:
about six, once a node has stored 40,000 a second for 13 hours. Give such a node an NVMe disk, or 2.7 bytes of spare page cache for each id. The ids that the Go client makes need neither.

On SIGTERM a node hands its leaders over, finishes its gRPC and JSON calls, and then its Redis commands, taking up to `--stop-timeout` (2 s) for each.
It waits up to 10 s more if a Redis client has yet to take its replies.
Nothing is copied if it is back within `--dead-after`, unless it has fallen further behind than `--log-size`. Its tasks run on.

| A client that uses | Sees |
| --- | --- |
| Go | No error. A write that waits for its standby can take a second longer. |
| gRPC | No error, if it knows several nodes and waits for one to be ready. |
| JSON, Redis | Its connection closed, after the answers that it is owed. It must connect to another node. A request that crosses with the closing is unknown, so give writes a request id. |

A node exits with 2 if its data folder is in a format that it does not know, and names the format. It does not take that for damage.
After an upgrade of every node, run `cellstone upgrade finalize`.

Its leaders move off, and its nodes are not found dead until `--dead-after` past the end. Meanwhile its ranges have one copy
fewer, so only one domain can be under maintenance at a time. Removing the domain's last node ends its maintenance.

### Retire a node

`remove` is refused while the node holds a replica, or may have writes that a trust gave up. A removed node exits, and will not start on its old data folder.
Its name is free: with an empty folder it joins as a new node. That is also how a node changes its domain or pool.

### Replace a disk or a machine

Start the node with the same `--name` and `--domain`, and an empty data folder. The address may differ. It finds its place
by name, even while the cell has no quorum, and catches up before it votes.

Two processes cannot share a name. If the old one answers, the new one exits. If the old address is silent, it may only be
paused, so a new process with an empty folder waits for `--dead-after`. Should the old one wake later, or be switched on again,
its peers refuse it, and it exits with 2. That holds even if its replacement is down. To use that machine again, empty its folder.

| What starts | What happens |
| --- | --- |
| The node's own folder, or an older snapshot of it, at any address | It rejoins, unless another process answers as the node. If that one is only silent, it exits when it returns. At a new address, its tasks are restarted. |
| The same, at the address where the replacement last ran | It asks its peers to call that address. If they reach the replacement, it is refused. If they reach this process, it rejoins as an old disk, so a node that was started once without its disk can have the disk back. Until they reach either, it waits, and logs `waiting to start`. |

A process that learns of a later one never goes on. If the later one is silent and had the same folder or address, the process exits with 1, and
a new start takes the node over. That also happens, once, to a restored disk whose node last ran with its clock ahead, if no peer answers as it starts.

### Repair

Replicas are rebuilt learner first, so a range never has fewer copies for being repaired. Ranges closest to losing their
majority go first. No range ever has a majority in one domain: if there is no spare domain, it stays short and says so.

| Storage nodes missing | Repair runs |
| --- | --- |
| One, or up to a tenth | With the whole budget. |

A range of 16 MiB or more is copied in pieces, from its leader and its followers at once. If a source or a connection fails, or the leader
changes, only the pieces that were on their way are fetched again. The copy starts again if its receiver restarts, or reaches no source for a minute. It is given up after 10 s if every source says that it no longer has the pieces.
A node that is refusing clients for load sends at a quarter of `--snapshot-rate`, and fetches one piece at a time.

A node with little data shares its ranges with only two others. As it fills, it trades replicas until it shares no more than `--split-size`, or a seventh of
its data if that is more, with any one node. So in a cell of 30 or more, a node with 450 GB is rebuilt from 16 others. A number for `--ranges-per-node` turns this off.

A dead node whose replicas have all been rebuilt no longer counts, as missing or as part of the cell.

If cut links keep a new replica from its leader, or from a majority of its voters, for `--dead-after`, the move is called off and goes to another node. With no other node to go to, it is tried again later.

`repair_bytes` in `status` counts what was copied for repair since the cell was founded. It leaves out balancing and drains
of live nodes. A node that crashes may take its last second of counting with it.

### A full disk

| Free space, with the default `--min-free-space` | What happens |
| --- | --- |
| Under 768 MiB (one and a half times the setting) | No task starts. Cached files and old output are deleted, and tasks that use much space are ended. |
| Under 256 MiB (half) | Such a range refuses deletes too, and new jobs if it stores jobs. A range that can do without this node leaves it behind, and it catches up later. Status does not count such a replica in `can_lose`. If another replica then dies, hangs or is cut off from the leader, the range refuses writes, and uses this node to go on answering reads. |
| Under 64 MiB (an eighth) | Compactions and incoming snapshots are given up and their files deleted. They are tried again later. |
| None | The log goes on in space that was set aside. Flushes wait. |
| None, and two thirds of that space are in use | The node logs `reserve_nearly_gone`. Each range that needs it may write 128 KiB more, and then keeps the rest for elections, failovers and reads. See below. |

The first three lines are higher by the space that the store's next flush and next large compaction need, which can reach about a gigabyte with the default `--memory`.
Deletes free space only through compactions, so writes stop while those still fit.

A node that refuses writes or snapshots for lack of space makes room by itself:

- It flushes and compacts its store, so deleted, expired and replaced data give their space back with no further write. That begins within seconds, and takes longer on a large store. Meanwhile it does not compare its replicas with their peers.
- It deletes `store.damaged/`, once all its ranges have had leaders for 30 s. Move such a folder elsewhere if you want to examine it.
- Its replicas move to nodes that have room, in any domain that the range's other replicas leave free. That starts at once for a range that refuses writes, and for the share of new nodes. After `--dead-after`, the rest follow until the node has room.

If callers resend writes faster than a range can refuse them, the excess ends as `overloaded`, and reads go first.

A standby whose disks are nearly full stops pulling from its home, so its lag grows. It can still be promoted, and then serves reads.

An idle cell writes nothing on such disks. But tasks that start and end do, and so do reads of keys that have just expired, and a busy stream of which only some ranges are full.
Those stop before they use up the space that was set aside. Until there is space again, the range then records no change to its jobs, so their tasks can lose their leases. It refuses
a read of a key that has expired since its last entry, as `disk_full`. And its stream waits for it, with all the other ranges in that stream, so their lag grows.
Such a standby can still be promoted, and such a home can still be drained. A drain uses the rest of the space for as long as it takes.

A node takes a snapshot only if it fits above the line at which writes stop, and repairs and balancing choose nodes that have that room. A move whose node has lost the room since is called off, and goes to another node. If a range has no
majority without the node, the snapshot may use all but the last eighth. If it does not fit even so, status says that the range is not serving.

The space that is set aside is in the folder `reserve/`, whose files may look empty, and hold 74 MiB by default. Do not delete them: they are how the node votes and starts on a full
disk. Each start gives back the files of the one before. A node that has fallen behind uses them to catch up with a range whose other node is down.
Once it has logged `reserve_nearly_gone`, it catches up only with ranges in which it lacks no more than about 1 MiB, and keeps the rest to vote and to answer restarted nodes.
Its other ranges may then answer no reads until their other node is back, or until you free some space.
Very many short backlogs can take the file that it needs for a restart, but they never fill it.
Several very large requests that are under way as the disk fills can outgrow the space of the log's open file. The node then shows as `node_stuck` until there is space.
`--no-disk-reserve` saves that space and the 20 MiB of the open file, for many nodes that share one disk. Such a node waits on a full disk, and cannot vote or start there.

This needs a file system that honors preallocation. It is tested on ext4 and tmpfs. On btrfs, ZFS or a thin volume, a full disk may make a sync fail,
which ends the process.

### Problems

`status --json` lists these under `problems`, with the names of the nodes that each one waits for.

| Code | Meaning | What to do |
| --- | --- | --- |
| `controller_busy` | The metadata range has its majority, but the controller did not describe the cell within a second, so the asked node did. | Ask again. If it lasts, look at the load of the node that leads range 1. |
| `no_steward` | The metadata range (range 1) has no leader that this node can reach. Other ranges serve unless most of their nodes restart together, but jobs stop, and nothing is repaired, split or created. Details. | Bring back the nodes named. |
| `no_quorum` | A range has lost its majority, and refuses reads and writes. If that majority is only cut off from the cell controller, the message says that the range may be serving; try one of its keys before you act. | Bring back the nodes named. |
| `no_leader` | A range is between leaders. For a moment after the cell gets a new controller, the range's leader may only have yet to report, and the message then says so. | If it lasts, look for `waiting_for_peers`, or a cut between its nodes. |
| `waiting_for_peers` | A restarted replica cannot yet show that its disk is not an old copy. It waits for its peers, or, if most of them restarted too, for the metadata range. | Bring back the nodes named, those of range 1 first. If you cannot, and no disk was restored, run the `cellstone node vouch` that status names. Otherwise see `cellstone node trust --help`: that can lose writes. |
| `missed_split` | A range has gone back to before a split, and serves nothing until it has repeated that. Or a node that missed a split has the last copy of a part. | It usually ends in a moment. Otherwise do what the message says. |
| `no_room_for_checkpoint` | A trust gave up a replica, which stays as it is because its checkpoint does not fit on the disk. | Free some space on that node. It tries again every 10 s. |
| `not_started` | A new range needs a majority of its nodes, which must have been running since it was made. Otherwise it needs all of them. | Bring back the nodes that status names. |
| `no_table` | The table `default` does not exist yet. | Start checkout nodes in three domains. In a new fleet, then run `cellstone table create default`. If the directory replaces another, let the old cells reach it instead. |
| `node_away` | A node with replicas is suspect or dead. If other nodes still hear it, the message names the link that is cut, and the node goes on voting and leading. | Nothing, or bring it back, or mend that link. |
| `node_restarting` | Three of a node's processes in a row have ended within `--steady-after`. It does not count in `can_lose`, and after `--dead-after` of that, its replicas are rebuilt elsewhere. | Read its log, and mend or replace the machine. |
| `node_sick` | A node is short of CPU, or has a slow disk or a lossy link; the message and the node's `sick` say which. It leads only where no other node can, and keeps its replicas and its tasks. See sick-nodes.md. | Remove the cause, or drain the node. Until then, writes would wait for it if another replica failed. |
| `node_stuck` | A node runs, but its disk or its replicas hang. It counts as silent. Or it has returned after `node trust` with ranges that the cell never had. | Replace the disk, or do what the message says. |
| `renewal_overdue` | A node's certificate has under a third of its life left, and no signer has renewed it. | Start a signer, or restart a node with `--authority`. |
| `certificate_expired` | No signer renewed a node's certificate in time. Its old connections work, but nobody can open a new one. | Start a signer, and restart the node with a `--join-token`. |
| `clock_offset` | A node's wall clock is over 100 ms from the cell time; the message and the node's `clock_offset_ms` say by how much. Nothing is dated by that clock. Beyond 500 ms the node hands over its leaderships. | Fix its time service. Nothing else needs repair. |
| `time_in_doubt` | Most of the cell's clocks have stepped over 2 s ahead, or other cells dispute its time or have been silent since it started, and nothing has settled which time is right. Calls that depend on a ttl may be refused. | Put the clocks right. If they are right, run `cellstone node accept-time NODE --clocks-are-right`. |
| `disk_full` | A node has less than `--min-free-space`. It hands its leaderships over, and gives up replicas if other nodes have room. See A full disk. | Free some space, or drain it. |
| `no_room_to_split` | A span has split, and a node has no room for the copy of a range's backlog that this takes. The span's stream waits. | Free some space, or drain the node. |

### Settings

These are flags of `cellstone node run`. The cell controller follows its own node's, so give every node the same. Those for tasks are in tasks.md.

| Flag | Default | |
| --- | --- | --- |
| `--dead-after` | 1m | A new cell controller listens for at least a sixth of this itself before it finds a node dead. |
| `--steady-after` | 10s | Also how long a range is measured before its size or load can split it. A node may relieve a leader that is above `--split-load` after half of this. |
| `--ranges-per-node` | auto | With `auto`, a table has one range for each copyset, which is a set of nodes that hold the same ranges. In a fleet it has about two, a home's and a standby's. A copyset has one leader, and more under load, because each leader adds rounds of messages and syncs. With a number, each table has at least that many ranges for each node, and every node leads an equal share. A new table gets at most 1,536. |
| `--split-size` | 64GiB | A range over 1 GiB also splits if it is more than an eighth of a disk, or if no node has room for a copy that it needs. A range's size is estimated from the store's files. The estimate is rough for a range of a few MiB, which may be several times as large before it splits. |
| `--split-load` | 50000 | Commands a second. A leader that runs two seconds' worth within two seconds shares its ranges with the rest of its copyset, and splits one if it must. Under half of it, the copyset returns to one leader. If a leader refuses clients at a lower load, half of that load takes its place for an hour. After any leader has refused clients, the cell's other copysets use a quarter of `--split-load` for that hour. One hot tag is never split. With `--ranges-per-node`, a range above it splits, up to four times that number. |
| `--no-paced-rounds` | off | Sends each write to the followers at once, in place of waiting up to 10 ms to share a round. A node that is nearly idle already does. A busy one then answers sooner, but fills its cores. |
| `--moves-per-cell` | nodes / 8, at least 4 | Copies at once. Balancing uses at most half. The ranges of `(jobs)` do not wait for either limit when they follow the metadata range. |
| `--moves-per-node` | 2 | Copies at once, to or from one node. `--snapshot-rate` sets their speed. |

Ranges never merge, and one does not split while it keeps more than 32 MiB for its standby. Nor does it split for its size while most of what it keeps is from before its last split. Nodes are evened out by their share of each table's positions, or with `--ranges-per-node` by their number of its replicas and leaders.

## Recovering a fleet

Start with `cellstone status`, and find its problem below. cells.md explains the terms and the rules. The runbook has the faults inside one cell.

| You see | Go to |
| --- | --- |
| `lag_unknown` from a failover | When the loss is unknown |
| `cell_name_in_use`, or a cell that is gone for good | A failed cell will not return |

### Fail a cell over

**Symptom.** A cell is silent, and its keys do not answer. Waiting for it loses nothing, and a failover drops the writes that its standbys lack.

| Refusal | Meaning | What to do |
| --- | --- | --- |
| `lag_exceeds_limit` | More than `--max-loss` could be lost. | Wait for the cell, or give the `--max-loss` that the message names. If the cell is up, `cell drain` loses nothing. |
| `standby_unreachable` | One range of a standby has not answered after 8.8 s, so it may have lost writes. | The same. With `--accept-unknown-loss` the standby is promoted anyway, like a copy with a gap. |
| `no_witness` | In a fleet of three or more, two cells must store the fence, and only one answers. The old home may be one of the two. | Make sure that at least one silent cell has really stopped, and add `--others-stopped`. |

**A failover can be called off** in its first seconds. `--max-loss` is checked again once the standbys have stored the fence, because they could
renew the home until then. If the figure has passed it, as it may when a standby has just had a new leader, if a standby does not answer for 5 s, or if two cells have not stored the fence after 6 s,
the home is given back and nothing is promoted. (With `--partial`, a silent standby's spans are left behind, and the others go ahead.)
The command exits 3 with the reason, which the directory also logs. A retry is then a new failover:
it is refused with the present figure, or goes ahead. It never reports the first one as done.
A failover is called off if a gap is found while it waits for the leases, unless it has `--accept-unknown-loss`. A standby confirms no write and no job once it has stored the fence,
so it may restart during that wait. If it returns on disks from before the fence, the new home stays closed until `cell adopt`.

| Exit | Meaning |
| --- | --- |
| 0 | The spans are promoted, and since the command began, each of their ranges has been opened and has answered in its new home. With `--partial`, those in `left_behind` are not. |
| 4 | No answer came, so run it again. Or the spans are promoted, and the figures printed, but a new home did not open them within `--timeout` (`not_serving`), or has gone back and waits for `cell adopt` (`went_back`, with the cells in `need_adoption`), or a span was left behind without `--partial` (`left_behind`), or a restarted directory still waits for the cell (`unconfirmed`). |

A span that the cell inherits while its own failover is under way also stays with it, and is listed in `left_behind`.

**The figures are stored with the new epochs.** Every retry and repeat prints the same spans, cut-offs and possible loss, whichever node
or leader has died meanwhile. So do `status` and `events`. A repeat exits 0 even if its own `--max-loss`
is smaller, since it promotes nothing; it has `"repeat": true`. After a failback or a drain, the command begins a new outage with figures of its own.
If it then finds no span in the cell, it still gives the last figures, until their dropped writes have been forgotten.

The JSON has `spans`, `possible_loss_ms`, `streams`, `whole` (no acknowledged write that waited is dropped), `left_behind`, `repeat`, `await_standby` (those tables),
`opening` (new homes that do not serve yet), `retired`, `awaited` (by a restarted directory), `went_back` (homes that stay closed on old disks) and `records`. A record has `id`, `cell`, `time`, `spans`, `possible_loss_ms`, `streams` and `whole`. There is one for each
promotion, so there are several if spans were left behind at first, and the first four fields add them up. `status` has the records of each cell's
latest outage under `failovers`, and the event log has every record.

A failed cell may only be cut off, so **each restart of the directory still waits for it.** Once you know that it has stopped, add `--stopped`, to the failover or to a repeat.
That *retires* the cell, and keeps its copies for a salvage. It is refused while the cell reports.

### When the loss is unknown

**Symptom.** A failover is refused with `lag_unknown`, whatever `--max-loss` says. Restarting nodes in turn never causes that.

| The loss is unknown if | Until | What may be lost |
| --- | --- | --- |
| The standby has started cold, so its disks may be old. Its stream is `unverified`. | It has been compared with its home while that is open, and has all that it was ever sent. That usually takes a second. | All after the cut-off, including writes that waited for the standby. Accepted jobs too, for which the failover lists a stream with 0 `spans`. A standby that has had nothing since its span moved has no cut-off. |
| A keeper has started cold, or has missed writes that the standby lacks too. | It has caught up with its home, or the standby has been backfilled again. | Writes that waited, after the cut-off. |
| It has a gap. | It has been backfilled again. | Anything. |

So a failover needs the flag after a power cut of both cells from which only the standby returns, or if the standby starts cold while its home has gone back. If you know that no disks were put back, it drops no job and no write that waited.

**Check.** It exits 0, and `possible_loss_ms` is `null`. `--max-loss` still holds for every stream whose lag is known.

### When a span has only its old standby

An adopted span keeps its old standby's copy. So do the jobs, if their standby's cell was failed over and no other cell can take its place. Until the span has a new
standby, a failover with `--accept-unknown-loss` promotes that copy. It has every `--wait-remote` write and every job that it had as the standby, and nothing later.
If the old home returns, its salvage lists all its rows, and the deletes that the copy never confirmed, and sets `uncertain` and `partial`. Submit again any job that was accepted without a standby, as the command says.

Only an adopted home in a fleet of two can be fenced without a standby. For any other, make sure that the cell has stopped, and add `--stopped`; the refusal says so.
`cell salvage --forget` can free the copy, so wait for the new standby before you run it.

A standby that cannot hear its home still knows its lag after an election or a restart. It stores the moment that the lag counts
from on the monotonic clocks of several machines: its own replicas', and that of the directory's leader. Such a lag can be 12 s too high, and about 3 s more for each reboot of the stream's machine.
It is unknown if all those machines are rebooted within a few seconds, or if the copy has a gap.
A standby that has had nothing since its span moved depends on the directory's machine alone.

### A failed cell returns

**Symptom.** Status reports `unsalvaged`. The cell serves nothing, and takes standbys again. Another failover of the cell writes off those that cannot reach their homes, and keeps the rest.

**Check.** Status no longer reports `unsalvaged`, and the cell's duty is `active`. The runbook shows how to reconcile the list.

The list has every write that the cell committed and the new home lacks, whether or not it was acknowledged. Each key's writes are in order.
A delete that found no key is not listed. Neither is the expiry of a key, but a write with a ttl has its date in `expires`, even if that has passed. Nothing is merged back.

If `partial` is true, the backlog had overflowed, and values of that time that were overwritten are left out. The list still has every delete, and the last value of every key,
even one that has since been deleted or has expired. The home keeps those in its delete log.
A release up to `8defe093` kept no such log. Deletes from before the upgrade that an overflow has dropped are found by comparing the two copies, and are listed as `maybe_deleted`.

`jobs` has each job that the fleet lacks, or whose last update, scaling or stop it lacks, with its `name`, `submitted`, `epoch` and `spec`, and an `outcome` if it had ended. The job's home must answer for that.
A `spec` is a file for `job run`. Submit those with no outcome again, unless `job status` shows a later change, and stop those that were `stopped`. An accepted request is dropped only after a restore, or if it had no standby.

Without `--json`, each write or job is a line of fields between tabs. A key or a value that has unprintable bytes, or begins with `"` or `(`, is quoted as in Go.
An empty list means that nothing is kept: the command is refused during a failover, and if it cannot ask the directory.
It also compares the cell's standbys with their homes, and is refused while one of those homes does not answer, or has gone back.
`--allow-uncertain` then lists the rest.

It is also refused until each new home has reported where its copy ends, because only that tells dropped writes from kept ones. If a new
home is gone for good before it has, `--allow-uncertain` lists all that the old home wrote in that epoch, perhaps only each key's last value, and sets
`uncertain`. That flag also lists what is known while the directory is down. It cannot be combined with `--forget`.

`--forget` deletes only what the same run has listed, and only after the list has been written, and synced if it goes to a file. If the
list cannot be written, the command exits 5 and deletes nothing. What a later failover drops stays until it is listed in turn.
It is refused while a span's present home has gone back and waits for your choice. Both this and `cell forget` are refused while the cell holds the carts of a closed shard.

### A failed cell will not return

**Symptom.** A cell that was failed over is gone for good, or you want to switch it off.

**Check.** Status still lists the cell, but no longer as a problem. Only now can a new cell take its name.

The command gives up the cell's dropped writes, and the standbys in it that have not been replaced, so that no lag limit waits for
them. Promoted spans for which no other cell can hold a standby then take writes without one.

The command also retires the cell, as a failover with `--stopped` does.
To take a cell out for good, drain it, stop its nodes, and then fail it over and forget it.

| The cell is | `cell forget` |
| --- | --- |
| Silent, and not failed over | Is refused with `not_failed_over`. |
| Running, and drained or failed over | Is refused with `cell_running`. |
| Running and active | Deletes only its dropped writes. The cell stays in the fleet. |

A retired cell that does return joins again like a new one, and can then be failed back. With TLS, its nodes first need new certificates.
If it has any copy of a span that was given up meanwhile, as its home or as a standby, it keeps that for `cell salvage`.
It frees each of its other old copies once that span's home answers it and serves. If the span is given up first, that copy is kept too.

**The command also gives up the spans that have no other copy,** which `failover --partial` left behind. All their keys are lost. Each starts again, empty, in a new epoch in another
cell, and the command lists them (`given_up` in JSON). It does so only once the cell has been failed over and has been silent for a lease.
A span whose table no live, active cell may hold is listed in `left_behind`. It starts again in a new cell that takes the old one's name, or in any other when you run the command again.
A span with no standby needs no lease, so make sure that the cell has stopped. If it is only cut off, those spans have two homes until it is reconnected. It then retires its copies, and keeps them for a salvage.
For any retired copy of such a span, in whichever cell, `cell salvage` lists every key, and sets `partial` and `uncertain`.
A span that keeps its old standby is not given up, and is listed in `left_behind`.
If a span's standby, or its old one, is lost too, fail over and forget the standby's cell, and then forget the home.

### A cold cell stays closed

**Command.** The error's message and the problem both name whom it waits for, and the command that ends the wait:

| A cell is cold, and | What waits | Until |
| --- | --- | --- |
| the directory is out of reach, and so is any other cell, or another is cold too, or the fleet has only two | Its spans, and those that it stands by for once their leases run out | The directory is back or replaced. |
| the directory is cold too, and some cell is silent | The same | That cell returns, or is failed over. If it had been failed over before, or several are silent, `cell vouch` ends the wait. |
| a standby or a keeper is out of reach | The spans that it follows | It returns, or is failed over, or you run `cell adopt HOME --not-restored`. If the directory has restarted since it last heard from that cell, `cell vouch` is needed too. |

Use `--not-restored` if the home has only restarted and its standby will return. It drops no write, and leaves the standby's own spans as they are. The home begins a new epoch, and **has no standby until a new one is backfilled.**
Until then, a failover can still promote the old standby's copy, which is kept until it has been shown to have nothing more. The command is refused, with `went_back`, if the cell is known to have lost writes.

### Marks

The directory keeps *marks*: the version of the last write or delete in each home's ranges. A range that is below its mark has lost writes, so it stays closed with `went_back`, with or without a standby.
A failover of its standby does not open it. `cell adopt` does, and so does putting the newer disks back.
For jobs, a mark is the last change that was confirmed to a client or to another cell. Later news of a task is not marked, so after a restore the task may run again.
Disks in folder format 7 record no last write. Once their cell has been upgraded, they are below every mark, whether or not they lack a write.

A home also stays closed, with no mark, if it goes back to before its span lost its standby and the span has no new one. Every cell's map shows that.

- Marks are about 2 s old, and up to 6 s in a cell with thousands of ranges. They stand still while the cell cannot reach the directory, and a span's do while any of its ranges is closed or has no majority.
- A cold home waits 0.4 s for them, or 4 s if other cells hear the directory, and then opens without. It closes when they arrive, unless the range has been written since.
- In a cell with more than about 256 ranges, only the latest marks are exact. The others are merged and lowered.
- A new epoch ends a span's marks, except that a shard's old home keeps them until it is freed. `node trust` ends a range's, unless the range still waits for its standby.

**Check.** Status no longer reports `cold`. If it now reports `went_back`, choose a copy.

### Choose a copy

**Symptom.** Status reports the problem `went_back`: a home has gone back, and its standby has writes that it lacks.

**Commands.** The home's spans stay closed until you run one of these, or put its later disks back. The runbook has an example of each.

| Command | The spans go on from | The other copy |
| --- | --- | --- |
| `cellstone cell failover HOME` | The standby's copy, which is usually the better one | It is kept, as after any failover. |
| `cellstone cell adopt HOME` | The home's older copy, in a new epoch. Use it if you restored the cell on purpose. | It is kept, status reports `unsalvaged`, and `cell salvage STANDBY` lists its writes. |

**Check.** Status no longer reports `went_back`, and the keys answer. Then salvage the other copy.

If only a next standby, one that is still being backfilled or has yet to take over, has such writes, it is kept for a salvage. The home then stays closed until one of those commands, even if its later disks are put back.
A next standby that is given up before it could be compared stays on its disks until the home is open again. It is then freed if the home has all that it was sent, and is otherwise kept for a salvage.
After a failover it is kept if it had come further than the promoted standby, so its cell can list some dropped writes while the old home is down.
The same holds for the copies of a forgotten cell that returns. Such a salvage sets `uncertain`, and its `maybe_deleted` list can have keys that the copy never had.

A home that a failover has promoted has no standby at first. If it goes back to before that failover, during it or afterwards, it may lack writes from before the stated cut-off.
It stays closed with `went_back` too, until you run `cell adopt` or put its newer disks back. Either way, the old home's salvage then lists all the writes of its epoch, and sets `uncertain`.
The cell's other cold spans whose standbys were failed over stay closed with it. Read the runbook before you change disks.
Once the old home's copy has been forgotten, only the marks show such a restore.
A home with no standby stays closed in the same way if it goes back to before the move that brought it the span.

Jobs need no command. The standby has every accepted job, so the home hands those spans over to it, as in a drain. Its copy is freed once they have a new standby, or kept for a salvage if their new home has restarted or started cold by then.
If the standby has gone back too, they wait for `cell adopt`, and its salvage then lists those that only it has.
While the directory cannot hear that standby, they stay closed, and `cell adopt` leaves them so. It gives them up only if the standby is damaged too, or has been failed over.
Jobs that have no standby stay closed until `cell adopt`. That moves them to the copy of their old standby, or of the home before their failover, if that has later changes.
While that cell is silent, the adoption leaves those jobs closed, unless the cell has been retired with `cell failover --stopped` or `cell forget`.
Jobs that were accepted after that copy was set aside are then missing, so submit them again. The adopted cell keeps its own copy for a salvage.

| What went back | Meanwhile | Afterwards |
| --- | --- | --- |
| The whole standby | It is still a prefix, so remote reads and a failover state its older cut-off. But it may lack accepted jobs and writes that waited for it, so its loss is unknown. A Go client or a gateway that has read further in a span gets no answer for it until the standby has caught up. Any other caller can get less than an earlier read did, unless it passes that one's watermark. | Nothing is left to do. |
| Some of the standby's ranges | The copy has a gap (`damaged`). It answers no reads, and its lag is unknown. A failover needs `--accept-unknown-loss`, and a salvage then lists every key that the old home wrote in its epoch, and sets `uncertain`. | Nothing is left to do. |
| The home | It answers nothing. The standby keeps all that it has, and takes nothing more. | Choose a copy. If the standby has nothing more than the home, and no mark shows a loss, the home reopens by itself. |

### What a salvage lists after a restore

A failover's cut-off holds only until the span goes on from older data, by an adoption or by a failover to a copy with a gap. The old home's salvage then also lists the earlier rows that the present home cannot be shown to have had,
and sets `uncertain` and `partial`. The home must answer for that.

If a failover promotes a standby that has a gap, or that has gone back to before its backfill or the span's last move, it may lack writes of earlier epochs too.
A salvage of the old home then lists all its rows, and sets `uncertain` and `partial`. A delete that the promoted standby had confirmed and then lost is in no log.
It is found by comparing the copy with the new home, which must answer, and is listed as `maybe_deleted`. That finds a key that the new home has since written, but not one that it has deleted too, or that has expired.

`cellstone cell salvage STANDBY` lists the last value of each key that the home may have lost, and `--forget` frees the copy. A row is left out only if the present home confirms, in that run, that it has had that version.
The list can include writes that the home kept, so it has `uncertain` set. If the span has moved since it was adopted, those include every key that has been changed since. Nothing is merged back. The command is refused, with `not_ready`, until the home
has been adopted. If the standby was out of reach then, it is refused until the span has a new one.

It also lists the deletes that the home has lost, which it finds by comparing the two copies, so the home must answer, and must still serve the key. Each has the earliest version
that it could have had. A key is listed as deleted only if the standby is known to have had it, so a copy whose backfill was unfinished lists no deletes.
Some keys may be listed apart, as `maybe_deleted`: the home has them and the standby does not, but the standby may never have been sent them, or with `--allow-uncertain`, has yet to say if it was.
They are lost deletes, unless the home has given out the same versions twice, as when its clocks went back with its disks or had once run ahead. They can then be keys that it has written since the restore. After a restore is undone, they can be keys that the standby skipped, and after two adoptions, keys that it never had. So check each before you delete it.

A home may be restored to before its span moved or was failed over. It answers nothing, but it keeps that copy for a salvage, since it may have served in one of
the cases that no rule can detect. The salvage sets `uncertain`, and lists the last value of each key in the copy. If the copy had a standby that has since been replaced,
or if the directory has begun an era since the span left, it also lists as `maybe_deleted` every key
that the restored copy lacks, and that the new home has had since its epoch began. The new home must answer for that. If the span had been failed over or adopted before it left, so are the keys that the new home has created. **Many of those keys are simply newer than the disks.**
A standby with a gap is kept in the same way when it is replaced, if it had once been the home. So is the copy of a cell that returns after `cell forget --accept-loss`, if the span has also left the standby that took over.
If the span later goes on from older data, the salvage of any such copy lists all its rows, and has a `maybe_deleted` list.

If a restored home is failed over, its salvage may have to begin before the cut-off, since the cut-off is from the history that the home has lost. It then sets `uncertain`, and can list writes that were kept.
If the disks are from before the promoted standby was added, that is every row of the epoch, and there is such a `maybe_deleted` list too.

A standby that has just been replaced may have writes that its successor has yet to get. So its copy stays until the home says that the successor has them, usually for
under a second. The span does not move meanwhile, and a salvage of that cell waits for 3 s and is then refused. What follows depends on the home:

| The home | The old standby |
| --- | --- |
| was warm when it heard of the replacement | It is freed, even if its cell is down. |
| was cold, so it may have gone back | Once its cell answers, it checks its last entry against the leaders and entries that the home had sent. It is freed if it has no other, and is otherwise kept for a salvage. |
| is cold, and waits for a standby that has been failed over | Unless a mark shows that the cell went back, the directory adopts the home unasked, so that it serves again in a new epoch. The old standby stays until a new one has been backfilled, and is then checked in the same way. Until then its salvage is refused. |
| is failed over before the successor has caught up | It is freed if it ended within the failover's cut-off. Otherwise its salvage lists what lies beyond that. |
| has no record of it, because it went back to before it had that standby | It is kept for a salvage. |

Only the cell that was the home can confirm that the successor has those writes, even after a failover of that cell. If that is gone for good, a salvage of the old standby is refused until you have run `cell forget` for the old home, or pass `--allow-uncertain`.
A check that cannot decide keeps the copy, though nothing may have been lost. That takes writes on their way, and either 8 leaders of one range that the standby had not caught up with, or more than about 8,000 ranges in the fleet that await this check.

### When a cell's metadata range is down

**Symptom.** `status` reports `no_steward`. Its first line says whether keys are affected: in JSON, the cell has
`quorum` false, and `stopped_ranges` counts its other ranges that do not serve.

**Check.** Status no longer reports `no_steward`.

Range 1 of a cell is its *metadata range*, which has five voters in a cell of five nodes or more. Its leader runs the cell
controller, the scheduler and the *span manager*, which renews the cell's leases. **A range that has its own majority serves while
the metadata range has none, for as long as that lasts.** That still holds after the range elects a new leader or its nodes restart one by one, and
for a client that connects meanwhile.

A node asks its spans' standbys for leases itself, every 4 s, if the span manager does not answer, or answers that it cannot read the
metadata range, as when that range's disks hang. It asks the directory only if that fails. The same happens on one node if a cut link hides the span manager from it. The rule for leases is unchanged: the
directory or the standby is enough, and a failover fences every node and states a loss that includes their writes. Every node keeps a copy of
the fleet's map on its disk, so one that restarts knows whom to ask.

| Meanwhile | |
| --- | --- |
| Reads and writes, elections, restarts, new clients | They go on. A restarted replica still waits for its peers, so restart no node that shares a range with a dead one. A range whose nodes restart together, two of three or three of five, waits until the metadata range is back. |
| Streams to and from the cell, remote reads, `--wait-remote` | They go on while *every* range of the stream has its majority, at both ends. The machines that the metadata range lost have often taken some other range's too. Status shows the lag of a stream *into* the cell as unknown. |
| A failover of the cell | It works as usual. It drops the writes within the lag, so bring the metadata range back instead if you can. |
| Jobs | The cell starts none. Its running tasks are killed as their 12 s leases end, and run again afterwards. Jobs that it is home to cannot be submitted or changed. |
| Repair, splits, balancing, new nodes, drains, and the cell's part of a new table | They wait. A range that was swapping a replica keeps both the old voter and the new. |
| A span in mid move, to or from the cell | If it was frozen, or had just been handed to the cell, it waits. That window is about half a second in each move. |
| A span of the cell whose standby was being replaced | It serves, but its ranges go on expecting both copies. Once the directory has dropped either, only the directory can renew the lease, `--wait-remote` writes wait, and a lag limit may refuse writes. |

### When the directory is down

**Symptom.** Status reports `no_directory`, and names the voters that are missing.
Cells serve, streams flow and new clients start, for as long as their certificates last, which is 60 days or more. No node can join. No table can be created and no span can move. A span
that was frozen or fenced at that moment waits for the directory (suspects-10), and a home whose standby is down too stops. Status names both kinds of home.

**Commands.** Bring back five of its nine voters. Nodes that were only cut off or paused count as soon as they are back.
A node that has *restarted* counts only once five voters that did not, or else all eight others, have shown that its disk is not old.

**Check.** Status no longer reports `no_directory`. If it reports `unconfirmed`, read on.

### A restarted directory waits for every cell

The directory needs no backup: every cell stores its whole map. If most of its nodes have restarted at once, their disks might be old
copies, so it begins a new *era*, which is a number that ranks its decisions above all earlier ones. It also does after `node trust` on a node that was waiting, and when a cell knows of a decision that it has forgotten.

It is then *cold* until every cell has reported. That includes a cell that was failed over, which may have come back since the disks were copied.
A cold directory renews no lease, confirms no restarted cell, makes no table and changes no span. Homes that did not restart go on with their standbys' leases.

| If a cell stays silent | The wait ends | |
| --- | --- | --- |
| `cell failover CELL` | For this era | Only if it is the one cell that is missing, and was not failed before. The spans whose standby it holds still wait for one of the other commands, and the failover then exits 4. |
| `cell failover CELL --stopped` | Until the cell returns | Make sure that it has stopped. If it was failed over before, this loses nothing, so `--max-loss 0` will do. |
| `cell vouch CELL --accept-loss` | For this era | Make sure that it has stopped. If two cells are missing, vouch first, and then fail them over. |

**Check.** Status no longer reports `unconfirmed`.

A new era has these effects too:

- The directory finishes no failover that was under way, since that may have been called off long ago. The spans stay fenced until every cell has
  reported, and then go back to their home, unless you run the command again.
- A failover of a cell that has not reported overrules nothing until it promotes a standby, and is called off if a cell reports a later record meanwhile.
  A standby takes such a record only from the directory, so its fence holds until the directory knows.
- A cell that has stored the new era takes no lease from a directory of an earlier one.
- What the directory decides outranks all that it may have forgotten, and cells take no news from a cell that it has yet to hear. So a cell that
  alone knows of a forgotten decision cannot bring that back later.

### Replace the directory

- With TLS, run `cellstone init` again with `--authority` set to the fleet's existing authority folder, and give the new nodes that folder, because they know none of the fleet's tokens until a cell reaches them.
- Give them names that have never been removed from the fleet, because a node exits when it hears that its name was.

**Check** that status lists every cell, and none as silent. The new directory cannot wait for cells that it has never heard of.

The old directory may be only cut off, and go on renewing a cell that is cut off with it.
So the new one fails a cell over only after `cell vouch`, until all that cell's ranges have heard of the new directory. That takes a few seconds once every cell has reported.
To found another cell under its name is no substitute. The same holds for a restored directory once the cells have shown it a later era.

A new directory belongs to the first fleet whose cell reports to it. If that is another fleet's cell, or you create a table before any old
cell has reported, the directory refuses the old cells. They serve as they do while it is down, but a node that restarts exits with 2 for as long as it reaches that
directory. Stop the directory and the cell that misled it, and replace the directory again.

A span names its cells by their IDs. A cell that was founded again under an old name inherits nothing, whichever of the two a new directory hears of first.

### The directory has forgotten a decision

**Symptom.** After the directory has lost data, `status` reports `copy_freed`: the directory names a home that has freed its copy, so the span is closed.

**Commands.** Bring every cell up. The directory then makes the forgotten home the home again, with all that it wrote. It does not if there are several such homes.
Then, or if a cell is gone for good, vouch for any silent cell, and fail the cell with the freed copy over to its older standby. If the span has no standby, stop that cell, and give the span up with `cell forget`.
When the directory gives a span back, it keeps that older standby's copy until a `cell salvage --forget`.

**Check.** Status no longer reports `copy_freed`. If it reports `unsalvaged`, salvage that cell.

A cell that is named for a copy which it has freed reports that, and never makes the copy again. A freed standby is replaced.
If only a part was freed, the span is split until each piece is wholly there or wholly gone.

A forgotten shared table comes back with any cell that knows of it, or when it is created again with the same policy and `--spans shared`.
If its name has meanwhile been given to a table that is stored elsewhere, the name means the one with its own spans, or else the later one. The other's keys stay on disk. To list them or drop them, first drop the table that has the name, and create it again with the other's policy.

### What it cannot know

A directory that really has lost data cannot tell a dead cell from one that is cut off, and is *serving* under a forgotten decision.
By itself it waits. Apart from the restores that no rule can detect, a span can get two homes only if no cell that the directory hears knows of that decision, and an operator then
does one of these:

- Vouches for a cell that is alive, forgets it, or says that it has `--stopped`.
- Fails over a live cell that has not reported since the restore, when another cell has been restored too.
- Fails over a live home that has not reported since the restore, onto a standby that was replaced or failed over without its knowing.
- Fails over a live home that has not reported since the restore, while the directory whose disks were copied or given up for lost still runs beside that home.
- Gives a replaced directory a new cell or a table, before it has heard of the cells that hold a table of that name.

That lasts until the forgotten home hears from the directory. It then stops, and its copy is kept as after a failover: `status` reports
`unsalvaged`, and `cell salvage` lists the last value of each key that it wrote.

## The festival runbook

Start with `cellstone status`. It answers whatever is down, and each problem names what it waits for.
The commands here need an admin's token. The examples use a local fleet's names, and the lines marked *rehearse* make the
trouble on one: `cellstone dev up --detach`.

| You see | Go to | Is it urgent? |
| --- | --- | --- |
| `cell_silent`, or `no_quorum` that lasts; the alerts `CellstoneCellDown`, `CellstoneCellCutOff`, `CellstoneRefusingKeys` and `CellstoneMajorityLost` | A cell is lost | Yes. Its keys are down until a person decides, or a standing order acts. |
| `unsalvaged` | Reconciling salvaged orders | Some shoppers were promised what the fleet has forgotten. |

Other codes are in nodes.md and cells.md, and recovery.md has a procedure for each failure of a cell or the directory. monitoring.md has the console and the alerts.

### Before the peak

**A week before.** Agree who may fail a cell over, and how many seconds of orders they may give up without asking. It cannot
be much under ten. A standing order can then do it without them. Have order records written with `--wait-remote` if none may be lost. Then rehearse this page.

Restore that backup into a spare fleet, to learn how long it takes. Finish all
restarts and drains now.

A row that says `unproven` or `no` means that the neighbors may refuse part of a lost cell's load.
Add nodes now: new replicas take time to fill. If you will restore no disk during the peak, give a standing word, so that a power cut needs nobody awake.

### A rack is dark

Leaders have already moved. A table with three replicas now cannot lose another node there, so **restart nothing in that cell** if you can help it.
Its ranges stop while a second node is down. They go on by themselves after a planned stop. After a crash, they wait for `node vouch`.
New tables, standbys and moves still start. With no spare domain, each new range gets a replica in the dark rack, which is filled when the rack returns.

After a minute the nodes are called dead, and their replicas are rebuilt in a spare domain, if there is one. If the rack will
be back soon, save the cell that work at its peak:

If it will not, and status says `no_spare_domain`, add nodes in a new domain, or move the cell's keys away with
`cellstone cell drain east-1`. A drain loses nothing, but check first that the neighbors have room.

### A cell has lost power

Start all its nodes. It needs no other command if they all come back. The metadata range (range 1) recovers first, and the others wait for it.
In a fleet, the cell also needs the word of the directory and of its standbys. If one of those is down too, status reports `cold`, and names the command that ends the wait.

If a node does not come back, each range that has a replica there waits for it. **If it is a voter of range 1, every range waits,** and status
says that they wait for the metadata range. Bring that node back if you can, even with an empty disk. Its answer ends the wait, and risks nothing.

It gives nothing up: each range still needs a majority, and the missing node may return with its data. A node that knows its disk to be emptied or damaged refuses, with `disk_not_intact`.
Damage to the very end of a log looks like a write that the power cut tore, so bringing the missing node back is still the safer way.

If a disk may be old, and you accept the loss, run `cellstone node trust NODE --dry-run`, and then the same with `--accept-loss`, on the other voters of range 1.
Then do the same on each node that status still shows as waiting. A trusted range serves only once range 1 has recorded that.

If a node that you gave up returns after all, it may hold writes that the cell has gone on without. Unless you want to salvage them, empty its data folder before you start it.
If it starts with them, it saves a checkpoint of each replica that differs, and takes a new copy. If a range moved or split in those writes, or the node joined in them, it saves every replica and exits instead. In the first case
status shows `node_stuck` until you have emptied its folder. A node that was only a learner of such a range runs on, and discards that one copy once the range has gone on.
To keep a learner's writes, adopt its copy first.

If the nodes that return were a majority of range 1, they stop as soon as they meet a storage node that has seen the trust, or their fleet's directory. Those that held range 1
write `given-up.json` in their folders, save checkpoints, and take no part until you have emptied them. **Until they meet either, they cannot know,** and in a cell that stands alone they serve
their old data and acknowledge writes that the cell will not keep. So keep the nodes that you gave up switched off, or empty.

### A standing word

This promises that no data folder or machine will be put back from a copy for that long, at most seven days, and that no replaced machine will be started. A node that restarts meanwhile, and has waited 10 s for a silent peer,
then vouches for its own disk. The cell serves within 30 s of a majority's return, and `cellstone events` records each vouch. Give the word again before it ends, and after adding a cell.

You still need the commands above in these cases:

- The node had not saved the word, which it does only once it has caught up, or it finds its disk emptied or damaged.
- Half or more of the clocks of the node and its peers are silent, or put the time outside the word.
- In a fleet, neither another cell nor the directory confirms the time, or one says that the word has ended.
- The cell is `cold` and waits for another cell, or it `went_back`.

### A trusted replica missed a split

The range serves nothing until it has repeated the split, which usually takes a moment. If some voter still has the part that split off, that copy is kept, and it may need a `node trust` of its own.
Otherwise the part comes back as the trusted replica had it. Status shows `missed_split` meanwhile, and says if you have to act:

- **It waits for nodes that may have the part.** Start them. If their disks are gone, start them with empty ones.
- **All the range's disks were restored to before the split, and range 1 was not.** Put later disks back. Or stop the range's nodes, start all but one, and run `node trust` on those. Then start the last.

A replica that missed a split or a move needs a trust of its own node, even if that never restarted. Status names that node, so look again after each trust.

If the trusted replica missed moves, its range goes back to the nodes that it knows. Where most of those have since left the range, that happens once the present voters are running and have reported that they have nothing later.

If the metadata range missed those moves too, trust the nodes that left as well. The range then waits until every storage node is running, with an empty disk if its own is gone, because any of them may have it.

### A node that missed a split has the last copy of a part

A snapshot from after a split lacks the part that split off. A node that missed the split takes one only once it has been shown a later copy of that part.
If no running node has one, it keeps its old replica and does not catch up, and status shows `missed_split` with the node's name. The cell does not move the range off that node meanwhile.

- Start every storage node. Put the part's disks back if you can, which loses nothing. If a disk is gone, start its node with an empty one.
- If status still names the node, run `cellstone node trust NODE --accept-loss` on it. The part comes back as that node had it, without the writes since it stopped.
- Trust the part's empty nodes too, if status asks for that.

### The latest copy is on a node that the range has left

A node that was down while a range moved off it keeps its copy until one of the range's voters shows a later one. That copy neither votes nor serves. If the range has lost most of its disks, start every stopped node before you trust any.
If such a copy is the latest that is left, status names its node. Run `node trust` on that node first, and then on those that status names next. If the range goes on from an earlier copy instead, the later one is given up.
Status cannot name the node while the metadata range is down. Run `node trust NODE --dry-run` for each node, and it lists such a copy.

### A learner has a copy of a range that lost its disks

A learner, whether it was arriving or leaving, may have writes that the voters have lost. The voters may also have writes that it lacks, if they were restored and then served.
Nothing on their disks proves which copy is the better, so status lists them all and recommends none. For each it gives the generation, the end of the log, the time of the last write, and the command that chooses it.
In JSON they are the problem's `copies`. Terms and entry numbers can be compared only if no disk was restored and then used, and times only if no clock was set back.

Start every stopped node, and choose before you trust any node for another range, because a plain trust is for the whole node.

| To go on from | Run, with `--accept-loss` | What happens |
| --- | --- | --- |
| The voters | `cellstone node trust NODE`, on the nodes that status names | The voter with the longest log leads. The learner saves a checkpoint, and discards its copy. |
| The learner | `cellstone node trust NODE --adopt --range ID` | Each voter saves a checkpoint and takes the learner's copy, even if its own is later and the range is serving. The voters need no trust of their own. |

An adoption needs most of the voters that the learner knows. It is for a learner with no leader, and `--dry-run` lists those of a node. Keep the node running until the range serves.
The adoption ends if the node stops, or after a minute in which no voter took its copy. The voters that have yet to take the copy may then elect one of themselves. The range goes on from one whole copy, and the other is in checkpoints.
Run the command again if status still lists the copies. If you adopt two learners, the later command counts.
A voter that has split since the learner's copy was made cannot take that copy. One that is down meanwhile returns like any node that a trust gave up.

### Salvage what a trust gave up

Before a trust overwrites or discards a replica, its node saves the replica's rows in `checkpoints/` in its data folder, with the writes that were only in its log. So does a replica that a leader from restored disks contradicts.
With no trust of its range, it saves nothing for its last few writes alone, if it had yet to learn that they were committed. They look like those of any leader that crashed.
If the checkpoint does not fit, the replica stays as it is, and status shows `no_room_for_checkpoint`. Otherwise it shows `checkpoint_kept` until you forget the checkpoint, and `status --json` has each node's `checkpoints`.

The list has the last value of each key, and includes a key that clients have changed or deleted since, so check each one before you write it back.
A delete that the replica had applied leaves no row. So `maybe_deleted` lists the keys of its range that the table has and the checkpoint lacks, oldest first, each with its present version.
**Those include every key that is newer than the replica,** so salvage soon, and never delete them unchecked. A key that the table has since lost too is not listed.
A row with a ttl is listed with `expires`, even if that time has passed.
The command reads every key from its table. `--all` skips that, so it has no `maybe_deleted`, and works while the table does not serve. Rows of Cellstone's own tables, whose names are in parentheses, are always listed whole.
`--forget` keeps a checkpoint if a trust of its range was under way while the rows were compared, since that trust may drop more of them.
While a replica has yet to be replaced, as during an adoption, its checkpoint is `pending`, and `--forget` is refused with `not_ready` unless you add `--all`.

A trust or a restore of range 1 loses the tables that were made since. Their replicas stop serving, and save checkpoints that have `table_lost` and are listed whole.
Each replica stays on disk until you forget its checkpoint, or a new range needs its place. Until then it serves again if you put range 1's later disks back.

`node remove` refuses a running node that has checkpoints, or a copy that may yet need one. A node that is down needs `--accept-loss` if it last reported either, or if there has been a trust since it last ran.

A node that exits because the cell has gone on without it first saves every replica. So does a folder that another has replaced, unless a peer says that the cell has had no trust. Its last message says whether it could. If it had no room, **do not empty its folder.** Free some space, or copy the folder to a larger disk,
and start it again to finish. Then empty the folder, all but `checkpoints/`, and salvage them once the node runs again. Deleting `checkpoints/` loses them.

### No copy of a range is left

If all of a range's voters have lost it, and every storage node is running and lacks its keys, status says that no trust can bring it back, with `no_copy` in JSON. A `node trust` on one of those voters
still ends that node's other waits, and exits 1 with `no_copy`. Put one of the disks back. Otherwise fail the cell over, or restore a backup into a new cell. The cell's other ranges go on serving.

### A cell's disks are restored from a snapshot

Stop every storage node of the cell, and restore all their disks from one moment. If a node has no snapshot, empty its data folder. A storage node that
keeps its later disk brings back the later state of its own ranges. If range 1 is among them, the cell follows the later map, and can erase restored replicas that
have since moved. Keep the snapshots until the cell is healthy, so that you can start again.

In a fleet, status then reports `went_back`, and the cell answers nothing until you choose a copy. Run `cellstone cell adopt CELL` to go on from the snapshot.

A snapshot from before a `node trust` of range 1 looks just like the nodes that the trust gave up. So the cell stops, with `given-up.json` in some folders, if its directory or
any storage node remembers that trust. To go back that far on purpose, delete those files, start the cell without one voter of range 1, and run `node trust` on the other voters. Then start the last.

With TLS, a restore does not undo a `node remove`, and that node exits when it starts. Do not empty its folder. Delete only its `node.pem`, and give it a new join token.

### Lag is growing

| Which streams lag | Likely cause | What to do |
| --- | --- | --- |
| All those between two regions | The link is narrow, or is cut with no way through a third cell | Mend it. Meanwhile stop batch jobs that write, with `cellstone job stop`, and any restore. |
| All those out of one cell | That home is overloaded, or one of its ranges has no majority | See its problems in status. Streams give way to shoppers. |
| One, and it is `stalled` | The link is dead, or one range of the home or of the standby does not answer | See both cells' problems in status. The receiver's node logs any range of the standby that it is waiting for. |
| One, and it is `broken` | Its backlog passed `--backlog-size`, or a node's passed `--node-backlog-size` | The standby is being backfilled again. Until then a failover goes back to its cut-off. |

### A cell is lost

Read the first line of `cellstone status` before you decide. A cell that has lost only its metadata range
raises the same problems and alerts, and still serves its keys.

The dry run shows each stream's cut-off, the most that could be lost, and where the load would land. Now choose.

- **Wait,** if the cell will be back sooner than shoppers give up. That loses nothing, and it recovers from a power cut unaided.

| If it is refused | |
| --- | --- |
| `lag_exceeds_limit` | It says what `--max-loss` it would take. That is a decision for whoever owns the orders. |
| `lag_unknown` | Nobody can bound the loss, as after a power cut of the standby. `--accept-unknown-loss` gives up all after the cut-off. If its disks were put back, submit again the jobs that `job list` lacks. |
| `no_directory` | Bring back the directory first: `cellstone status` says which nodes it needs. |

For a whole region, fail over each of its cells. The new homes admit the new load gradually, and refuse what they cannot take,
so expect `overloaded` for a while. Unless they have keepers, `--wait-remote` writes to the moved spans fail until they have new standbys.

If a surviving cell has restarted as a whole meanwhile, its inventory shards may stay closed as `unconfirmed`, and status reports `shard_closed`.
They open when the failed cell returns. If you know that none of the survivor's disks was put back, open them now. Name the survivor, since naming the failed cell gives up its last orders.

If it never will return, its dropped writes are gone: `cellstone cell forget east-1 --accept-loss`. That also empties the spans that had no other copy. The cut-offs say which
orders to look for in your payment records. The command also ends the certificates on its disks, and every join token.

### A cell went back

Status reports `went_back`, and clients get `no_lease` with the same message. The cell was restored from old disks, or `node trust` accepted a replica that was behind, and its standbys
or the directory's marks show that it lacks writes. Its spans stay closed until you choose a copy. Both copies are kept whichever you choose. Jobs move to their standbys by themselves.

The possible loss that the failover states grows for as long as you wait, although a closed span takes no writes. The real loss is the standby's lag at the moment when the cell stopped.

The adopted spans have no standby until new ones are backfilled, so `--wait-remote` writes and tables with a lag limit are refused meanwhile. Each standby's cell needs room for both copies.
The list has the last value of each key that the cell lost, and its deletes. Reconcile it, and then free the copies with `cell salvage --forget`.

If the message names no standby, none has the lost writes, so adopt the cell. If it says that the cell has gone back to before a failover or a move, those spans have no standby to fail over to. Adopt the cell, and salvage the old home once it is back.

If the message names a cell that still has accepted jobs, bring that cell back. An adoption takes the jobs from the later copy.
Until that cell reports, it opens only the other spans, and must be repeated. If the cell is lost, retire it as the message says, **which lets the adoption give those jobs up.**
A salvage lists the jobs that only a kept copy has. Submit again any others that `job list` lacks afterwards.

Putting the later disks back also opens the cell, and is the only way to recover what a promoted span took while it had no standby. But disks hold all the cell's spans, and those that are not closed, such as
a `--no-standby` table's, go on taking writes. **A change of disks erases those writes.** Make it only if no client has written since the restore, and keep a copy of the disks that you take out.

If status reports `cold` and names a standby, that standby may have writes that the cell lacks, and a plain `cell adopt` leaves those spans closed. Bring the standby back. If the cell has only restarted, `cellstone cell adopt CELL --not-restored` opens it meanwhile.
If the standby is lost, fail *it* over. The cell is then adopted unasked, unless a mark shows that it went back.
Jobs that the cell is known to lack still wait for that standby, until `cell adopt` or `cell forget` gives them up.
An adopted cell opens once a second cell has stored that. If none answers, make sure that a silent cell has really stopped, and run `cellstone cell adopt CELL --others-stopped`.

### Reconciling salvaged orders

The returned cell lists every write that it committed and the new homes never got. Nothing is merged back. Save the list, and keep the file.

The cell may also be the standby of other homes, and those must answer. If the command is refused with `not_ready` and names one, bring that cell back or fail it over.
Meanwhile `--allow-uncertain` lists the dropped writes, so that you can start on the orders. It sets `uncertain`, and cannot be combined with `--forget`.

After a home went back, or a failover to a standby that had, the file may also have a list `maybe_deleted`. **Never delete those keys unchecked:** one may be an order that was confirmed since the restore. The list can also have keys that were created before a later failover or adoption. After a restore, or a failover from before an upgrade, it can have those created before a later move too.
Look each one up in your own records. The example shop deletes no key, so the script below leaves them alone.

An inventory needs none of this, because its dropped carts are replayed for you. This script does it for an example shop on plain keys, at `$SHOP`. It is safe to run again, and while shoppers repeat their requests.
It never cancels an order that the fleet now has as confirmed, because the shopper may have been told so since the failover.

Each line that it prints is a shopper for a person to contact. Then free the old copies, which also ends the `unsalvaged` problem:

If the two lists differ, a later failover has dropped more, or the home has changed keys or jobs that were in doubt. The new file is now the only record of that, so reconcile it in the same way.

## Security

### Tokens

| Role | May |
| --- | --- |
| `write:TABLE` | Read and write it. In both roles, the name also stands for the inventory or the per-cell table of that name. |
| `jobs` | Run jobs, see their status, and change or stop those that have no more rights than it. **That is running code on the fleet.** It gives its tasks no table. They run only on nodes that can hide their keys. |
| `admin` | All of those, and tables, tokens, nodes, cells, loans, salvage, backups and profiles. |
| `jobs:TEAM` | The same as `jobs`, for one team's jobs. `--pool` limits either role to some pools, and is listed as the role `pool:POOL`. |
| `join` | Get a new node its certificate, and nothing else. It always expires, and has no other role. |

A token looks like `cellstone-1.SECRET.sha256-HASH`. The hash is that of the fleet's authority. From it, the command line and the Go client know
to speak TLS, and they give the token only to a node that the authority has certified. Other clients take the authority's `ca.pem`, and check the node's address as usual:

A token that is typed in the wrong place appears as `[secret]` in events, in nodes' logs, and in the errors of the command line and the admin API. One that is given as
the name of something to change is refused. The exception is `cellstone token revoke TOKEN`, which sends only the token's ID.

A missing, wrong, expired or revoked token gets `unauthenticated` (401), and one without the role gets `forbidden` (403). Both exit with 3.
**No token lets a client act as a node,** not even an admin's: the calls between nodes take a certificate.

### Revoking

Every node stores the hashes of all tokens, so checking one asks nobody. Creating and revoking need no directory and no quorum either.

`token revoke` returns once every node that answers has refused the token, and has hung up on those who were using it. It names the
others in `unreached`. **A node that is cut off goes on accepting the token** until it is back in touch, and for a few seconds more.
A node that was down asks its peers, the directory and other cells before it accepts any token: first a few nodes, and then up to 256 more. If no node that was up answers in 2 s, it goes by its disk and by those that did answer. A request that was under way may still take effect.

A revocation by name ends every token that has been given that name so far, even one that only an unreached node knows. That does not hold for an admin's token, so revoke
that by its ID while nodes are down. The command exits with 1 if it finds no such token or job. It exits with 4 (`revocation_unconfirmed`) if the revocation is in force, but:

- the node cannot save it, as on a full disk, so that a restart could undo it;
- the node has just started and does not know the fleet's cells. Run it again at another node.
- some node did not answer, and it was given the name of an admin's token, or the ID of the newest.
- the name of a job or a node could not be checked.

The last admin token cannot be revoked (`last_admin`), even by two commands at once or on two sides of a cut. One that expires within an hour does not count as another.
Only an answer from every node shows that the *newest* admin token is not the last. If some node is silent, the token is revoked all the same, and the command exits with 4.
Should that node have revoked all the other admin tokens, this one is valid again until another is created. To rule that out, repeat the command when all nodes answer, or after creating another admin token.

If all admin tokens are lost, run `cellstone init` on the authority's folder again, and restart one signer with that folder.
If `fleet prepare` made the fleet, that is `cellstone init --authority cellstone-fleet/authority`. Without the flag, `init` would make a new authority in `cellstone-authority`.
The new token is also named `admin`, so revoke the lost one by its ID, which `cellstone token list` shows.

### A task's token

Each task is given a token of its own. It can read and write keys and look up services, and nothing else: it cannot
submit a job or make a token. It may use the tables that its job's file lists. If the file lists a table that the submitter's
token may not use in that way, the job is refused as `forbidden`. If the file has no `tables`, the task has exactly the submitter's `read:` and
`write:` roles, so a job that an admin submits can write every table unless its file says otherwise.

The token ends at the first of these, in every cell and protocol, and on connections that are already open:

| Event | The task then gets | When |
| --- | --- | --- |
| Its lease ends: it exits, its job ends or is stopped, or its node is lost | `lease_superseded`, or `no_permit` if its scheduler cannot say | Usually within a second, and always within 4 s. Writes always end before the task is run again. |
| The submitter's token is revoked or expires | `unauthenticated` | As for any revocation |
| `cellstone token revoke --job NAME`, or its node is removed (with TLS) | `unauthenticated` | Likewise |

Runs that start after `token revoke --job` get good tokens, if the revocation has reached their node, their scheduler, or the node that took the `job run` or `job scale`.
On nodes that the command lists as `unreached`, it takes effect when it arrives, and ends the tokens made until then.

After the lease has ended, the token can still open a connection and ask where ranges are, and a repeat of a write that has already run still gets
its first answer.

**A service needs its submitter's token to stay valid.** Revoking that token does not stop the tasks, but they lose the store, and so do any that
start later. So submit a service with a token that has no `--ttl`. To replace the token, first run the same file with the new one: that is a rolling
update, and `job status` names the submitter. Then revoke the old one.

The API does not pass one job's rights to another token with the role `jobs`. Unless that token has every table role that the job's tasks have:

- It cannot update, scale or stop the job.
- It cannot reuse the job's name while `job list` still shows it, which is up to a day after its end. To keep a service's name for longer, scale it to 0.
- It cannot read the job's output, in which a task may have printed rows or its token. Each run is judged by the rights that it had.
- `job status` and the console leave out the job's command, environment and files, also where a reason would name one.

**On a node that runs as root, each run has a user ID of its own,** so a task cannot read another's token, environment, work folder or memory, or signal its
processes. Tasks still share the machine's network, its kernel, and whatever files any user may use. So give the role `jobs` only to people whom you would give
an account on those machines.

**A node that cannot hide its keys runs only the jobs of admins.** That is a node that is not root, or has `--task-user root`, or cannot hide its `--config` file.
A task there can use the tables of any task beside it, and can read the node's key, which gives it the whole fleet. Other tokens' jobs go to other nodes, and are
refused as `forbidden` if there are none, or as `not_ready` if only a silent node or cell could be one. `--trust-tasks` has such a node run them all the same, so use it only if you would make every holder of the role `jobs` an admin.

With any other `--task-user`, a task can read another's token where root may not mount.
Each such node logs a warning when it starts, and `cellstone status` names it. tasks.md has the whole table.

### Nodes

`cellstone init` makes the *authority*. **Its key is only on the *signers*:** the nodes to which you give its folder, with `--authority`.
Those are the directory's nine, or the first three of a lone cell.

A new node shows a signer a join token, and gets a certificate for a key that it has made itself. That lasts 90 days (`--cert-lifetime`, on the signers).
After 30, the node gets another, for a new key, with no token and no restart. So the signers can all be down for 60 days. Meanwhile no node can join.
`cellstone_certificate_expiry_seconds` is the time left, and for the last 30 days status reports `renewal_overdue`. A node whose certificate has expired needs a restart with a join token.

`cellstone node remove` shuts a node out, and spreads as a revocation does. Other nodes end its connections and refuse its certificates and its tasks' tokens.
It also ends every join token made so far, since that node may have kept one. The name can be used again, with an empty disk.
Removing or revoking the only signer is refused with `last_signer`. Restart another node with `--authority` first.

`cellstone cell forget` does the same for the nodes of a cell that it retires, but not for a new cell of that name. If the cell returns after all, its nodes exit.
To keep its data, delete only `node.pem` in each data folder, and start the nodes with a new join token. The command goes by the cell's ID, which a signer adds to a node's certificate
within seconds of its joining. So it misses a node that has reached no signer since, and it misses signers, which hold the authority.

`cellstone token revoke --node CELL/NODE` shuts out a certificate that no cell can remove. If a join token has leaked, revoke that, and then every name in `events` that joined with it and is not yours. A node that it
names exits for good, unless it is a signer that has yet to join a cell, so use `node remove` wherever you can.

### Events

It records `cell init`, `failover`, `drain`, `failback`, `adopt`, `forget` and `vouch`; `node drain`, `remove`, `trust` and `salvage --forget`, and nodes that join; maintenance; new tables;
tokens; loans; jobs that are run, scaled or stopped; and backups and restores. It leaves out dry runs, a job's spec, and callers that were turned away.
`--limit` (100) and `--since` choose the newest. In JSON, `events` have `time`, `actor`, `from`, `node`, `action`, `subject`, `detail` and `outcome`.
The directory adds an event of its own for each failover, with the outcome `promoted` and the figures under `failover`. It does not depend on the node that took the command.

The node that takes a request syncs the event to its disk before it acts. It then passes it to the voters of its cell's metadata range and to the directory, and within seconds
those of every cell have it. So the log needs no quorum, and outlives a cell. `started` means that the action is under way, or that its node died first.
`done` means that the action is complete. A request that only begins some work is `accepted`, which does not say how that work ended: a drain, a failback,
a job, a loan, a backup or a restore. A backup that is whole adds `backup created`, and a restore that is complete adds `backup restored`.

### Without TLS

`--insecure` turns TLS off. Local fleets have it unless you say `--tls`. They listen only on loopback, and still need their token, which the command line reads
from the fleet's folder. A web page cannot read that, and so cannot submit a job.

Nodes then know each other by `--node-secret`, and `--token` is an admin's token that cannot be revoked. Other tokens, roles and events work as usual.
But whoever can read the network can read every secret, and a removed node still knows them. With no `--token` either, anybody may do anything.

### Limits

- A node that starts with a clock that is in doubt believes the nodes that it dials about the time. Somebody who has both
  an expired certificate and the address of one of those could fool it. So remove the node of a disk that you discard.
- A node must run as root for its keys to be hidden from tasks, and for its tasks to be kept apart. Give signers no tasks, if you can: the directory's nodes have none.
- A connection does not count toward `--max-connections` until it shows a credential. At most 4,096 wait, and the oldest makes way. What they make a node hold is bounded too. A determined flood can still keep new clients from connecting, so keep the port off the internet.
- Each listener bounds its memory and its connections, and one token cannot take all of those from others. Four tokens together can. All the listeners together hold at most about a quarter of `--memory`. An admin's own requests may take 128 MiB beside that, and other nodes are not counted. Under floods of reads and writes on every listener at once, nodes with 256, 512 and 2,048 MiB have stayed within their `--memory`. Those floods used no TLS.
- A fleet can have 10,000 tokens with no `--ttl`, 10,000 with one, and 10,000 join tokens, counting those that have ended. Beyond 5,000 in all, it forgets those that expired over 30 days ago.
- A task's token outlives the certificate that signed it. From then on a new connection gets a permit only with the very token that the task was started with, so an expired certificate can sign no other.

`go test ./internal/server/node -run EveryDoor` finds every path that a node serves and every method of the API, and tries each with no token, with wrong ones and with each role.
The rules are in `internal/server/node/rules.go`. A path that has none is open only to nodes.

## Upgrading

What a released version has stored opens, whole, in every later version. The changelog says what else has changed.
Run `cellstone version` with the old program and the new one, and compare `protocol`.

### A rolling upgrade

- Install the new program on each node, and restart the nodes in turn, with the batch nodes and the directory's.
   `cellstone status` shows each node's version, and `cellstone upgrade status` sums them up.
- Watch the fleet for as long as you like. The new nodes still write only what the old program can read, so **to go back, restart them with the old program.**
   Failovers and repairs work in a mixed fleet.
- Run `cellstone upgrade finalize`. The nodes then use the new formats, and there is no way back. If both programs have the same protocol, it has nothing to do.

| `upgrade status` says | Which means |
| --- | --- |
| `rolling` | Some nodes run the old program. `finalize` is refused with `mixed_versions`. |
| `fencing`, `activating` | A `finalize` is under way, or was interrupted. The fleet serves as usual. Run it again. |
| `done` | Every node writes the newest protocol that any knows. |

Afterwards the old program exits with 2 on any node's folder, and changes nothing. On an empty folder, or on a copy from before the upgrade, it starts,
but the other nodes refuse it. The old `cellstone` command can still ask for the status and work with keys, but cannot create or restore backups.

### From an earlier release

- Check that `cellstone status` shows every node live, every cell answering, and no `stream_broken`. A fleet that has stopped whole waits for all its nodes and cells,
   and a home that is behind its standby stays closed. So first remove a node that is gone for good, and fail over such a cell.
- Read the changelog for settings that are now refused, and take a backup with the old program.
   To keep jobs and tokens for a way back too, copy all the data folders after step 3.
- **No key is served while a cell that was failed over is still down.** `cellstone status` names those cells. For each, run one of these:
   - If it may return, `cellstone cell failover CELL --stopped --max-loss 0 --partial`, which keeps its salvage. First make sure that it has really stopped.
   - If it is gone for good, `cellstone cell forget CELL --accept-loss`. From `4cc6361b`, which did not record that, run it even if you have before.
     If there are several, it exits 4 for all but the last, so run it for those again.

Each node upgrades its data folder as it starts. That is the rename of one small file, so it takes no time, needs a few KiB of free space, and
survives a power cut. If a disk is quite full, delete a file from the folder's `reserve/`.

**There is no way back on the same folders.** The old program exits with 2 on a folder that the new one has opened. To go back, restore the backup
into a new fleet of the old version, or put back the copies of *all* the folders. Either loses what was written since.

### What is kept

Keys with their versions and expiries, request ids, tables, jobs, loans, tokens and certificates. Writes that a standby has yet to get are
copied after the start, and those that wait for `cell salvage` or `node salvage` are still listed. So are the writes and deletes of a cell that was restored from old disks, and
the job requests that it accepted reach their homes. The old program's backups can be restored.

### What goes on working

| A caller that is not upgraded | |
| --- | --- |
| A program built with the Go client | It works. The clients' protocol has a version of its own, `client_protocol`, which is still 11. Build it with the new client only once the nodes are upgraded. |
| gRPC, JSON, Redis, and the documented calls under `/admin/v1` | They work. |
| The old `cellstone` command | Its commands for keys work. Others may be refused with `unsupported_version`. |

### If a node was left out

Old and new nodes refuse each other, and neither changes anything for the other. Each side sees the other's nodes as down. A new node logs
`refusing a node of another version`, with the caller's address. Stop that node, replace its program, and start it.

If the new `cellstone` command reaches only old nodes, it exits with 2 and `unsupported_version`, and changes nothing. Its commands for keys work with either.

### From before 4cc6361b

A node exits with 2 on such a folder, and leaves it as it is. A backup carries the tables across, but not jobs, loans, tokens or request ids.

- Stop the clients, and run `cellstone backup create DIR` with the old program, on the old fleet.
- Run `cellstone backup restore DIR` with the new program.
- Build Go programs again with the new client, create tokens, and submit jobs from their files.

### How it is tested

`internal/lab/released` holds folders and backups that the real `8defe093`, `8ccf7e51` and `4cc6361b` wrote, frames from their Go clients, and a backup from the earlier `9fe74d7`.
The folders include retry records, checkpoints, copies that await a salvage, and a backfill and a restore that are under way.
Its tests start today's program on them, and compare each answer with the old program's.

A drill upgrades a loaded fleet to a test build whose protocol has a new kind of log entry. It rolls forward and back, fails a cell over while the
fleet is mixed, kills controllers during the finalization, and then starts the old program again. No call may fail while it rolls.
