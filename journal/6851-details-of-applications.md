# Details that left the guides for applications

When [the manual was cut](6850-a-manual-that-people-finish.md), these passages were dropped or shortened. They give internals, reasons and the rules for rare corners, as those stood then,
under their old pages and headings. Some are partly in the manual still. Where the two differ, the manual and the code are right.

## The API

Any node answers for any key, in four ways on one port: the Go client, gRPC, JSON over HTTP, and the Redis protocol.

In Go, use package client (`go doc -all ./client`). It batches requests and sends them straight to each
range's leader, so it is much the fastest way. examples/checkout is a whole service built on it.

The Go client and the command line ignore `http_proxy`. curl and most gRPC libraries obey it, and would show your token to the proxy, so list the nodes in `no_proxy`.
Give such a caller several nodes, so that it outlives any one.

A real fleet speaks TLS. The Go client needs only its token; for curl and grpcurl, see security.md.

### Keys and tags

Keys and values are bytes. A key's *tag* is the text between its first `{` and the next `}`, or the whole key if there
is none. Keys with one tag live together, in order. A transaction stays within one tag, and so does a scan unless it asks for all. A tag is never split
over ranges, so keep each one well below what a node can hold and serve.

### Operations

| Operation | Takes | Gives |
| --- | --- | --- |
| Changes | a cursor | what was written, deleted or expired since, and the next cursor |

- A write is acknowledged once it is synced on a majority of its range's replicas. A read sees every write that was
  acknowledged before it began. Each page of a scan is a read of its own. A page can end before its limit, after thousands of expired or deleted keys,
  so go on for as long as it says that there may be more.
- A standby judges ttls at the moment that its data are from. So a remote read may show a key that has expired within its stated lag. If that expiry is from before the node last started, the read is refused as `lagging` until the standby has caught up.
- The Go client has a little more, which the Redis listener is built on: `Expire` changes only an expiry, `Until` gives one as a time,
  `Watch` and `IfUnchanged` notice a missing key that comes and goes, and `AllowEmpty` stores an empty value.

In JSON, keys and values are plain strings; for other bytes, use `key_bytes` and `value_bytes`, in base64. 64-bit numbers
come back as strings, as protobuf has it, and can be sent either way. `table` defaults to `default`. An unknown field is
an error, so a misspelt condition cannot be ignored. So is a `null`, which is what a missing variable or JavaScript's NaN becomes,
except in `after`, `limit` and `remote`. An add must have `by`. gRPC cannot tell a `by` of 0 from none, so it refuses one beside a `min` or a `max`, unless `allow_zero` is set.
An empty `table`, `request_id` or `cell` is the same as none.

### Homes and standbys

In a fleet of many cells, each key has a *home* cell, which serves it, and a *standby* in another region, which is a
little behind. Any node of any cell will do to start from, even with the directory down, and requests follow moves and
failovers by themselves. Every answer names its cell and its *epoch*, which rises whenever the key gets a new home.

| Go | gRPC and JSON | |
| --- | --- | --- |
| `WaitRemote()` | `wait_remote` | Answer a write only once the standby has it, or the keeper if its table has any. It then survives the loss of its cell, but with a keeper a remote read may not show it yet. Other writes do not wait behind it. With neither it is refused, unless it repeats a write that was applied: that ends as unknown until a standby has it. |

- The **lag** is an upper bound: the standby has every write that was acknowledged longer ago than that. It comes with
  each remote read, and with the answer to each write. In Go it is `Result.Lag`, which may be `LagUnknown`, and is zero
  if there is no standby. Elsewhere `standby` is missing if there is none, and its `lag_ms` if that is unknown.
- **A failover can drop the writes within the lag**, with their request ids, though they were acknowledged.
  `cellstone cell salvage` lists them. A planned move drops nothing.

### Limits

| | |
| --- | --- |
| Page of a scan | 100 keys unless you say, and 1,000 at most; it ends early at about 2 MiB |

### Outcomes

The Go client, and the node that serves your gRPC or JSON call, retry through elections, splits, moves and failovers
until the deadline, and through overload while that helps. They say *refused* only if every attempt that was sent is known to have done nothing. That
speaks for this call, not for an earlier one with the same request id. A read is never unknown.

An error has a code for programs: `Error.Code` in Go, and elsewhere the header or trailer `Cellstone-Code`, beside
`Cellstone-Outcome`. The outcome says whether anything changed, and the code says why.

