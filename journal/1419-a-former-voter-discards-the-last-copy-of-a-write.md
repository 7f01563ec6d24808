# A former voter discards the last copy of a write

- Bug: review-1419
- Status: open
- What happened: A range left a stopped node and then lost all its other current disks. That node started, learned that it had left, and discarded the only copy of an acknowledged write before anybody could trust it.
- Test: `TestStoryAFormerVoterKeepsTheLastCopyOfAWrite` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review checked a change to the generator of [1416](1416-no-trust-brought-back-every-part-of-a-range-of-five.md). It found that the old check had been wrong in seed 915082,
and that the new one still catches review-1415, review-1416 and review-1417. To see whether the new one could hide a loss, it added a write that only the former voter kept.
The history was then not linearizable, in four seeds of four. The range has by then lost more disks than it is promised to survive.

## The cause

A node discards a replica once a confirmed map says that the range has left it. It does not ask whether the present voters still have their data.

## What to try next

No fix has been tried. A former voter could keep its copy until a leader of the range has been heard from, and report it meanwhile, so that status can advise trusting it.
That needs the fix of [1418](1418-a-former-voter-with-the-latest-copy-is-told-to-erase-it.md) too.
