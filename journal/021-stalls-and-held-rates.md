# Stalls, and rates that are held

## Measuring a stall
The stall is our first figure after correctness, and the obvious ways to take it are wrong.

| Option | What goes wrong |
| --- | --- |
| The longest gap between a range's successes | At 2 writes a second, an idle range "stalls" for seconds. |
| The slowest request | One straggler counts while its range serves the rest. A range that refuses at once never stalls. |
| The later of the last success and the due time, as answers arrive | It depends on the order in which goroutines report, and needs a lock for each range. |
| **Two bits for each millisecond of each range: waited, succeeded** | Chosen. Any order, no lock, 250 bytes a second (*derived*). |

Only writes count. A leader whose disk hangs can still answer reads, and they would hide the stall.

As a check, the engine saw etcd stall for 1,231 ms at a kill and 1,047 ms at a pause, at 15,000 writes/s. The prototypes'
own client had measured 1,190 to 1,440 ms and 1,080 to 1,450 ms.

## A backlog that grows
Our first rule allowed the backlog to grow by half the p99 limit's worth of requests. A test then set the limit to a second
and offered a store a quarter more than it could take, and the rate was called held. The allowance is now 10 ms, whatever
the limit.

## The search
A hold takes a minute, so the search first bisects with 3 s probes, and a try ends as soon as 1% of its writes have been
slow. A failed probe gets a second chance. A hold gets none.

We guessed that the best probe would usually hold, so a failed hold only stepped down: by 5%, then 10%, and so on up to
25%. In the first run against real nodes, on a busy machine, probes reached 59,074 writes/s and seven holds fell to 19,320.
Ending on a step of 25% could understate a peer by as much, and flatter our ratio. So a long last step is now bisected.

Each try has a flash-sale item of its own. With one for the whole run, it would sell out in a probe, and the published
minute would never see that happen.
