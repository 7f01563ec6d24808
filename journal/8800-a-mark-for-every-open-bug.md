# A mark for every open bug

- Date: 2027-01-10. Status: current.
- Problem: independent tests of `a70e083e` showed some eighty bugs that the known issues left out. Their scripts had no types, and used nine libraries that each started a fleet in its own way.

| Option | Verdict |
| --- | --- |
| A Go test or a story for each | The best regression test, but most need the cause, which had only been read. Left to each fix. |
| Copy the scripts with their libraries | Nine ways to run a command, and none passes the linters. |
| **Move the scripts to the one library that was there** | Chosen. A command's first argument may hold several words, which let nearly every scene stay as it was written. |

Eight bugs that had only steps got new scripts, and two got Go tests. The three scenes under load share a program of 170 lines, in place of 440: it keeps the mix of calls, and drops the record that they never read.

**All the scripts are left to the soak test.** Most take one to four minutes, and a fleet of three cells needs over a core while idle. So CI does not notice a fix that leaves its mark behind.
It checks only that marks, scripts, sections and the README's lines agree. Each bug has a line of its own in the README's source, so that two fixes do not conflict.

## What playing them showed

Each of the 78 scripts showed its bug through the project's runner. We first guessed that three cores would carry eight at once, since they mostly wait.
That starved the fleets of several cells: api-9 and fleetrec-7 passed three times in a row, and shown-8 could not set its scene. With two at once, all three showed at the first try.
So a pass on a busy machine is no proof of a fix. The soak test plays them one at a time.

## review-1893

Its mark was `ByChance`, so no result could fail the suite. One round of `five-times` had missed in one run of eight, which is too rare for a plain mark.
With `greedy-table`, which the same issue covers, three runs of eight had a miss ([3802](3802-overload-with-paced-rounds.md)). The test now plays six rounds of both, and its mark is a plain one.
At that rate it passes by luck about once in 17 runs. If nothing missed and the load itself was late, it skips. It took eight minutes on two cores, and showed the bug: the other tables kept 92%.

## Left without a test

The known issues list them: those that need a large or crowded fleet, two of the console that need a browser, and the 40 bits that bind a cart to its customer.
