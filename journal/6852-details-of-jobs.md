# Details that left the guides for jobs

When [the manual was cut](6850-a-manual-that-people-finish.md), these passages were dropped or shortened. They give internals, reasons and the rules for rare corners, as those stood then,
under their old pages and headings. Some are partly in the manual still. Where the two differ, the manual and the code are right.

## Images

A node needs root, Linux 5.10 and `crun` (`apt-get install crun`, with no restart) to run images. One that lacks root or `crun` gets only plain tasks. A job or an update that no node could run is refused with `no_images`.
If the nodes that could are full, the task stays queued, and `job status` says what the others lack.
The scheduler does not know a node's architecture, or whether its data folder can hold an overlayfs. A task fails on a node that is wrong in either way.

| Field | |
| --- | --- |
| `image` | A registry's reference, or `oci:/FOLDER[:TAG]` for an OCI layout that every node has at that path, where tasks can read it. |
| `args` | A list that replaces only the arguments. On the command line, repeat `--arg`. |

**A tag is pinned to its digest when the job is accepted,** so every task runs the same bytes. Running the file again after the tag has moved is an update. That needs the registry, and is otherwise refused
with `bad_image`, or with `registry_down` if the registry is down or too busy. A reference with a digest is accepted at once, and any fault then shows in `job status`. A registry at a loopback or private IP address may speak plain HTTP.

### What a container sees

It is a task like any other, with the same lease, limits, variables, token, ports and output. It has the machine's network, `/etc/hosts`, `/etc/resolv.conf` and `/sys/fs/cgroup`, where a program can read its limits.
The job's files and secrets are in `/cellstone-task`, which is its `HOME`, and where it starts unless the image says otherwise. What it writes counts as its disk space, and is deleted when it ends.

All its other files are what the image's layers give, applied in order, with these changes:

- Devices, extended attributes, and the setuid, setgid and sticky bits are left out. Every folder can be written in.
- `/etc/passwd`, if there is one, gains a line for the task's user.

| The image's | |
| --- | --- |
| `STOPSIGNAL` | It is the task's notice, and goes to the first process alone. Without it, every process gets SIGTERM. |
| `USER`, `VOLUME`, `EXPOSE`, `HEALTHCHECK` | Ignored. The job's file gives the ports and the health check. |

**It never runs as root.** It has its run's own user ID, no capabilities, and group 0, to which every file of the image gives the rights that its owner had.
So a program that must change users, owners, or the modes of the image's files does not work. There is no filter on its system calls.

### Fetching

The nodes of a cell fetch each layer from each other, and only one asks the registry. While the registry is down, a task starts if any live node of its cell has the image. Otherwise it fails, which uses up a retry.
A fetch may take any time, and starts again, twice at most, if it breaks or nothing arrives for 10 s. Every node checks each layer against its digest.
Images of one repository share downloaded layers, even after a change of password, but each is unpacked by itself, which takes a core 10 to 20 s for each GiB. A node keeps `--image-cache-size` (20 GiB), and more only if its running tasks use more.

Before a peak, `cellstone loan create peak --nodes 100 --for 6h --prefetch shop` has the batch nodes unpack the image before any is lent.

## Jobs

A *job* has `count` *tasks*, and each task is one process on one node. A batch job ends when all its tasks have succeeded, or when one
is out of retries, which stops the rest. A service keeps its tasks running until it is stopped. tasks.md has the fields of a
job's file and what a task sees, and cli.md the JSON.

### What is promised

- **An accepted job is never dropped.** By then its *home* cell and that cell's standby have both stored it, unless no other cell is active.
  It survives any leader and a drain, and with a standby, a failover and a restore of its home. A task runs at least once: if the record of its end is lost with its cell, it runs again.
- **A task never runs twice at once.** A node holds each task on a 12 s *lease*, and kills it when that runs out. The scheduler waits
  14.2 s before it grants the next. A machine that is frozen whole kills nothing, so its tasks run beside their successors for a moment when it wakes,
  and the store refuses their writes. P11 also assumes some things of restored disks, and of hostile tasks. Other systems should compare `CELLSTONE_LEASE_EPOCH`, which rises with each lease of a task.
- **Submitting twice makes one job.**

*Room* is a live, fit node of the task's pool and region with enough CPU and memory unclaimed, in any cell that the task can be
passed to. Only a preemptible task is ever stopped to make room. Leases assume that no clock runs over 10% faster than another.
Tasks run only while their cell's metadata range has a majority.
Two open bugs break the 30 s: review-1780, if a range of `(jobs)` has no majority,
and review-2320, if the only room is in a cell that takes over 5 s to answer, or over about 1.5 s while the scheduler changes.

### Submitting again