| Code | Outcome | Cause |
| --- | --- | --- |
| `no_feed`, `cursor_too_old` | invalid | See the change feed. |
| `unknown_table` | invalid | No table has that name. In a fleet only the directory can tell that, so a cell that cannot reach it refuses the call as `no_quorum` instead. |
| `no_lease` | refused or unknown | The home cannot reach its standby or the directory, or is being failed over. Or it has restarted and waits to be confirmed, and the message says by whom. |
| `lag_exceeds_limit` | refused or unknown | The standby is further behind than the table or the reader allows, or the table has a lag limit and the key has no standby yet. |
| `no_permit` | refused or unknown | The token is a task's, and its scheduler did not confirm the lease before the deadline. |
| `overloaded` | refused or unknown | The cell, or the node that forwards the call, had no time for it. See below. |
| `disk_full` | refused or unknown | The range had no room. Reads still work, and so do deletes until the disks are almost entirely full. A delete whose condition fails on a value of over 1 KiB is refused too, since its answer would have to be stored. |
| `clock_skew` | refused or unknown | A dated id is over a minute ahead of the cell's clock. Make a new one if refused. Or the call depends on a ttl, and the cell's time is in doubt. |
| `request_id_too_old` | unknown | A dated id is too old to check, or your own id was last used before a long outage. Nothing is applied now. Read the key to find out. |

### Overload

| | Go | gRPC and JSON |
| --- | --- | --- |
| Your deadline. A node begins nothing after it. | The context's, or `Config.Timeout` | gRPC's own, or the header `Connect-Timeout-Ms` |

The Go client, and so the node that forwards a gRPC or JSON call, retries for you:

- It waits as long as it was told, and up to as long again at random. The wait doubles with each refusal, up to half a second.
  Only that request waits. If its deadline would pass first, the call ends at once.
- Each range has a retry budget of 500, which earns a tenth for each answer, and 100 a second. A retry that is answered is paid back.
- Up to 10,000 requests wait for a range's budget. So a bulk load with fewer in flight is slowed, and not failed.
- Once that line is full, or a call runs out of time in it, every refusal ends its call at once, until under a tenth are being refused.
- A call with a timeout of 2 s or less never waits in line. Such calls have a budget of their own, and reach that state as soon as
  it is empty. So give checkout a short timeout.
- Retries cost nothing for a second after a node takes over a range, unless the range was already overloaded. Nor do they cost anything
  when a write's outcome is in doubt, or when the reason is not load.

The client also refuses calls with a timeout of 2 s or less itself, at once and without sending them, in three cases:

- A range's refusals are ending calls. The client then limits that range's calls in flight, so that the node refuses about one for every four
  that it runs. The limit applies only to tags that the node has refused in the last 200 ms.
- All of a range's answers have been over 100 ms late for 100 ms, the delay is not falling, and the client has 16,384 calls pending.
  The ranges that are in this state get equal shares of that number, and one that is below its share refuses nothing.
- The calling process is short of CPU: over 1,024 goroutines for each processor have been waiting to run for 50 ms, and the client has
  2,048 calls pending for each processor.

If you retry after that, wait for the time that you were given. A node holds up to 128 MiB of one token's gRPC and JSON calls,
counting 32 KiB for each besides its message and its reply, and refuses the rest. A transaction that has written, and whose reply does not fit,
is `unknown`. A reply that its caller does not take within 30 s is dropped.

### From a task

A task finds an address in `CELLSTONE_ADDR` and a token of its own in `CELLSTONE_TOKEN`. Use them as you would any others: in the
Go client, on the command line, or with gRPC and JSON. That token looks up services, and uses the tables that its job may.
Anything else is `forbidden`.

**Once a task has been granted again, no range in any cell runs a write with its old token.** That holds for a machine that was
frozen, and for a write that was delayed on the way. A write that ran before then may still be acknowledged after, and a retry of
it gets the first answer. Everything that the new instance does to the same key comes after it.

- Each of a task's writes waits for one more round trip within its range, by which a leader that was frozen learns the time.
- A task's first request on a node waits for one round trip to its own cell. Later ones do not, nor do they notice an election there.
- Reads and lookups end with the lease too, and everything ends with the submitter's token.

Without TLS, a task's token is signed with `--node-secret`, so make that long and random: a task could try guesses at it in private.

### Request ids

A request id makes a write safe to repeat. While the id is remembered, a repeat changes nothing and gets the first
answer, marked `duplicate`. That holds across leader changes, restarts, splits and moves. It also holds for a failed condition,
so trying again after "sold out" needs a new id.

An id belongs to one tag of one table: the same id on another tag is another request.

Give every node of a fleet the same settings. Your own ids take disk space for as long as they are remembered.

- If you give no id, one is made for the call. After *unknown* you get it back, in `Error.RequestID` or
  `Cellstone-Request-Id`. If that reply is lost too, you have nothing to retry with, so with gRPC and JSON send your own.
  Send it in `request_id`. A call that has it as a header is refused.
- Use a dated id within 10 minutes of making it. The Go client corrects for a wrong clock on its machine once a node has
  pointed it out; an id that `NewRequestID` made before then can be turned away. A client's wrong clock harms no other client.

### After an outage

Only time that the range's nodes have watched pass, on their monotonic clocks, frees an id of your own. So no wrong clock can have a repeat applied again.
An outage of the whole range is not watched. If 13 hours have passed by the date and fewer were watched, the cell cannot tell a repeat from a new
use. It applies nothing, and answers `request_id_too_old`. Send a new request with another id, or wait until the range has run for the rest of the 13 hours.
An id that is used once a day meets this only after outages of about 10 hours in a day, of its home or of a standby that then becomes its home.

