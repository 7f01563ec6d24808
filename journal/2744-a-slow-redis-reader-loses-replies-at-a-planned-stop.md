# A slow Redis reader still loses replies at a planned stop

- Bug: review-2744
- Status: open
- What happened: A node was stopped on purpose while a client with a deep pipeline was still sending. The node exited after 2 s, where `docs/redis.md` promises 10 s, and the client lost the replies to commands that had taken effect.
- Test: `slow-redis-reader-at-a-planned-stop.py`, in `TestScripts` of `internal/lab/knownbug/reproduce`
- Found by a random generator: no

## How it showed

[A check of the promises](2740-a-check-of-the-promises-in-the-last-session.md) ran the script that first showed clients-5 on a busy core, at fa08224a. 1,910 INCRs took effect, and 997 were answered.
It passed in four more runs, three of them on a busy core, in which the client read its replies just in time. A copy that reads at a fifth of the rate lost about 500 replies in each of two runs.
In those runs the node logged "stopping with Redis commands unanswered" 2 s after it began to stop.

## The cause

This is what is left of [826](826-replies-lost-at-a-planned-stop.md). That fix lets a connection linger for up to 10 s. But `closeRedis` in `internal/server/node` waits for the connections only
for `--stop-timeout`, and the process then exits, which resets them. The test of that fix does not go through the node. No trial patch has confirmed this.

## Why it is open

It was found late in the last session, by a review that wrote no fixes. No attempt has been made.
The node could wait for lingering connections beyond `--stop-timeout`. Whatever stops a node would then have to allow for those 10 s.