A repeat of a `--request-id` changes nothing in any case, and gets the first answer. A job remembers the id that last changed it, and the last 256 ids of the past 13 hours. One of those with another spec is `request_id_reused`. An ended job is forgotten after a day, and its name is then new.
That shrinks to ten minutes in a cell that stands alone with over 10,000 jobs, or a fleet with over 2.5 million, and in a cell whose ended jobs have over 25 MB of templates.
While a cell's ended jobs have over 100,000 tasks, the oldest lose their lists of tasks, ten minutes after their end at the soonest. They keep their state, their counts and their output.

| Code | Exit | |
| --- | --- | --- |
| `bad_job`, `unknown_region` | 2 | It names the field, and the line if there is one. |
| `never_fits` | 2 | No node is large enough, even empty or lent. If some have not reported their size, a new job queues instead. |
| `priority_too_high` | 3 | It is above its team's limit. |
| `pool_closed` | 3 | The job is preemptible, and no pool that it may use is open. |
| `not_ready` | 3 | An update asks for more than any node is known to have, and some have not reported. The service runs on as it was. |
| `too_many_tasks` | 3 | The job's home is at its limit on tasks. `job scale` can be refused so too. Wait for some jobs to end. |
| `too_many_jobs` | 3 | The part of the table of jobs that this name belongs to has 200,000 jobs. Wait for some to end. |
| `too_many_updates` | 3 | The service's tasks already run eight versions. Let an update finish. |
| `job_changed` | 3 | Other requests kept changing the job during a `job stop` or a `job scale`. Run it again. |
| `disk_full` | 3 | The disks of the job's home are too full even for deletes. `job scale` to more tasks is refused so too. |
| `unprotected` | 3 | The job's span has no standby just now, as for a few seconds after a failover. |
| `no_scheduler` | 3 or 4 | The job's home does not answer, or has restarted and is not yet confirmed. Wait, or fail it over. |
| `not_copied` | 4 | The home may have the job, and may run it, but its standby has not confirmed. Run the command again. |

If a job's span has no standby and the fleet has no other active cell, the home accepts the job alone, and the answer says so. It then depends on that one cell until a standby has been backfilled.
That includes a fleet whose other cells have been failed over, once they have been silent for 15 s.

### Why is it queued?

| A node is | |
| --- | --- |
| draining | So is one under maintenance. A drain also moves the node's service tasks; its batch tasks finish. |
| unfit | Its disk is full, for one. |
| failing to start tasks | It lost a task before starting it, or started none for 8 s, though it had nothing to fetch. It is passed over for 10 s. |
| still stopping other work | It is changing pools for a loan, or runs a task that this cell no longer has. |
| unable to run images | The job names an image, and the node lacks root or `crun`. |

The queue goes by priority, then tasks that have run before, then the team that has least, and then age. Tasks may pass one that does not fit. Once that has waited for 30 s, the node that is
nearest to fitting it starts none of those, unless they have run before. One node in a hundred is held open so. A task goes to the node with the most to spare. A service's tasks, and those of a job with
`spread: domains`, first keep away from each other's domains and nodes.

A task that fails waits 1 s, and twice as long each time up to a minute. One that has written to the store also waits up to 4.4 s, until
its last lease can write no more. A new version, or a new job of the same name, does not wait for the old one's failures.

A task keeps its place in the queue during those waits, and after a failover or a restart: free room that it needs is not given to the tasks behind it.
Priority also holds between cells. A cell keeps room that comes free for a task of higher priority that another cell can pass to it. Cells hear of each other's queues about once a second.

### Services

`job lookup NAME` prints an address for each healthy task, and exits 1 if there is none. It asks every cell, so it needs neither the
directory nor the job's home. Without `--port`, each task gives the first port of the version that it runs. Other programs can use DNS, and a task may call it with its own token:

Run a changed file to update a service. `update.parallel` tasks are replaced at a time, over all cells together, and the
next waits until one has been healthy for `update.settle`. Tasks that are down go first, and then the rest in order. A healthy task is stopped only
while fewer than `update.parallel` are down, queued after a run, or unknown. So a bad update takes down that many tasks and goes no further, and `job status`
names the task that it waits for.

With `update.surge`, that many extra tasks of the new version start first, and a healthy task is stopped only while a healthy extra one stands in for it.
They need room and quota, have the numbers after `count`, and stop when the update ends.

With `update.canary`, that many tasks get the new version, and the update then waits for `job promote`. With a surge too, the canaries are extra tasks, and no old one is touched.
They are in `job lookup` like any other. `job status` gives the `phase`, which is `canary`, `paused` or `rolling`, and `job wait` returns at `paused`.