## Callers that outlive their node

The Go client and the command line find the nodes themselves. A gRPC, JSON or Redis caller talks to one node, which passes its
requests on. Give such a caller several nodes, in one of two ways, and it is served again within 2 s of its node's death or pause.
`cellstone endpoints` lists every node.

### HAProxy, for any protocol

Leave out `CELLSTONE_CA` for a fleet without TLS. With TLS, add the name by which callers reach HAProxy to each node's `--cert-names`.
Run one on each application server, so that no machine is needed by all. Its timeouts are for nodes in the same region.
Each HAProxy checks each of its nodes three times a second, so in a large cell give each a different dozen.

### A service configuration, for gRPC

`deploy/grpc/service-config.json` spreads calls over all the addresses of a channel, and repeats
reads whose connection broke. It repeats no write, because it cannot know whether that has a request id.

A paused node keeps its connections open, so the channel also needs keepalive pings, which a service configuration cannot ask for.
The Python example sets them. Go's and Java's gRPC libraries ping at most every 10 s, so give their calls a deadline or use HAProxy.

## Carts

### How it works

Each cell has a **shard**, which holds its carts and a share of each popular item. The rest of an item's units are at its *home*, which may be in any cell.
A cart that its shard can fill is one local write. Otherwise the client first fetches units from the home, or from other shards, and that takes a few round trips between regions.
About half of a restock is shared out, unless it has 10 units or fewer, or too few to give each shard one and leave the home a third.
A shard that sells hundreds of an item a second fetches ahead of its sales, also from shards that sell none. So a flash item sells out wherever its shoppers are.
Units that their shard will sell within two seconds are left there, and a cart that needs them waits to see whether it does. So are those of a shard that is selling while its standby is over two seconds behind.

**So hold items as they enter the basket.** The hold takes the wait, and placing a held cart needs no other cell's units. An overloaded shard places and cancels held carts ahead of new ones.

### The calls

| Go | Command | gRPC and JSON | |
| --- | --- | --- | --- |
| `Cancel` | `cart cancel` | `Cancel` | Free the units of a hold or an order, however old. No later call can use the id. It waits for the standby if you give `wait_remote`, if the inventory is durable, or if the order waited or has been archived. |
| `Stock` | `stock get` | `GetStock` | Count the units that are in no cart. It asks every cell that has some. While units move it is an estimate, and says so. |

A token needs the role `write:NAME` or `read:NAME`, with the inventory's name. That covers its tables, `NAME:items`, `NAME:carts` and `NAME:archive`. You can read those, but the nodes refuse plain writes and imports to them.

### When a call fails

The outcomes are those of any request. **After an unknown outcome, repeat the call with the same cart id, or cancel the cart.** No repeat takes stock twice, however late.
Never move to a new id before one of those has succeeded, or the shopper may get two orders.

| Code | Outcome | Cause |
| --- | --- | --- |
| `cart_ended` | condition failed | The cart was canceled or has expired. Or the id was never used, and is older than the inventory's `--keep`. |
| `shard_closed` | refused | The cart's cell was failed over, or restarted without its standby, and its shard has not reopened. |
| `cart_id_reused`, `request_id_reused` | invalid | The id was first used for another order or other keys, or another number of units. |
| `unknown_inventory`, `unknown_item`, `unknown_cell` | invalid | There is none with that name. |
| `bad_request`, `overflow` | invalid | Something is outside the limits. |

### When a cell is lost

- **New carts move by themselves.** The Go client and the command make ids in the cell of their first address that answers, and a node makes them in its own cell.
  Within a second of that cell's death they use the next address's cell, or else any other, preferably of the same region. They come back when it does.
  A call whose id is under half a second old does not wait for its deadline either. It fails, as `unavailable` or `unknown`, once no node of its cell has answered for half a second and another cell can take carts.
- **Older carts of the dead cell wait for it,** and so do its shares. A failover opens a durable shard. Any other may lack its last orders, and reopens by itself once the cell is back.
  Those carts can then be read, and the answer says `shard_closed`, since it may be out of date.
- **Other cells' carts go on,** unless they must fetch an item whose home, or whose home's standby, is in the dead cell. For about two seconds such calls take a second to fail, and after that a busy client refuses them at once.
  After a failover, an item's home grants units again once it has a new standby.
  A cell that restarts as a whole while its shard's standby is dead cannot show that its disks are not old. Its shard stays closed until that standby is back, or an operator fails it over and runs `inventory reopen --accept-loss`. A fleet of two places no cart meanwhile.
- No unit is sold twice. An acknowledged order is lost only if its cell never returns and an operator accepts that. One that was placed with `wait_remote` survives even then, and so does its cancel.
  So that cancel, and the cancel of an archived order, is `unknown` or `unavailable` while the standby is out of reach. Repeat it, and refund only once it has succeeded.

### Limits

| | |
| --- | --- |
| A customer's keys | 8 operations and 64 KiB of values in a call. A key has 1 to 512 bytes, and needs a ttl of at most 30 days. A customer is named as an item is. |
| A hold | 10 minutes unless you say, and 30 days at most. It can be placed until it has been expired, which is a moment after its time. |
| An id that has not been used | Use it within `--keep`, which is an hour by default. |

