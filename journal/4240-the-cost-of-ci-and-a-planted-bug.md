# The cost of CI, and a planted bug that showed in another way

## Sixteen minutes is out of reach

[3060](3060-one-queue-for-all-tests.md) left the full run at 24 minutes, against an aim of 16 and a ceiling of 22. With carts it took 26.7, for 36,900 CPU seconds.
That is 19 minutes of 32 full cores, before the three minutes of tests that run alone. Drills took 17,500 of those seconds, and the simulation 10,700.

We guessed that cheaper rounds would shorten the drills. They did not: a drill offers 700 requests a second, so its rounds have nothing to batch.
We then guessed that idle threads were spinning. One run each of `rolling-restart`, side by side on a busy machine:

| Threads for each node | 7 | 2 | 1 |
| --- | --- | --- | --- |
| CPU seconds | 154 | 149 | 148 |

A profile of all its processes put half the time in system calls, and a third in switching and waking threads. Nothing else stood out.
So only fewer or shorter tests would reach the aim, and that would weaken them. The runner now starts the jobs of under 15 s first. Nine in ten jobs then end within eight minutes, where they used to start after twenty.
With the tests of the feed, upgrades, images and the festival, a run took 31.7 minutes and 41,700 CPU seconds, beside some other work. **So the aim is missed by a factor of two.**

## `trusted-disk`

The test demanded this bug's symptom within the first three seeds that fail. After unrelated changes, those three (3, 17 and 37) failed to converge, and pass without the bug.
Of 130 seeds, nine failed: those three, five with the symptom, and one with a retry that ran twice. The test now uses the rule of [651](651-a-review-of-sick-nodes-and-catching-up.md), which demands
a larger share, three of the first eight, and that every other failure is one of those two side effects.

## A race inside Pebble

One run of `TestFiveReplicas` failed on a data race inside Pebble. [Entry 4520](bugs/4520-a-race-in-pebbles-size-estimates.md) has the first fix, which was wrong, and the second.
The share of the cores for tests with real clocks rose from 60% to 65% in the same change, and has not yet had three runs.