`job rollback` undoes the last update, even one that has finished, at the update's pace and without canaries. It leaves the count and the other settings as they are, and a second one changes nothing.
The old version has the rights that it had. So it is refused as `submitter_revoked` if the token that submitted it has ended, and you must then run its file yourself.

**An update is rolled back once one of its tasks has failed three times in a row before it had been healthy for `update.settle`.** The service returns to the last version that all its
tasks ran, and tasks that never changed are left alone. Until the next `job run`, `job status` gives the reason as `rolled_back`, and `job wait` exits 1.
An update by another token than that version's is never rolled back, because it may be meant to take the service from that token. It stays where it is.
In an update to smaller tasks, those that were already waiting for room do not count. To update past other tasks that cannot run, raise `update.parallel`.

**A count from `job scale` holds until the file's own `count` changes.** A service cannot change its pool, its region or `preemptible`, nor lose its team.
Tasks that a higher count adds start with the old version until the update reaches them, unless the service had no tasks.
Running the same file with another token is an update too, because the tasks then depend on that token.

### Scaling by load

Every 2 s the service gets the count at which its tasks would use that share of their `cpu`. Only tasks that have been healthy for `update.settle` are measured, and `job status --json` has each one's `load`.
It grows as soon as it needs a tenth more, and fourfold if its tasks are at 90% of their `cpu`. It shrinks to the most that it has needed in the last two minutes, by a quarter in 30 s at most,
and not during an update or while a task is down. Running its file again keeps the count, within the file's `min` and `max`. The count stays while its home is down, and after a rollback to a version with no `cpu`.

### Schedules

A batch job with a `schedule` runs at each of its times until `job stop`. `job status` shows the latest run and the `next_run`, and `job history` the last 50 times.
To change it, or to pass it to another token, run its file between two runs. A job without a schedule cannot take its name meanwhile.

- **Each time is accepted once,** and its tasks start only when the standby has that. A time that summer time repeats comes once, and one that it skips comes an hour later. A schedule for every hour goes on evenly.
- If the job's home was down, only the latest time is run, however late. The others are `missed`. `job status` counts both.

With `after`, a job starts once those jobs have succeeded, and fails if one fails, is stopped, or is forgotten before this one is due. They must exist already, and a cycle is refused as `bad_job`.
Of a scheduled job, the latest run counts, once any run that is due by this one's time has begun. A job fails, and its tasks get notice, `time_limit` after it could have started.

### Many cells

A job's name decides its home, which answers for it: `run`, `status`, `scale` and `stop`. Its tasks run there while they fit, and the rest
are passed to whichever cells have room. `region` limits those cells, and `spread: cells` deals the tasks out evenly from the start.
If a cell then has two more of a service's tasks than one with free room, as when a cell is added or returns, they move: one in 10 s at most, only while all are healthy, and not in the minute after a cold start.
**A task that has been passed on belongs to its new cell,** which keeps it running, and replaces it, whatever happens to the job's home.

| When | |
| --- | --- |
| The directory is down | Nothing changes, unless a cell restarts as a whole. It then runs jobs only once it has reached every other cell, of which there must be two. |
| A cell is down | Its jobs take no commands, and its tasks wait for it to return or be failed over. They are shown as `unknown`. Jobs that it stands by for run, but cannot be accepted, pass tasks on, or collect those that ended elsewhere. Their stops and updates reach only the home's own tasks. Their lost tasks can still get remote leases. |
| A cell is cut off | Its tasks end within 20 s: 8 for its write lease, and 12 for theirs. |
| `cell failover` | Its jobs and tasks go to its standbys. They start 14.2 s after the promotion, checkout first, at two a second for each node. So the 30 s count from the command, and not from the fault. A task that asks for the lost region waits for a cell there. |
| `cell drain`, failback, or a new cell | The tasks of each span that moves get notice, all at once. Each has its whole `grace`, and starts in the new home when it has exited. It costs no retry, and `cell drain` waits for it. If the old cell's scheduler changes meanwhile, or cannot reach the new home, the tasks are killed within 12 s, and start after 14.2 s. Spread a service over cells if it must not pause. |

Jobs are stored in a table named `(jobs)`, which no client can read or write. It has streams of its own, so a backlog of data does not
delay an acceptance. `status`, `spans` and `table list` leave it out. Its ranges are kept on the same nodes as the metadata range, and like that they take
writes on disks that are low on space. It is divided evenly among the cells, whatever their sizes. It has 256 parts,
and a cell that had none could run no task. So the directory gives each cell at least one, and a fleet has at most 256 active cells. One more is refused, with `too_many_cells`, when it registers or is failed back.

### While a cell is down

A task whose cell does not answer is `unknown`: it may be running, queued or over. Its note names the cell. For a moment, so is one that has just ended in another cell than its job's home. A job is `unknown` if it has such tasks and none is known to run.

