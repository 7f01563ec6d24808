# An abandoned failover undid a move

- Bug: review-2420
- Status: fixed
- What happened: A restored directory fenced a span that had moved since the backup, and the failover was never finished. The span went back to its old home all the same. If that had freed its copy, the span never served again, and an accepted job was out of reach.
- Test: `TestStoryAnAbandonedFailoverDoesNotGiveASpanBackToAFreedCopy`, `TestStoryAnAbandonedFailoverDoesNotUndoAMove` and `TestStoryAFailoverIsCalledOffByNewsOfAMoveThatComesAfterItsFence` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The outage was seen once during the work on [2100](2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md), and an independent review reproduced it.
The restored directory hears only a standby that was replaced without its knowing. The span's new home is in a cell that the backup lists as failed over, so the directory does not wait for that cell.

## The cause

The fence was a record of the directory's new era. So it outranked every later record, even those of later epochs, before the directory had decided anything.
The new home was retired when it heard of the fence. A cell never makes a freed copy again, so the old home waited for ever for ranges that did not exist.
The same fence began [2080](2080-a-restored-directory-brought-back-a-former-standby.md) and its relatives.

## The fix

If the span's home has not been heard in the present era, the fence stays in the era of the record that it revises. Only the promotion, or the end of the fence, belongs to the new era.

So a later record can replace the fence. That is safe, because the standby has stored the new era, and takes news only from the directory and from cells whose maps the directory has merged.
The directory therefore knows of the later record before the standby does. A promotion checks that its fence is still the span's record, and is otherwise called off.

All three stories fail without the fix. In the last two, the span gets two homes.
With it, the other stories that restore or restart the directory pass. So did 24 new seeds of `TestRecoverySeeds`, and 10 each of `TestFleetSeeds` and `TestFleetJobSeeds`. No drill was run.

## The stories that had to change

The stories of 2080, 2100, 2101 and 2200 used such a fence to overrule a home's record, which it now does only if it counts at least as many revisions in the same epoch.
In them the operator now vouches for the home first, which gives the fence the new era as before. The story of an incoming copy repeats the fence instead, until it counts past the home.
Their checks are unchanged. With `returningFollowers` switched off, every one of them fails.

## What is left

An operator can still overrule a move, by vouching for the old home or by a failover that ends before any cell that knows better is heard. [2421](2421-a-span-that-is-given-back-to-a-freed-copy.md) reopens such a span if its old home has freed its copy.

## The cost

After a restore of the directory, a failover is called off if a later record of one of its spans turns up during the wait. The command must then be run again. No format changes.

## Review

An independent review found that a cell which was heard can still bring the standby a later record, if its own restore is undone. That gave a span two homes; see [2560](2560-a-cell-lifted-a-fence.md).

It confirmed that the three stories fail without the fix. These passed, at two seeds each, and the first was kept as `TestStoryAFailoverThatNewsHasCalledOffCanBeRepeated`:

- The home is gone for good, a later record calls the failover off, and the command is run again.
- The fence has the same revision as a freeze that only the home knows of, with and without a restart of the directory.
- The fence is abandoned twice, and a third failover ends.

It read the changes to the existing stories. They alter only how the home's record is overruled, and no check. It did not rerun them with `returningFollowers` switched off.
