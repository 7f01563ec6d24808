# Soak tests of earlier commits

These results were in docs/promises.md, which describes only the present system. They are listed from the latest to the earliest.

`scripts/soak --only simulations` ran 6,482 new seeds on four recent commits, and none failed: 946 at `b9faf14`, 627 at `6a4a501`, 1,798 at `90704be` and 3,111 at `8b2d162`.
A few fixes came after those.

Before that, it ran 10,714 new seeds on the code of commit `179826e`. None gave a wrong answer. Two failed to make progress in time, because
a stream was short of memory. Both causes are fixed ([761](761-a-broken-stream-kept-its-memory.md),
[762](762-a-receiver-short-of-memory-crawled.md)), and both seeds pass.

**The last check on separate machines had one failure:** an overloaded node with a full disk ended 29 calls
as `overloaded` or `timeout` ([595](595-the-promises-on-separate-machines.md#run-6-an-overloaded-node-on-a-full-disk)).
Writes now give way to reads there ([1107](1107-refused-writes-crowded-out-reads.md)). That was tested on one machine only.

An earlier soak test ran 24,300 new seeds at commit `839b54a`, on twelve machines. None failed.

| Simulation | Seeds |
| --- | --- |
| A cell | 13,410 |
| A cell with slow machines | 4,570 |
| A fleet | 1,816 |
| A cell with jobs | 3,608 |
| A fleet with jobs | 896 |

The run before it had four failures in 20,712 seeds. [Their two causes](599-what-the-last-soak-found.md) are fixed in that commit.
At the earlier commit `d711d9c`, `scripts/soak --only drills` played 102 scenarios on new seeds, and all passed. There was no time for the other 49.