`job status` needs the job's home. `job list` and the console do not: they show what the other cells know. A job that has ended keeps its state and its counts there.
A job that has never had a task outside its home is missing while that home is down, and the list says which cells did not answer.

### After a restart

- Tasks that still run keep their leases, so a short restart of storage nodes costs them nothing.
- Commands are accepted, but **no task starts for 14.2 s,** in case a lease that the disks have forgotten still runs. `job status` says how long is left. Rolling updates wait too, and so does the end of a job.
- Meanwhile the cell asks the others which of its jobs and tasks they have, and takes over any later record. It waits for a silent cell no longer than those 14.2 s.

An election or a rolling restart is no cold start. A cell that stands alone does not wait. P13 lists the double faults in which the jobs stay closed.

### Remote leases

A task is passed on only once its cell's standby knows of that. If a lost task has not left about 7 s after another cell had room for it, it runs
there on a *remote lease* instead. Its own cell keeps it and grants the lease. The other cell, the *host*, sets the room aside and relays the
node's check-ins. The wait is shorter if that cell is slow to answer or must preempt, or if the scheduler has changed. Status and `job lookup` name the host and its node. A task that has never run, or that exited by itself or after notice, waits to be passed on.

Until that run ends, the task depends on both cells. It is killed, and runs again, if either is down or they cannot reach each other within 6 s, for 12 s less the round trip.
A failover or a move of its own cell restarts it, like that cell's other tasks. A host must answer within 5.25 s, and one that answers within 0.7 s is preferred.
A cell grants at most 2,000 remote leases at a time. As for any task, a node serves its requests only if it can reach the task's own cell within 1.3 s.

### Over HTTP

Post JSON to `/admin/v1/METHOD` on any node, with a token that has the role `jobs`. Every method is safe to repeat. A request is refused as
`bad_request`, and changes nothing, if it has an unknown or repeated field, or a null for anything but a list, or if its URL has a query. `scale-job` must have its `count`.

| Method | Request | Reply |
| --- | --- | --- |
| `job-status` | `name`, `from` | As `job status`, with 1,000 tasks. `next` is the next `from`. |

## Loans

A loan gives checkout room, and starts nothing by itself. Submit or scale the service first, with `pool: checkout`: its queued
tasks start on each node as that arrives.

With `--cpu N` in place of `--nodes`, it takes the largest nodes first, and is `active` only once they offer so many cores. It adds nodes if a replacement is smaller.

### What happens

- Each cell gets a share of the loan, in proportion to its batch pool. It picks live nodes, evenly over its domains, and among
   those the ones with the fewest tasks. It passes over nodes that are unfit, draining, under maintenance or in another loan.
   Nodes that cannot run images are picked last.
- A node joins checkout when its last batch task has gone. If it is cut off, that is when the tasks' leases have run out.
- `loan return`, or the end date, does the same in reverse, with the same grace. The end date counts from `loan create`, and is
   when the notice is given.

| State | |
| --- | --- |
| `lending` | Fewer nodes than were asked for are live and clear of batch work. |
| `returning` | Some node may still have checkout tasks. |
| `returned` | None has. The name can be used again. |

`cellstone status` shows each node's present `pool`, and its `loan`. A cell without a quorum shows what the node that answers
last heard, or else the pool that each node was started in.

### What is promised

- **No node runs tasks of both pools at once.** This rests on task leases, and assumes what they do. A preemptible task stays if both pools are open to it.
- **Both commands are safe to repeat.** The same name and terms find the open loan, and do not move its end date. With the same
  `--request-id`, a repeat finds it even after it has ended. A loan remembers the id that made it, and the last 64 that found it open.

| If | Then |
| --- | --- |
| A lent node is drained | A spare takes its place, and until then the loan is `lending`. The node stays in the loan until its tasks have stopped, with their own `grace`, or the loan ends. |
| A cell does not answer the directory for 20 s, or is drained or failed over | Its share is made up in other cells, as far as they can. If it was only cut off from the directory, more nodes are lent than were asked for, until it is heard again. |

The end date is compared with the cell time, which no single wrong clock can move. The directory's ends a loan for good. A cell that
has taken a time that is ahead gives its nodes back early.

### Commands

| Command | |
| --- | --- |
| `loan create NAME --nodes N\|--cpu N --for D [--from batch] [--to checkout] [--grace D] [--wait] [--request-id ID]` | `--wait` returns when the loan is `active`. |
| `loan list` | `loans`: those that are open, and the last 100 that have ended, without their nodes. |

`--wait` shows progress, and waits for 5 minutes and the grace, or for `--timeout`. Then it exits 4, and the loan goes on.