The Go client and the command date ids and holds by their own machine's clock, and a node does so by its cell's time, even while that is in doubt, so that checkout goes on. Once a cell has refused a client's dates, that client goes by the time of each cart's own cell. The shard dates a hold again if it would lose over a tenth of its time, plus 2 s. A wrong clock cannot oversell, but one that is ahead makes holds end late, and one that is behind by more than `--keep` gets `cart_ended`.

## The Go client

`go doc ./client` is the reference, and the API says what each outcome and error means. This page says how to use the client in
a server, what it costs, and how it works.

### In a server

- **Share one client** among all goroutines. Calls for one node then share frames, which costs both ends less.
- **Do not retry in a loop.** The client already retries through elections, splits and failovers until the deadline. After `ErrUnknown`,
  repeat the call with the same request id, in time: within 12 hours for an id of your own, and 10 minutes for the client's. After a refusal for load, wait for `Error.RetryAfter`, or pass the refusal on. `Error.ClientLimit` says whether the client refused by itself: `client_throttle` for an overloaded range, `client_cpu` or `client_memory` for its own process.
- **Limit the requests that your server accepts.** Starting a goroutine and a context costs more than the client's refusal does. If that
  work alone fills your cores, the client cannot keep your throughput up.

### What it holds

| | |
| --- | --- |
| Connections | One to each node that it has lately needed: the leaders of the ranges in use, and their replicas while a leader is silent. A connection that has sent nothing for 30 to 60 s is closed. At `Config.MaxConnections`, which is 2,048 by default, a new one replaces one that has not been used lately. There are more only while calls are waiting at more nodes than that. |
| Routes | Those near the keys that it has used. A call for a key with no route first asks for 16, which takes one round trip and 5 KB. It keeps about 65,000 for each table, in about 90 MB. `Table.Ranges` fetches them all. |
| Memory for a fleet | Under 100 MB after it has used every node of a fleet of 1,026, with TLS. |
| Memory for calls | At most `Config.MaxPendingBytes`, which is 512 MiB by default, besides the stacks of the callers. |
| Goroutines | Two for each connection. |

### How it works

- A caller encodes its request, finds the range's queue in an immutable list, and adds the call to the queue's lock-free inbox.
- The writer of the leader's connection takes calls from its queues when it can write them. A call that has ended by then is never sent.
- The reader passes each frame of answers back to the queues. A queue ends a call, retries it, or backs it off.
- A blocking caller waits for the outcome or for its own context, whichever comes first.

Each range queue has its own lock, timer and retry budget, so ranges do not wait for each other. The *router* keeps the routes and the
connections, and is not on the path of a call. When a range has been silent for 25 ms longer than a usual round trip, the router asks the
range's replicas who leads. When the answer is a new leader, a split or a new home, the router replaces the queue and moves its calls.
If a cell's leaders turn out to be only slow in more than one call in 20, the router also waits twice as long as the last such silence, and at most a second, before it asks.

A slow node is not taken for a dead one. The client hangs up only when a lookup is unanswered and no byte has arrived for 3 s and a round
trip, and a node sends a keepalive every second while a frame is arriving. A node that has not accepted a connection in 2 s is dialed
again, but the first dial goes on too, for up to 30 s. `Dial` returns once a node has given the addresses of others, so the first addresses may then go away.
If a whole cell is silent for 300 ms and a round trip, the client tries a tunnel through a node of another cell, and uses that only if a direct dial fails. TLS and the token go from end to end.

| To read about | Start in |
| --- | --- |
| Whether a failed call is refused or unknown | `attempts.go` |
| A call's path | `submit.go`, `rangequeue.go`, `conn.go` |
| Finding leaders and homes | `leaderwatch.go`, `lookup.go`, `tablestate.go` |
| Overload | `overload.go`, `congestion.go`, `runqueue.go` |

The alternatives and their measurements are in the journal: 610 for the design, and
611 and 692 for overload.

## Listing, exporting and importing keys

### A scan across tags

- Each page is a linearizable read of its own, so the whole is not a snapshot. For that, take a backup. A failover can drop a write that an earlier page listed.
- Each page but the last gives a **cursor**. A page can be empty before the end. The cursor is text, never expires, holds nothing on a node, and stays valid through splits, moves and failovers.

### Export and import

| Command | Fields in JSON |
| --- | --- |
| `export FILE [--table T] [--prefix P] [--remote] [--max-lag D]` | `file`, `rows` |
| `import FILE [--table T] [--if-absent] [--wait-remote]` | `table`, `rows`, `kept`, `expired` |

Both take `--format jsonl`, `csv` or `tsv`, which otherwise follows the file's name, and `--rate`, which is at most 250,000 rows a second unless you say. They use constant memory,
show their progress, and are batch work. `--remote` reads the standbys, and so costs the homes nothing.
An import slows down when its writes are delayed by more than about 12 ms. It repeats those that are refused for load, and gives up only if none is answered for a minute.

