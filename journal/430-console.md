# 430: A console that costs the fleet nothing extra, and that no page can turn against it

**The problem.** A whole status asks every cell and the directory. People open a console when something is wrong, many at once, which is
when the fleet has least to spare. And whoever holds a token that can run jobs can run code on every node, so a page that holds such a token
and shows what tasks print is a tempting target.

## How the page gets its figures

| Option | Statuses a second, for 200 browsers | |
| --- | --- | --- |
| Each browser calls the admin protocol, every 2 s | 100 (derived) | No new server code. |
| The node pushes to its browsers | 0.5 (derived) | `EventSource` cannot send a header, so it needs a cookie or a token in the URL. |
| **Browsers poll, and the node shares one answer** | at most 0.67 | Chosen. A failure is shared too. |
| Every node asks one node of the directory | the same, even across nodes | Not built: the directory may be what is down. |

So the cost grows with the nodes that are being looked at, and not with the browsers. Each panel has its own feed, so a dead directory
holds up only the loans.

Measured on a local fleet of 30 processes with four jobs and a loan and no other load, with a script that polled the four feeds as a browser
does. The machine was very busy with other work. Two runs of 15 s each, in CPU milliseconds a second:

| Browsers | The console's node | The other 29 together |
| --- | --- | --- |
| 0 | 71, 54 | 646 (just after the start), 439 |
| 1 | 63, 65 | 471, 473 |
| 200 | 193, 214 | 457, 510 |

The others cannot tell 200 from one. The serving node pays about 0.7 ms a second for each browser (derived).

## How it holds the token

| Option | |
| --- | --- |
| A cookie | Cookies ignore ports. On a local fleet every task that listens on loopback would be sent it, and every door would need a defence against forged requests. |
| `?token=` | It reaches proxies' logs. |
| **`#token=`, moved to the tab's own storage, and sent as a header** | Chosen. The doors need nothing new. |

A browser cannot put a header on a link, so the page itself is always asked for without one. We could have made it public. Instead it is the body
of the 401, with its style and scripts inlined, so the rule stays simple: only the probes succeed without a token.

Nothing on the page parses markup, and the content security policy forbids it (Trusted Types, with no policy allowed). A test fills the names and
messages of a status, a job and its output with markup, and looks in a real browser.

A task's reason can quote its job's spec. So the list of jobs comes in two editions, and a token that may not read jobs gets the one without reasons.

## Logs

`job logs` reads from the start, which for a chatty job is far too much to do every two seconds. A node can now give a tail: the last 32 KiB of its
eight latest runs. The console asks at most eight nodes, for at most sixteen open jobs.

## What looking at it changed

- We drew throughput from the rate that headroom uses. An idle fleet showed 22 requests a second:
  that rate counts the standbys' pulls. The console now uses the count of answers to clients ([431](431-timing-every-request.md)).
- Hot ranges first used the ten-second windows that decide splits. Seven seconds after a rack died under load, the panel said that no range was busy,
  because a new steward or leader starts those afresh. It now has a two-second window of its own.
- We meant to colour a failover's possible loss as we do lag. It is about 9 s in a healthy fleet, because of the lease, so every row would have been red.
- At 1,026 nodes, healthy green and purple drowned the one suspect node. Healthy nodes are now paler there, and trouble has its own shapes.
- In the grid of homes by standbys, a lost cell is one red row and one red column. But at 27 cells the squares have no room for figures, so each row got its worst lag.