In JSON a loan has `name`, `id`, `state`, `from`, `to`, `grace_ms`, `began`, `ends`, `nodes` (as asked for), `lent` (working for
checkout now), `waits_for` and `members`. A loan of cores also has `cpu` and `lent_cpu`. A member has `node`, `cpu`, `cell`, `domain`, `state` and `pool`, and unless they are zero,
`leaving`, `tasks` and `silent`.

| Code | Exit | |
| --- | --- | --- |
| `loan_ended` | 1 | It was returned, or reached its end date, while `create --wait` waited. |
| `unknown_pool`, `bad_request` | 2 | Only `batch` lends, and only to `checkout`. A loan lasts up to 366 days, and a grace up to an hour. |
| `loan_too_large` | 2 | The whole batch pool has fewer nodes. |
| `not_enough_nodes` | 3 | Too few are free and live just now. The message says where the others are. |
| `loan_exists` | 3 | The name is open on other terms, or is still being returned. A loan cannot be changed; make a second. |
| `too_many_loans` | 3 | 32 are open. |

## Sharing a fleet

Batch work can fill every idle core, and many teams can share it. Open pools and quotas reach every node as tokens do, and need no directory.

### Preemptible work

A preemptible task runs in idle room of any open pool, in its own `pool` first. It gives way to any higher priority, and to every task of the
checkout pool that is not preemptible. It gets notice and its `grace`, but at most 10 s if it yields to checkout. It then goes back to the queue,
and uses up no retry. `job status` counts its `preemptions`.

- A task takes free room if its cell has any. One that is not checkout's also waits 1.5 s for free room in another cell.
- The scheduler picks the node on which the highest priority to be stopped is lowest, and then the one with the fewest tasks to stop. It stops none
  that it can spare, and none for a task that would still not fit. The room that comes free goes to that task alone.
- So with every pool full of such work, a lost checkout task still runs again within 30 s, and checkout grows in about 10 s.
  On a remote lease only a checkout task preempts, and a preemptible task gets no such lease.

A preemptible task gets only the CPU that other tasks and its node do not want. A storage node takes one only if its cgroups can limit CPU, memory
and I/O, and its data folder is on one block device. Its log says why not. The task then also has these limits on that disk, for each core of its `cpu`, counted as a quarter at least:

| For each core | Beyond it |
| --- | --- |
| 8 MiB and 200 operations a second, of reads and of writes | The kernel slows it. Cgroups v1 cannot slow buffered writes, so there it fails once those are 256 MiB ahead. |

Such a failure costs a retry. Fetching a task's files or image, and its use of the network, are not limited. Nor is memory bandwidth: **tasks that use all of it double checkout's p99.**

### Teams

A job's `team` is a name, which needs no setting up. A token with the role `jobs:TEAM` can run, change and read only that team's jobs, and its
jobs get that team by default. It still sees other jobs in `job list`, and can look them up. All teams share one set of names for jobs.
With `--pool`, a token can run and change only jobs of those pools, and its preemptible tasks stay in them. **Give a batch team `--pool batch`,** since a job of the
checkout pool goes before any priority. The role `jobs` covers every team, and the jobs that have none.

| Limit | |
| --- | --- |
| `--max-priority` | A submission above it is refused as `priority_too_high`, whoever makes it. The default priority is 50. |

`quota set` keeps the limits that it does not name, and `quota delete` lifts them all. Up to 2,000 teams can ever have had a quota.

A cell asks the others before it takes more of a quota, which costs one round trip. One that does not answer counts with the most that it has claimed, until it is failed over.
A cell that reaches no majority of the cells gets no more, but can use again what it had. So a quota holds across a cut, with two exceptions:
a lost task on a remote lease does not ask, and a scheduler needs up to 5 s after an election to hear the claims of the others.

Among equal priorities, a cell gives free room first to the team that has the smallest share of that cell, by CPU or memory, whichever is larger.
Jobs without a team count as one. No task is stopped for fairness.

## Tasks

A task is one process of a job, with its children. This page says what a job's file holds, and what a node does with it.
jobs.md says how jobs are submitted and placed.

### The file

It is YAML or JSON, of at most 64 KiB. An unknown field or a bad value is refused, with its line. So is whatever YAML would drop or change in silence:

- A value or an item that is blank, `null` or `~`, or that begins with `#`, `!` or an `&` that no alias uses. Put it in quotes if you mean that text. A heading such as `env:` may have nothing under it.
- A command, a variable or a path that is not valid UTF-8.
- A size with a comma, or a small one without a unit. `MB` and `M` are a million bytes, and `MiB` is 1,048,576.
- A zero or an empty text under `health` or `files`, or for `region`. Leave the field out for its default.