An export replaces its file only once it is whole, and a new file is readable only by you. Links, owners and modes survive. Where a new file could not
keep those, as with a hard link, the whole export is copied into the old file, so a crash during that copy can spoil it. A pipe or a device is written as the rows arrive, and `/dev/stdout` is the same as `-`.

Both fail with `unknown_table` if the table is dropped meanwhile, even if a new one has its name.

An import overwrites keys, unless you give `--if-absent`. If a key occurs twice, its last row stays, or with `--if-absent` its first. Versions are new, and times of expiry are kept.
A row that has expired, by the time at its key's home, leaves its key as it is, and counts as `expired`.
It checks a whole file first, and a fault is `bad_file` with its line, and changes nothing. A pipe or the standard input is written as it is read.
An import that fails after it has written a row exits with 1, and can be run again.

### JSON Lines

Bytes that are not UTF-8 are in `key_base64` or `value_base64`. On import, a number or an object stands for its own JSON text. `version` and `found` are ignored, and any other member is refused.

### CSV and TSV

The first line names the columns. An import needs `key` and `value`, in any order, and takes `expires`: a time with its zone, as RFC 3339 or a database writes it.
It reads commas, semicolons, tabs or bars, with LF or CRLF, in UTF-8, or in UTF-16 with a byte order mark. Blank rows and columns are passed over, and so is a first column with no name that numbers the rows.

A quoted field has exactly the bytes between its quotes, and a quote within an unquoted one is text. Spaces count, except where the first line has them too: after `key, value`, the spaces before each value are dropped.

| The line | Why |
| --- | --- |
| Names the columns again, or starts with a byte order mark | Two files may have been joined. |
| Starts with `# `, or is a rule of dashes | It may be no data. Quote its fields if it is. |
| Has the unquoted field `\N` | That is a database's NULL. |
| Has spaces outside quotes, or where a padded first line has none | They may be padding. |
| With tabs or bars, and no quotes in the first line: has needless quotes, an escape such as `\n`, or quotes around what look like several rows | A database's dump and a spreadsheet mean different things by these. |

An export has a fourth column, `escaped`. It is `yes` if a spreadsheet would run the key or the value as a formula, or if a reader could mistake it. Such a field starts with an
apostrophe, and has `%XX` for each percent sign, control character or byte that is not UTF-8, and in TSV for each quote and backslash. So `=1+1` is written as `'=1+1`. In any other row, an apostrophe means nothing special.

## The change feed

### What a consumer gets

- **Every committed write, delete and expiry, in order for each key.** Nothing is promised about the order of different keys. A transaction gives one change for each key that it wrote, and those can be in different batches.
  Each command of a Redis pipeline gives its own change.
  A failed condition, a retry, and a delete that found no key give none.
- **An expiry comes when the key is swept or replaced,** usually within 15 s. A write states its time of expiry.
- The Go client and the command line read ahead from a distant range. A call through gRPC or JSON does not, so it gets 256 KiB of each range for each round trip to that range's cell.

With no cursor, a feed starts now. With a **first scan**, it lists the table's rows as `scanned`, and goes on with their changes, with no gap. A row that has changed meanwhile comes as a change.
The scan must end within the feed's retention. After a move or a failover, it may list rows that you already have.

### After a failover

The feed delivers a write once its home has committed it, so a failover can drop changes that you have had. The batch then has a notice under `dropped`, however old your cursor is:

It covers the changes of *earlier* batches whose `position` is from `first` to `last`, and whose `(epoch, version)` is greater than `(after_epoch, after_version)`. In Go, ask `DroppedChanges.Covers`, and join batches only with `ChangeBatch.Append`.
Their keys have older values again, or none, so read them again. Keep those three fields with each row for that, and keep deleted rows too. A notice may cover none of your changes.

### Retention

`--feed D` keeps each change for D, from 1 s to 366 days, whether or not anybody has read it. So a slow consumer never blocks a write. `--feed 0` turns the feed off, and frees its space.

The feed is a second copy of each write, on every replica and standby, and in the streams between them. It is stored in *logs*, about one for each range. A log loses its oldest changes early if it passes 4 GiB,
or 4 MiB while its range refuses writes with `disk_full`.

| Error | Meaning |
| --- | --- |
| `cursor_too_old` | Some change after the cursor is gone, the cursor is another table's or a dropped one's, the feed has been off since, a part of the table was given up, or a failover took a span back to before its split. Start again with a first scan. A cursor that has missed nothing works at any age. |

A backup holds a table's setting, and not its changes. A restore's rows are written to the new feed. A shared table gets its feed when it is created, and a consumer's node reads the changes of the whole group.

### Inventories

The feed has one change whenever a cart is held, placed, canceled or expired. Its `key` is the cart's id, its `value` is the order, and it also has `state` and `lines`. An order that is canceled after it was archived has only its state.
The orders that a failover drops come again when their shard reopens, in order, and with no change twice. The feed of a durable inventory shows nothing that a failover can drop, so it lags by a round trip between regions. There is no first scan, and changes of stock are left out.

