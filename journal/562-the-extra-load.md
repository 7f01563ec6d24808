# Recording ttls, size limits, backups and the other listeners

2027-01-01. Current.

    go test ./internal/lab/check/history
    go test -tags e2e ./internal/lab/drill -run TestTheExtraLoad
    cellstone drill crash

## The problem
9.2 million recorded calls had found no wrong answer. Outside use then found keys that vanished after their ttl was removed, and legal requests that wedged
a range or a stream. No recorded load had a ttl, a large request, a backup, or a call through Redis or JSON. The load had to grow without making any old check weaker.

## How others do it
Jepsen's tests leave a write with no answer open for ever, and keep the search short by moving to a new key after a few operations (`jepsen.independent`).
etcd's robustness tests put leases in their Porcupine model, but give them a ttl of hours and revoke them by hand, so that no key expires within a test
(`tests/robustness`). FoundationDB's simulation checks a backup by restoring it while the workload's own invariant must hold (`BackupCorrectness`).
We want real expiries, and a backup that is compared with what clients were told.

## Where the new calls go
| Option | |
| --- | --- |
| Mix them into the main load's hot tags | Not built. Most Redis writes have no request ID, so an unknown one stays open for ever. An open `DEL` would excuse a lost write of the main load, and an open `INCR` a double one. Each also doubles the search at worst. |
| A separate recording for each listener | Not built. It could not see a JSON read that misses a Redis write. |
| Tags, clients and random numbers of their own, shared among a Go client and both listeners | Chosen. The main load's requests are the same as before, which a test checks. A tag is given up at four open writes. |

A Redis answer has no version. The model already knew rows whose version no answer had shown, so a Redis write only leaves its row in that state. It has no epoch
either, so between cells its tag is judged only if no failover can have come between the call and the tag's last epoch.

## Expiry
| Option | |
| --- | --- |
| Believe the expiry that the answer states | Not built. A node with a wrong clock would state a wrong time and keep to it, and Redis states none. |
| Rules for each key, outside the search | Not built. Whether a ttl was removed before it passed is itself a question of order. |
| An expiry is a step of the model that may or may not have happened | Chosen, with Porcupine's nondeterministic models. Only tags with a ttl pay for it. |

```
put k, ttl 3 s   |--|                                         sent at 0.0, answered at 0.1
k may expire                       [===========]              2.5 to 3.6 s, with 0.5 s of slack
get: missing               |-|                                expired_early
get: missing, then found             |-|  |-|                 expired_key_returned
get: found                                        |-|         outlived_ttl
```

The state also remembers the earliest time that its expiries imply. Otherwise one slow read could let a key expire, and a quick read that came much too soon could
be ordered behind it. To name a failure, the checker searches again with one rule relaxed at a time.

The slack is not only for skew. A node reads its clock once for each pass of its event loop, before it takes that pass's requests, so a ttl can be short by one pass.

## Size limits
A record holds `v7-1a2b*1048576` for a value of 1 MiB. The recorder expands that as it sends, and shortens what it reads only if every byte is right.
The requests follow a script, because some limits depend on what is stored. The Go client rejects most oversized requests itself, so they also go straight to a node.
On the code from before the limit on what one request stores, the first run reported `limit_ignored` for five expires of 1 MiB.

## Backups
| Option | |
| --- | --- |
| Restore each into a second fleet, and read that | Not built. It doubles the processes, and a restore gives new versions. |
| Treat it as one read of each tag, and compare versions with its cut | Chosen. The first finds torn transactions and deleted keys. The second ties the tags together. |

## What it costs
Measured once each on a very busy machine, with `drill crash` on four cores and one seed:

| | Main load's writes judged | Checkout p99 | Until p99 < 20 ms, in `leaders` |
| --- | --- | --- | --- |
| With `--light-record` | 14,103 | 37.9 ms | 0.2 s |
| With large requests and backups | 13,900 | 35.6 ms | 4.2 s |

So they thin nothing, but they do spoil a figure that needs ten calm tenths of a second in a row. Measurements use `--light-record`.

## What failed
- We expected `slow-nodes/two-replicas` to expose a Redis listener that calls an unknown write refused. It did not: none of the writes that timed out was
  ever seen to take effect. That mutant now runs with `--redis-timeout=3ms`, which gave 101 findings.
- **The first version was too heavy for nodes with the race detector on two cores.** They are fully busy under the main load alone. `reshape` splits ranges at 3 MiB,
  so every round of large values made more ranges, and the scene `maintenance` then made no progress for minutes, until we stopped it. The extra load now paces itself by how fast
  the fleet answers. The main load does not. One run each, on a busy machine, with
  `CELLSTONE_RACE_NODES=1 taskset -c 0,1 go test -tags e2e ./internal/lab/drill -run TestEveryDrillPasses/reshape`:

  | Extra load | Ranges | The scenes took |
  | --- | --- | --- |
  | None | 27 | 180 s |
  | At fixed rates | 80 | Stopped in `maintenance` |
  | Backups rest for 7 times each read | 55 | Stopped in `maintenance` |
  | And large rounds are rarer where they are slow, and calls slow down above 150 ms | 38 | Stopped in `join`, the last scene, after 6 minutes |
  | The same, above 30 ms (chosen) | 37 | 158 s |

- `lag-limit` failed, for a fault of the product and for one of the load. See [563](bugs/563-a-large-entry-on-a-narrow-link.md).