| Field | Default | |
| --- | --- | --- |
| `tables.read`, `tables.write` | the submitter's | Up to 64 in all. See Tables. |
| `schedule.cron`, `.zone`, `.overlap`; `after`; `time_limit` | `zone` is UTC | See Schedules. |
| `update.parallel`, `update.settle` | 1, 2s | How many tasks of a service are replaced at once, and how long a new one must be healthy. |
| `scale.min`, `scale.max`, `scale.cpu` | | A service's count follows its load. The least is 1 or more, and the target from 5% to 85%. |
| `update.surge`, `update.canary` | 0, 0 | Up to 1,000 extra tasks and canaries. A surge takes the place of `parallel`. |

### Tables

`tables` says which tables the job's tasks may use. A table under `write` may be read too, and `"*"` stands for all tables. On the command line,
the same lists are `--read` and `--write`.

| The file has | Its tasks may |
| --- | --- |
| `tables: {read: [prices], write: [orders]}` | Do just that. The job is refused unless the token that submits it may do the same. |

A task's token ends with its lease, and with the submitter's token. See security.md.

### What a task sees

| | |
| --- | --- |
| `CELLSTONE_ADDRS` | That address and up to three storage nodes of the cell, with commas between. Try the next if one refuses a connection, as while it restarts. |
| `CELLSTONE_CA` | With TLS, the path of the authority's certificate. It is the one file in a new work folder. |
| `CELLSTONE_SCHEDULED` | With a schedule, the time of this run, as in `2027-01-01T02:00:00Z`. A task can run twice, so key its work by that. |

No task can gain privileges, so `sudo` and other setuid programs do not work.

### What keeps tasks apart

What a task can reach depends on its node's privileges, which the node finds out when it starts.

| The node runs as | A task runs as | It sees | Other tasks' tokens, work folders, memory and processes | The node's keys |
| --- | --- | --- | --- | --- |
| Root that may not mount, as in most containers | A user ID of its own | All processes and their command lines | Out of reach | Out of reach |
| Root, with `--task-user NAME` | That user | As above, by whether root may mount | Out of reach if root may mount, and otherwise **open** | Out of reach |
| Any other user | That user | All processes | **Open** | **Open**, so a task can do anything |

In the last three cases the node logs a warning when it starts. `cellstone status` names the node too, and gives the reason as its `task_exposure`.
In the last two it runs only the jobs that an admin has submitted, unless it has `--trust-tasks`.

**Each run on a root node has a user ID of its own,** drawn from the 67 million that begin at 2013265920. In a user namespace that lacks those, it is one of
60707 to 61183. If that lacks these too, tasks share `nobody`, and the node says so; if it may not mount either, it runs only the jobs of admins. A node picks no ID that an account has, or a process that it can see,
or a run of another node in its network namespace. The group is `nobody`'s. The ID has no entry in `/etc/passwd`, so `whoami` fails, and so does any program that needs one.
For such programs, or to give tasks one user's files, name a user with `--task-user`.

Files outside the work folder, as in a shared `/tmp`, are guarded only by their modes. A later run of the same task is another user, who does not own them.

**Where root may mount, each run has a PID namespace.** Its supervisor is process 1 there. So tasks on one machine can have the same process ID, and must
not use it to make a name unique. The `pid` in `job status` is the one that works outside the task.