### Reference

| Interface | Call |
| --- | --- |
| Go | `Table.Changes` and `Inventory.Changes`; see `go doc ./client Feed` |
| gRPC and JSON | `/cellstone.v1.FeedService/Changes`, with the last `cursor` and a `wait` of up to 30 s; see feed.proto. The node forwards the call, so it is slower than Go. |
| The command line | `changes [--table T \| --inventory I] [--after CURSOR \| --cursor-file FILE] [--scan-first] [--share I/N] [--follow]` |

Without `--json`, the command prints a line for each change, whose fields are quoted where need be. With `--json`, it prints `changes`, `dropped`, `cursor` and `more`. It stops at about 32 MiB, and sets `more`. With `--follow`, it prints one such line for each batch.
A change has `key`, `value`, `deleted`, `version`, `epoch` and `position`, and where they apply, `expires`, `expired` and `scanned`. Bytes that are not UTF-8 are in `key_base64` or `value_base64`.

A consumer asks each log for news every 10 to 50 ms, and its cursor has about 60 characters for each. performance.md has the figures, and P28 the promise and its limits.

## Calling Cellstone from other languages

### First calls

`examples/python` does the same with a generated gRPC client.

## Redis clients

To a client it is one server, so use a plain client and not a cluster's. A write is answered once it is synced on a majority of its
replicas, and a read at any node sees it. The keys are the ones that the other protocols serve.

Tests run redis-cli, redis-benchmark, redis-py and go-redis with their default settings, and compare the answers with a real Redis's.

### Commands

Anything else gets `ERR unknown command`. There are no lists, sets, hashes, streams, scripts or subscriptions, and no KEYS or SCAN.
So give redis-benchmark `-t ping,set,get,incr`.

**The user's name chooses the table.** `AUTH TOKEN` is for `default`, and `AUTH orders TOKEN` for `orders`. The token needs a role that
reads or writes that table. If it is revoked, its connections are closed. A task's token works, and is fenced as anywhere else.
If the node speaks TLS, so must the client: `redis-cli --tls --cacert ca.pem`, with the file that `cellstone init` made.

### The guarded decrement

It subtracts `count`, unless that would leave less than `floor`, which is 0 by default. It answers with two numbers: 1 or 0 for whether
it did, and what is left. It cannot be inside MULTI.

A negative count gives stock back, and is held to the floor too. If the stock may be below 0, give such a refund `MIN -9223372036854775808`.

### Carts

The user's name chooses the inventory, as it does the table. All of these are safe to repeat, and none can be inside MULTI.

| Command | Answer |
| --- | --- |
| `CELLSTONE.CART id` | A list of the state, the order, and each item and quantity; null if there is no cart. It is refused while the cart's shard is closed. |
| `CELLSTONE.STOCK item` | Two numbers: the units that are in no cart, and 1 if that is exact or 0 for an estimate |

**Check the first word of the list.** A call that took nothing answers with `sold_out` and the item, or with `cart_ended`. Neither is an error.
Cart commands that had arrived behind one that is answered `UNKNOWN` are `REFUSED`.
One connection runs these commands one at a time, even in a pipeline, so use a connection for each concurrent shopper. Those that had arrived behind an `UNKNOWN` one are refused.

### When something fails

A command has 2.5 s (`--redis-timeout`) from when the node reads it from the connection. Its wait behind other commands counts, even those of
its own pipeline, and a wait for its client to take replies does not. If less than a quarter of that time is left when its turn comes, it is
refused as `overloaded`. So give a pipeline no more work than fits in that time. Until its time is up, a command that was read may run even if its
connection has closed. The node retries through elections and moves, and never applies a command twice. If it gives up, it also
refuses what was waiting behind that command on the same tag. A write that is refused as `disk_full` or `lag_exceeds_limit` stops no other command. The reply has one of the usual codes in brackets.

A long pipeline waits in the socket before it is read. That wait counts too for a command that is unsafe to repeat, and for the rest of its
pipeline. Those are the counters, the other writes that depend on a key's value, and transactions that write. It also counts for every command
that was waiting while the connection stalled for half of the timeout. Otherwise a pipeline of plain `SET`s may last as long as it needs.
Time on the network cannot be counted. Nor can time in the client: once the socket has run empty at the end of a command, the next one looks new.
So the end of a pipeline that is written one command at a time, more slowly than the node reads it, can run after the pipeline's timeout. A pause of the node's process counts, and the first writes after a long one can be refused though they are fresh.
While over 512 KiB wait in the socket, a node cannot date commands and takes them to be old. When that has lasted for an eighth of the timeout, it holds its replies back until the socket runs empty,
or seven eighths have gone. So a client that sends a request for each reply gets a new date. One that keeps the socket that full with no regard for replies is sending one long pipeline, and is treated so.

### Long pipelines

Most libraries write a whole pipeline before they read a reply. A node keeps about 48 MiB of such replies, counting some 600 bytes for each beside its value. If the client then takes none for a quarter of the timeout,
and is still sending, the node reads on and answers `REFUSED` to what does not fit. Every command gets one reply, and a transaction is refused as a whole. Keep a pipeline to about 10,000 commands.

