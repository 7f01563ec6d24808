# A node that starts with its clock behind leaves a write in doubt

- Bug: review-2751
- Status: fixed in [5561](5561-a-wrong-clock-is-corrected-before-the-first-write.md)
- What happened: A node restarted with its clock a year behind. A Redis write that it took in its first second ended as unknown, with `request_id_too_old`. No data was lost, and no answer was wrong.
- Test: `TestANodeWithoutTheCellTimeLeavesNoWriteInDoubtForItsDate`, in `internal/server/redis`
- Found by a random generator: no

## How it showed

[A check of the promises](../2750-a-check-of-the-promises-after-the-last-fixes.md) played its scene *clocks* at 887db0b1, with seed 671020464, on a starved machine. One call of 196,487 broke the check `clock`.
It began 0.65 s after its node had started to listen, and 0.2 s before that node had joined its cell. P24 says that one wrong clock makes nobody else's writes fail.

## The cause

This is from the code and the test. No trial patch has confirmed it, and the record does not show what became of the call's first attempt.

1. A node forwards writes with a client of its own, which dates request IDs by `loop.date`. That is the machine's clock until the node has the cell time.
2. The range answers that such an ID is too old. The client then takes a new ID, unless an attempt with the old one is in doubt (`client/attempts.go`).
3. If one is in doubt, the client rightly keeps the ID, and gives up with an unknown outcome.

The test gives a Redis door and its client one clock, and loses the first attempt at an `INCR`. With that clock a year behind, it failed in 96 runs of 96. With a right clock, it passed in all of them.
The JSON and gRPC doors use the same clients, and were not tried. The test also fails at fa08224a, so the last fixes did not bring this.

## Why it is open

It was found after the last change to the product, by a review that wrote no fixes. No attempt was made.
A node could hold back or refuse writes until it has the cell time, as it already refuses the Redis commands that compare expiries.
