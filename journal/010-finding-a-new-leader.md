# How the client finds a new leader

## The problem

The stall that we promise is measured at the client, so it is the election plus the time until the client hears of it.
A paused leader is replaced after 150 to 200 ms of silence, and the promise is 300 ms. A client that waits for a timeout
and then backs off would spend more than the rest by itself. And at 500,000 requests a second, a 200 ms stall of a third
of the ranges leaves 33,000 requests waiting (derived). Whatever the client does for each of them, it does to a cell that
has just lost a node.

## The options

Only the last was built. The figures for the others are derived.

| Option | Added to the stall | Extra load |
| --- | --- | --- |
| Time out each request, and try the next replica | the timeout, which must be well above p99 | every waiting request, once for each replica tried |
| Hedge: after 60 ms, send to a follower too | up to a retry interval | the same, and most of all when the cell is merely slow |
| Followers forward to their leader | the timeout, to learn that the first node is silent | a second hop, and a second place for a write to be in doubt |
| Nodes push changes of leader | none | a connection from every client to every replica, and state on the node for each |
| **Ask the replicas who leads, and resend only on news** | one interval between questions | one small question for each range and replica in an interval |

Pushing would be about 5 ms quicker on average after a pause. It would also still need asking, for when the pusher is
the node that died.

## What it does

Each range has a *lane* that holds its requests. Connections have no queues: a writer takes requests from a lane at the
moment when it can write them. So nothing is stranded behind a dead node, and a request whose caller has given up cannot
be sent afterward, which is what lets us say "refused".

- On a refusal or a broken connection, the lane pauses and asks the range's replicas at once, then every 2 ms.
- After 60 ms of silence it asks every 10 ms, and goes on sending. Silence never causes a resend.
- When a higher term names another node, everything goes there, with the same ids.
- If no news comes, one request tests the old leader, and its success releases the rest.
- Each interval grows to a sixteenth of the time that the trouble has lasted, up to 100 ms. Doubling would have been
  simpler, but from 2 ms it asks at 126 ms and next at 254, just missing the usual election.

Against scripted nodes in simulated time, with 1,000 requests waiting (`go test -v -run NewLeader ./client`):

| The leader is | Election after | Found after a further | Questions to a follower | Commands to the new leader |
| --- | --- | --- | --- | --- |
| killed | 15 ms | 1 ms | 9 | 1,000 |
| handing over | 5 ms | 1 ms | 4 | 1,000 |
| paused | 175 ms | 5.6 ms | 13 | 1,000 |
| gone, with no quorum | 60 s | 46 ms | 666 | 1,000 |

Against real processes: six storage nodes, `cellstone bench checkout --rate 30000 --items 20000 --duration 5s`, and one
`cellstone dev` fault on a leader. These are all the runs that were made. The 32-core machine was busy with other work,
so its load average is given in brackets.

| Fault | Longest stall of any range, ms |
| --- | --- |
| none | 12 (19), 16 (17) |
| kill | 42 (22), 53 (18), 168 (74) |
| pause | 182 (20), 227 (40), 171 (62) |
| cut | 188 (19), 206 (73), 182 (51) |
| stop | 11 (17), 34 (73), 41 (80) |

The 168 is over the 150 that we aim for. The machine was oversubscribed, and the log shows one range handed on again in
the same second as its election. We did not establish which of the two cost the time.

## What we got wrong

- The plan was to doubt a *connection* that had gone quiet. That misses a deposed leader that still answers for its other
  ranges, and a node that never finishes its handshake. Doubting a *range* covers both with one rule.
- That rule has a hole too. A client that has not heard of a split has both sides in one lane, and the healthy side keeps
  it looking well. So a request that has waited 250 ms also causes a question, about its own key.
- Silence was first counted from when a lane ceased to be idle. A lone caller with a 20 ms deadline empties the lane each
  time, and would have talked to a dead leader until its connection broke. Silence now carries over until an answer.

A client that is cut off from a leader which its followers can still reach is not helped by any of this. No election
happens, so its requests for that range time out.
