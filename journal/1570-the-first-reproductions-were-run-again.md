# The first reproductions were run again

Independent reviews wrote scripts with real processes for most of the bugs that were known at 9fe74d7. Those scripts are not in this repository, and had never been
run as a whole against the fixes. They were run against a build of 6d47f8b, up to eight at a time on four cores.

| Kind of bug | Light cases | Passed | Heavy cases | Run and passed |
| --- | --- | --- | --- | --- |
| Lost data | 34 | 33, and one after it was adapted | 0 | 0 |
| Wrong answers and false reports | 28 | 28 | 1 | 1 |
| Security holes | 8 | 8 | 4 | 4 |
| Crashes, wedges and hangs | 30 | 30 | 5 | 3 |
| Other broken promises | 13 | 13 | 3 | 2 |

No case said that its bug was still there. Bugs that have only a Go test or a seed were not part of this run.

## Scripts that were out of date

- **identity-3** could not set its scene. None of its seven tries read a key wrongly, but its last step is a failover through a new directory, which needs `cell vouch`
  since [900](bugs/900-a-successor-waits-for-the-ranges.md). A copy with that one command added passed, and all six keys were there after the failover.
- **load-2** (two cases), **load-3**, **load-6** and one case of **clients-2** speak version 7 of the wire protocol. They were run only as copies that say 8.

## What was not run

load-1 and load-4 need 6 and 9 GB of disk, and load-5 needs five quiet cores. load-5 is still open.

## Later runs

These ran once each, on four cores of a busy machine, against builds with the fix of [1491](bugs/1491-floods-with-writes-pass-the-least-memory.md). That fix halves the cache of a node with 256 MiB, which load-1 and load-4 use.

| Case | Result |
| --- | --- |
| load-1 | It passed. Offered three times its capacity of 777 gets a second, the cell completed 101% of that capacity, and refused the rest as `overloaded`. |
| load-4 | It passed. With 2,886 MiB stored, the largest node had 194 MiB of its 256. |
| load-5 | It gave no verdict, because it needs five cores. |
| jobs-3 (two cases), jobs-4, suspects-7 | They passed. |

## What the logs showed

The end of nearly every log was read too, because a script can pass and still show a fault.

- **suspects-4** ended with a status that said that the metadata range did not answer. That was a new bug: [1571](bugs/1571-leaders-moved-while-every-disk-was-slow.md).
- **cells-2**, in its case for leases, had no second without service by its own measure. But at least one put with a timeout of 500 ms was refused as `no_lease`.
  **That refusal is not explained.** The script prints only the first, and not its time. Five more runs were made with a copy that prints them all, and none had one.
  Three of them had no stalled second. The other two stalled for 20 and 42 s, with timeouts, while another case wrote 3.6 GB on the same four cores. One of
  those stalled before its link was narrowed, so they are put down to the machine.
- **records-K4** had 5 of 24 Redis reads fail in its first try, which began 5 s after the cut. None failed in the two later tries, and the script judges only the last.
- **cells-2**, in its case for progress, had streams at 38% and 50% of real time, where the link allows 58% and the script asks for 25%. See [1045](bugs/1045-many-ranges-on-a-saturated-link.md).