### Bulk loads

A bulk load has no timeout, so it may last as long as it needs, and outlasts a stall of the store. It must come on a connection that has sent neither `HELLO` nor `CLIENT`.

| The connection has sent | It is a bulk load once the node has begun, in time | Counters and other commands that are unsafe to repeat |
| --- | --- | --- |
| A command as a line of text, which no library does. A line has at most 16 KiB. | 128 commands | run, however long the load lasts |
| Only encoded commands | 2,048 commands | are refused after the timeout, with the plain writes that follow them closely |

The second kind is byte for byte what an old library sends for one pipeline, and that library would send it all again after its own timeout. The `PING` above tells the two apart.

**Your client may apply a command twice.** redis-py and go-redis send a command again, or a whole pipeline, after a lost connection or
their own timeout. That can repeat an INCR, as it can with Redis. Use `CELLSTONE.TAKE` for what must happen once, or turn their retries
off. A node that is stopped on purpose first answers all that it has read, and gives a client that is still sending up to 10 s to take the replies.

### How it differs from Redis

- **MSET, MSETNX and a transaction stay within one `{tag}`**, watched keys included, and within 128 steps. A step is
  a key that a command names; GETSET and its like take two. If a WATCH fails, the next EXEC is aborted.
- **MGET and EXISTS may span tags**, and still see one moment. That takes three reads in place of one. If two of the tags never stop
  changing, it is refused as `contended`; pipeline GETs instead. Missing keys can seem to change once for every 3,072 deletes in their range.
- **DEL may span tags**, and is then as a pipeline of single deletes. If only some succeed, it is `UNKNOWN`. A DEL within one tag takes effect as one, so it has at most 128 keys.
- **A pipeline runs in order, as seen through the same node.** Through another node or protocol, or with a task's token, the order holds
  only within each tag: a later write to another tag may show first. Where that matters, share a tag, or wait for the reply.
- A watch on a *missing* key notices if it comes and goes. It can also fail needlessly, as after an election. Retry as for any other conflict.
- A pipeline that alternates between writes and reads of one tag takes a round trip for each command, unless over eight commands wait for the tag and the last values read had at most 32 KiB. The values are then stored (wire-1). Group its reads together.
- Keys expire by their range's clock. TTL counts by the cell time of the node that you ask, and is off by any difference.
- A key has 1 byte to 1 KiB, and a value at most 1 MiB. One command reads or writes at most 2 MiB in a tag. A ttl is at most 100 years.
- One command or transaction stores at most about 4 MiB, counting each value whose ttl it changes and,
  during a backup, each value that it deletes or replaces. A pipeline has no such limit.
- A connection may have 64 MiB of commands and unread replies, and a node up to 256 MiB for one token. Near that it is read no further, or refused. A reply that does not fit is
  replaced by `REFUSED`, or for a write, `UNKNOWN`. A connection is closed after a minute without a token, or without taking a reply. The latter does not apply while it is still sending a pipeline whose replies do not fit.
  MULTI, EXEC, DISCARD and QUIT are never refused for room, and an EXEC always ends its transaction.
- If the node has to refuse an AUTH or a HELLO on a connection that already has a table, it closes the connection, so that no later command reaches the wrong table.
- At most 4,096 connections may have yet to send AUTH, and fewer on a node with little memory or few open files. redis-benchmark opens all of its own first, so keep `-c` below that.

### Speed

That starts a cell of three nodes, and compares `redis-benchmark -t set -c 50` at one of them with the Go client, with as many writes in flight.

| Pipeline | Keys | Redis, SETs/s | Go client, puts/s | Ratio |
| --- | --- | --- | --- | --- |
| 16 | a million | 106,000 | 122,000 | 0.86 |
| 64 | a million | 179,000 | 261,000 | 0.69 |
| 256 | a million | 211,000 | 228,000 | 0.93 |
| 64 | one | 101,000 | 397,000 | 0.25 |

These are medians of five, on 12 cores that were busy with other work, so trust the ratios more than the rates.

One tag takes at most 128 commands in each round of replication, for each node that its clients use. That is the limit in the last row.

## Tables in a fleet

| Flag | |
| --- | --- |
| `--lag-limit D` | Writes slow down once the standby is half of D behind, and are refused beyond D. That includes a standby that is down, and a span that a failover has promoted refuses all writes until it has a standby again, unless it has a keeper. Each range counts from its oldest write that the standby lacks, so an idle one takes writes for D more, whatever the lag. |
| `--wait-remote` | Every write waits for the standby or a keeper, so no failover drops one that was acknowledged. Writes fail only while both are out of reach or missing. |
| `--spans own`, `--spans shared` | See below. |

