# What a newcomer meets after the work on callers, sick nodes and stalls

- Date: 2027-01-01. Status: current. This is a review of commit `83d66c7`, and decides nothing.
- Every figure is *measured*, in one run unless it says otherwise, on 4 cores of a busy machine. None is a benchmark.

## What was done
The reviewer read only the README and `docs/`, ran `demo`, and started the default fleet with `dev up --detach`. An HTTP server in a separate module followed
[client.md](../docs/applications/client.md): one client, and a goroutine, a deadline of 1 s and the caller's own request id for each call. For 50 s it was sent 500 guarded
decrements a second on 100 items, each followed by a read. One in ten was repeated 2 s later, and each unknown one until it had an answer.

The driver checked that no two decrements of an item returned the same sum, that no sum or read missed an earlier answer, that "sold out" came only once enough had
been asked for, that a repeat got the first answer, and that each final stock matched the acknowledged decrements. The last check would show a refusal that was applied.
**No answer was wrong**, of 24,776 decrements, 307 sold-out answers, 25,076 reads and 2,482 repeats.

| Fault | Errors that the server's callers saw |
| --- | --- |
| One node killed, one paused, one stopped, and each brought back | None |
| Three nodes in three cells slowed: CPU, disk and 10% packet loss | None. After 5 s status named two of them, and after 9 s the slow disk too. We did not find out why that was late. |
| With those still slow, another rack of each cell killed | 75, while the cell with the lossy node took 1.6 s to elect leaders |
| Two racks of three paused; a whole cell killed and restarted | Refused or unknown, until about a second after they were back |
| A node's exit helper killed | None |

In a run without load, `/readyz` gave 503 on each of three sick nodes. `bench checkout --mode blocking` was correct. The drills `failover`, `sick-node`, `calm` and `blocking-overload`
passed their checks, on three nodes. With `--enforce-targets`, `calm` exited with 0, and the others with 1, naming the targets that they missed on so small and busy a machine.
`dev down` left no node, exit helper or throttling process, although nodes were paused and slowed at the time.

## What misled, and was changed
| What it said | What was true |
| --- | --- |
| `status` and `dev list` called a slowed node `paused`. | It was stopped for 30 ms in every 40. They now say `throttled`. |
| A drill printed "8205 (target 4500: met)" beside "14.85 (target 7.614: MISSED)". | Some targets are lower limits. They now say "at least". |
| "PASSED" was followed by "cannot pass the drill". | Only a target was missed. |
| `dev up` advised running three directory nodes in each region. | It had just started them, and they were becoming voters. |
| "Serving but not settled", with no problem listed | Leaders were waiting to go back to a node. Status now says that this takes a while. |
| A sick node "leads nothing", and "is far slower than its peers". | It leads where no other node can, and is still called sick for 5 to 80 s after its cure. |
| The deployment guide had one line on the exit helper. | It also needs amd64 and Linux 5.9, shows in `pidof`, and is not replaced if it is killed. |
| The client's example dropped its error, and did not say where addresses come from. | Telling refused from unknown is the part that a server must get right. |
| Nothing said that `node wait` waits for a sick peer. | A rolling restart stops there. |

## Found, and not changed
1. **A lossy node and one more failure stall checkout for seconds.** On three nodes at 1,000 writes/s, we ran `dev slow east-1-n3 --loss 10%`, and 5 s later
   `dev kill east-1-n2`. The longest stalls of three runs were 1,003, 2,150 and 1,334 ms, with 1,787 to 2,392 errors in each, and no wrong answer. Every majority
   then includes the lossy link, so this is to be expected. But [P17](../docs/promises/storage.md#p17-a-failure-does-not-stall-checkout) states no such condition, and status
   still counts the sick node in `can_lose`. The limits in [sick-nodes.md](../docs/concepts/sick-nodes.md#limits) now say so.
2. **A request whose own deadline passes in a node's queue counts as refused for load.** The drills' `hasty` calls have deadlines of up to 2 ms, and all four recorded calls
   that ended as `overloaded` in `calm` and `sick-node` were hasty. `sick-node` missed its target of no refusals by 3 to 6 in all four scenarios, while no checkout
   call failed, so those calls are the likely cause. From the code, one such refusal also marks the node as overloaded for a while, which slows its streams, repair and
   failover traffic. We did not measure that.
3. **A killed exit helper is neither logged nor replaced.** It stays a zombie until its node restarts. Only the speed of noticing a crash depends on it.

The systemd unit was read but not run, because the machine does not run systemd.
