# Rolling restarts, and formats from the future

Both were thought to work already. Testing them with real processes found four things.

## When is it safe to stop the next node?
The docs said to wait until status shows no problem. Status is up to two reports old, and a local node stops and starts in under a second, so it
can show a healthy cell that has not yet noticed the restart. With three replicas that matters: a restarted one needs *both* peers before it votes,
so taking the next node too early stops the range.

| Option | Why not |
| --- | --- |
| Wait until status has been settled for a few seconds | Seconds for each node, times 40,000. A large cell is never settled. |
| A lock in the steward, taken before a stop | It needs an owner and an expiry, and systemd would not ask for it. |
| **The node asks those that share a range with it, there and then** | Chosen, as `node wait`. It costs a node's peers and not its cell. |

The drill `rolling-restart` went round 9 nodes and the directory's 3 in 9 s, at 2,000 writes a second and 80 ms between regions. Checkout's worst stall
was 36 ms, and no patient caller had an error. Of the recorded calls that follow their keys and give up after a second, one did: a write that waited for its standby.

## gRPC clients got errors
The Go client sends a write again with the same id, so a closed connection costs it nothing. A gRPC client cannot know that this is safe, and the node simply hung
up on it: `Unavailable: error reading from server: EOF`, in the first run of the test. A stopping node now says GOAWAY, and answers what it has begun. It does that after
handing over its leaders, because the same server takes its peers' reports.

## Two formats were taken for damage
| In a later format | The node did | It now does |
| --- | --- | --- |
| `identity.json`, with another checksum | Called it damaged, and advised emptying the folder | Reads the format first, and exits 2 |
| The store | Called it corrupt, set it aside, and started empty | Exits 2, and touches nothing |
| The log | Said so, and exited 1, on which systemd starts it again | Exits 2 |

The second is the bad one. Rolling a binary back on every node would have emptied each in turn, were it not that the folder's own format would
normally have been raised too.