A new table's spans get their standbys by a backfill, so that a cell which cannot place its part holds up no other table. `table create` waits for that, which takes
a second or two. If a standby's cell cannot place its copy, the command returns after 15 s, and status reports `no_standby` until some cell can.
If the cells that could hold a standby are down, it returns at once. If there is no such cell, a table with a lag limit is refused with `no_cell`. Until a span has its standby, `--wait-remote` writes to it fail, a lag limit refuses all writes to it, and a failover of its home needs `--partial`.
If a home cannot, the command exits 4 after a minute, with `not_started`, and that home's part of the table waits. Only the fleet's first table, if it is `default`, begins with its standbys.

### A table for each cell

Store a cell's name with each customer, and keep their keys in that cell's part. Each part is a table called `NAME@CELL`, with its own keys, feed and request ids, in every client.
It fails over, drains and fails back as any table does, and keeps its name wherever it is. A cell that may not hold the table, because of `--regions` or its size, has its part in another.

| The name without a cell | |
| --- | --- |
| In a role, such as `write:profiles` | Covers every part. `write:profiles@east-1` covers one. |
| In `table alter` and `table drop` | Changes all the parts at once. One part can be dropped only once its cell is forgotten, and is otherwise refused with `cell_in_fleet`. |
| In `spans`, `ranges` and `backup restore --table` | Stands for all the parts. A restore keeps the backup's parts under their cells' names, even in a fleet that lacks those cells. |
| In a request for keys | Is `unknown_table`. |

A new cell gets its parts some seconds after it has joined. A forgotten cell gets a part of a new table only if it has another part, or the fleet has an inventory, whose carts keep its name. `table list` shows each part, with `per_cell` in JSON. A cell that stands alone has one part.

### Alter a table

`table alter` takes `--replicas` and the flags above, except `--spans` and `--per-cell`, and changes only what you name. It returns once every live cell applies the new policy to its writes. A cell that is cut off keeps the old one until it is back.
Spans and replicas then move in the background, with no loss, until `status` says `settled`. A retired copy stays where it is until it is forgotten.
The command waits for up to a minute while one of the table's spans is frozen or being failed over.

### Drop a table

This deletes the table's keys, its feed and any writes that await a salvage, in every cell, and frees their space within minutes. It cannot be undone, except from a backup. `default` and inventories cannot be dropped.

The table is gone at once for every cell that the directory reaches. Its name is free only when every home has stopped serving it, so no client can write to the old table, or read it at a home, beside a new one. Until then `table create` is refused with `table_dropping`.
A standby that is cut off cannot know of the drop. It goes on answering the remote reads of clients that have the old routes, with a lag that reaches back to before the drop. `--max-lag` bounds that.
If a home does not answer, the command exits 4 after a minute, with `not_finished`, and the drop ends by itself once that cell returns or is failed over. A cell that returns deletes its copies.
A cell that stands alone waits instead until its silent nodes are all in one domain, and needs the command to be run again.
In a fleet, a drop that arrives after the name has passed to a new table, or after a restore has begun, is refused with `overruled`.

A shared table's keys are found by reading its whole group, one table at a time, and its standbys must have the deletes too. Its dropped writes stay in a salvage, and the changes in its feed take space until they expire.
A client that outlives the table gets `unknown_table`, and finds the next table of that name by itself. One of an earlier release times out instead, until there is such a table.
A cursor, a scan of many pages, an export and an import stay with the table that they began on, and fail once it is gone. In Go, `Table.Pinned` does that for any calls.
Tokens keep their roles for the name, so those apply to the next table that has it.

### Own or shared spans

A table with its own spans has up to six in each cell, and ranges that hold nothing else. A *shared table* is one small record in the fleet's map. The shared tables of one policy
form a *group*, and use the same spans and ranges. The first lays the group out. Creating any other takes a few round trips, changes no span, and works during a move or a failover.
It serves once two cells have stored it, or one if all the others have been failed over, so that no restored directory can forget a table that has rows.

The fleet's first 16 tables get their own spans, unless it has 3,000 spans already, and later ones are shared. `--spans` chooses otherwise. `default` and inventories always have their own.
In a cell that stands alone, every table has its own ranges, whatever the flag says.

Keys, limits, request ids, roles, remote reads, salvage and backups work alike for both kinds, with every client. To change a table's kind, create it in a new fleet and restore a backup there. These differ:

| | Own spans | Shared |
| --- | --- | --- |
| Under overload | Other tables have other ranges, and so other queues. | Tables that each fill over a quarter of a range's queue get half of its turns between them, while others wait. One other table in 255 is mistaken for such a table. |
| A lag limit, or a full backlog | It counts the table's own writes. | It counts those of the group. |
| A scan across tags | It reads the table. | It reads the whole group, so give a large table its own spans. |
| `spans`, `ranges`, `status` and a failover's report | They name the table. | They name the group, as in `(shared-1a2b3c4d)`, and give its sizes. `table list` shows each table's group, and `--table` takes either name. |

In JSON, `table list` gives `spans` if a table is shared or asked for its own, and `group` if it is shared.

### Limits

A new table is refused with `too_many_tables` if the fleet has 10,000 names of shared tables, including dropped ones, or has created about 200,000 shared tables, or if it needs spans and the fleet has 5,000. In 27 cells, that many spans are 31 tables and groups.
Balancing splits no span beyond 6,000.