Tasks of a root node cannot read the data folder, the node's environment, its `--config` file, the authority's key, or a `--token` on any `cellstone` command
line (which is blanked within milliseconds of the command's start; the variable is safer). Nor can a job name one of those files as a source.
If the mode of the `--config` file or of the key would let tasks read it, the node makes it private to its owner at the start, and logs that. Where root may
mount, a mount hides the file as well. If neither works, the node says so, in its log and in `status`.

The program must be one that any user can reach: not under `/root`, for one. Where root may not mount, the work folder cannot be reached by its full path,
and `HOME` is `/proc/self/cwd`.

### How a task ends

| It | Costs a retry |
| --- | --- |
| exited with a code other than 0, or was ended by a signal from elsewhere | yes |
| ran out of memory, used too much disk space, or failed its health check | yes |
| has a program that cannot be run, or a file that cannot be fetched or has the wrong checksum | yes |
| lost its lease, its supervisor or its machine, or met a node with a full disk or no free port | no |

A task that ends in an orderly shutdown of its machine has lost that machine, whatever its exit code. To tell, the node reports every exit 0.1 s late.

`job status` gives the reason. A node that is short of disk space takes no new tasks, nor for 10 s does one that failed to start one.
A node whose disk has hung for 6 s can no longer learn that a task has ended. It stops renewing its leases until the disk answers, so its tasks run again elsewhere.

### One running instance

Two small processes stand above each task: `cellstone-guard`, and below it `cellstone-supervisor`. They outlive the node's process.
Together they take about 4 MB of memory of their own. The supervisor kills the task half a second before its lease ends, by a clock that cannot be
set and that counts while the machine sleeps.

This holds as root and as any other user, with cgroups or without. "All" includes processes that fork twice, call `setsid` or clear their environment.
Below is what a hostile task can still do where its node lacks privileges.

| If | then |
| --- | --- |
| the node restarts in time | It adopts them, and learns of exits that it missed. It starts no lease that was granted before the restart. |
| the node starts from an empty, copied or moved disk, or after a reboot | It reports the exits that the disk has on record, and no others. The other leases must run out before their tasks run again. |
| the supervisor or its guard is killed | All die at once, even with no node. |
| both are paused | The node kills all, about a second late at most. |
| both are killed at once | With a PID namespace, all die at once. Without, the kernel kills the task's process group at once. The node kills the rest at once, or when it restarts. With no cgroup, it misses an orphan that has left the group and also dropped `CELLSTONE_SUPERVISOR`. |
| the machine is suspended, or all its processes are paused | All die as soon as it wakes. They may run for a moment first. |
| a virtual machine is frozen, clock and all | All die when the node next hears from its scheduler, or when the rest of the lease has run. |

In the last four cases an old instance can overlap a new one. The store refuses its writes. Anything else must check
`CELLSTONE_LEASE_EPOCH` for itself. Work that a task hands to another service, such as Docker or `at`, is not part of the task.

All this assumes that no monotonic clock runs over 10% faster than another. A machine that leads a range, and is frozen
together with its clock, gives up its permits as soon as its wall clock or a peer shows that.
A task's write waits for a round trip to a majority of the range before its permit is checked, so the leader has learned the time by then, unless most of the range's nodes were frozen with it.

### What a node without privileges cannot stop

A task that forks, calls `setsid` and exits in a fast loop can be killed only in one step. A node does that through the task's PID namespace, its own user
ID, or its cgroup (v2, from Linux 5.14). Such a task can outlive its lease, and run beside its successor, in these cases:

- The node has none of the three. It is not root, or it is root that may not mount and has `--task-user`, and it has no cgroups v2.
- The node has no PID namespace, and the guard and the supervisor are both paused or killed.

A task that runs as its node's own user can also pause or kill its guard, its supervisor and the node, and so outlive its lease on purpose.
The store refuses the writes that such a task makes with its own token.

### Limits

`cpu` is a hard quota. `memory` counts swap too, and a task that exceeds it is killed whole. A task that states neither is placed as if it needed
0.1 cores and 64 MiB, may use any idle CPU, and is held to the node's `--task-memory`.

The node keeps tasks from the memory and the disk space that its store needs, whether or not it runs as root. `job status` gives the reason for a task
that was ended for either.

| Limit | With cgroups | Without |
| --- | --- | --- |
| `--task-memory`, for all tasks together | The node polls, and ends the task that is furthest above what was set aside for it. | The same |
| Disk space | The node polls, and ends the task with the most. | The same |

The node polls every 100 ms, or up to 2 s apart if it has very many processes or files to count, and not at all while it is down. If a task exhausts the
machine's memory between two polls, the kernel kills tasks before it kills the node. A poll counts the memory that no file backs, or the files in
the task's own `/dev/shm` if those take more. It counts shared pages once. If the kernel hides what some processes share, as for one that is not dumpable, it counts only what is certain: the larger of the others' sum and the largest process.

Cgroups may be v1 or v2, and the node must be allowed to write in them. It makes groups only inside its own. If it cannot, it says why in its log.
With v2 it must have its cgroup to itself, which a local fleet's nodes do not. Under systemd, keep the lines from `Delegate` to `ExecStopPost` of the unit,
and correct the path in the last if you set `Slice`. Tasks then outlive a restart of the node. They have no limits while it is down, and the memory that they already had no longer counts toward theirs.

### Shared memory

Where root may mount, each run has an empty `/dev/shm` as large as its `memory`, and its own System V objects and message queues. They end with the run, and
two tasks cannot share them. Where root may not mount, the node deletes the run's files in `/dev/shm` and in an in-memory `/tmp`, and its System V segments, when the run
ends. That takes a user ID for each run: a node that has neither mounts nor such IDs cannot tell whose they are, and leaves them.

### Threads

A node and its tasks share one allowance of processes and threads: the lowest of `kernel.pid_max`, `kernel.threads-max` and the unit's `TasksMax`. Half of it is shared out among the
tasks, by the mean of each one's parts of the node's CPU and memory. A task gets at least 128, unless the allowance is under 2,048. `ulimit -u` shows its limit, beyond which it cannot
fork. To get more, ask for more CPU or memory. A node starts no task that would take the limits beyond three quarters of the allowance.

**Set `kernel.pid_max` to 4194304,** as systemd has done since version 243. With the kernel's default of 32,768, a node runs about 160 tasks at most, and a task that states no CPU or memory
usually gets just 128 threads. That is too few for many Java servers, and for a Go program on a machine with over a hundred cores.

That needs a user for each run. Tasks that share a user share one limit, of half the allowance or 4,096 if that is more, which counts that user's other processes too. Tasks that run as root have
none. Unless the node is the machine's own root, the limit is set just after the task has started, and only if the kernel lets the node do so.

### Disk space

Tasks must leave one and a half times `--min-free-space` free on the node's disk, which is 768 MiB by default. Below that, the node starts no task, and deletes
cached files and old output. If that is not enough, it kills the task whose files take the most space, and deletes its work folder. It goes on until there
is space, or until all its tasks together hold less than an eighth of `--min-free-space`.

Inodes are guarded in the same way. Tasks must leave a twentieth of them free, or 100,000 if that is less. Below that, the node kills the task with the
most files, until its tasks together have fewer than 1,000. In either shortage, a task goes first if the node cannot count its files, because it has made
a folder unreadable or a path longer than 4,096 bytes.

A task can fill the disk between two polls. Writes to the store may then be refused as `disk_full` for a moment, but the node
stays up and answers reads.

A task that is still fetching is charged for both copies of its files, the cache's and its own. A file that the disk cannot hold therefore costs its own job a retry.
A running task is charged for its work folder, its output, any file on that disk that it has open for writing, and its deleted files that are still open or mapped.

**If `/tmp` or `/var/tmp` is on that disk or in memory, a task gets an empty one of its own,** inside its work folder, so it cannot run a program from the machine's. That needs a root node that may
mount, and a data folder that is not inside them. Otherwise `TMPDIR` names the work folder. Files that a task leaves in any other folder that it may write to are not counted once they are closed, and
the node never deletes them. A hostile task can also hide a deleted file, as by passing it into a socket. To rule those out, give the data folder a file system of its own, and give tasks' users a quota on it.

### Files

| Field | Default | |
| --- | --- | --- |
| `to` | the source's last part | A path inside the work folder. If it ends with `/`, the file goes into that folder. |
| `mode` | 0644 | Octal, in JSON too. It may give others no right that the owner lacks. |

A node fetches a file once, keeps it by its source and its checksum, and gives each task a copy, which it checks again. So a job that knows only
a file's checksum does not get what another job has fetched. A node tries a server three times, and waits
30 s for one that sends nothing. Archives are not unpacked.

### Health

| Field | Default | |
| --- | --- | --- |
| `startup` | 1m | A task that has passed no check by then is stopped, as a failure. |

### Output

It merges the stdout and stderr of all the job's tasks by time, including runs that have ended. `-f` goes on until the job ends, `--task N` picks one
task, and `-v` adds each line's time, lease epoch, node and stream. With `--json` it prints
`{"name", "lines": [{"time", "task", "lease_epoch", "node", "stream", "text"}], "silent": [NODE or CELL]}` at the end.

Output is kept only on the node that ran the task. A node that does not answer is named on stderr, and so is a cell that cannot say which of its nodes ran tasks. The exit code is still 0. A node that its cell does not
hear from either gets a tenth of `--timeout`. Lines from different nodes are only as well ordered as their clocks.

Each run keeps its last `--task-output-size`, and `job logs` says how many printed bytes are missing (`missed_bytes`). A line of over 16 KiB is broken, between two characters.
A line that is not UTF-8 is printed as it was, and in JSON also has `text_base64`. A node keeps the output of its last 1,000 ended runs, up to 1 GiB and for
3 days. When its disk is full it cuts that to 16 MiB, and empties its cache of files.

Over HTTP, with a token that has the role `jobs`, each node gives its own part. Send back `cursor` for the next page, which is ready at once if `more` is true:

### A node's settings

| Flag | Default | |
| --- | --- | --- |
| `--task-cpu`, `--task-memory` | all cores, three quarters of the memory | What it offers. It offers less memory if it must, to leave its own `--memory` and an eighth of the machine. A limit on its cgroup counts as the machine's size. |
| `--no-cgroups` | | See Limits. |
| `--task-user` | a user ID for each run | A user that all of a root node's tasks share, as a name or a number. `root` turns the protection off. |
| `--trust-tasks` | | A node that cannot hide its keys runs everybody's jobs, and not only those of admins. |
| `--task-ports` | 61000-65535 | Nodes on one machine never pick the same. |
