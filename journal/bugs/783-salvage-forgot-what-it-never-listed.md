# Salvage deleted writes that it had never listed

- Bug: cells-10
- Status: fixed
- What happened: `cell salvage --forget` also deleted what a second failover had dropped after the listing, if the two spans were halves of one.
- Test: `TestForgettingASalvageKeepsWhatALaterFailoverDropped` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review failed half of a split span over with `--partial`, listed its dropped writes, failed the other half over, and then sent
the request to forget. Both retired copies were deleted.

## The cause

The request named a retired copy by its table and epoch, which the halves of a split span share.

## The fix

The name now includes the failover and the span's positions. The directory forgets a retired copy only if a listed name covers it, so a span that splits
after the listing is still forgotten. The failover's id alone would not do, because a copy that a restored directory retires has none.

Two relatives are fixed as well:

- The retired copies could change between two pages of a listing, through a failover or another operator's `--forget`. The list then had a part of
  one, and the command exited 0. The command now asks for their names again after the last page, and starts over if they differ.
- The runbook's last step sent the final list to `/dev/null`. It now keeps that list in a new file, and compares it with the one that was reconciled.

## The tests

The test above plays the two failovers against the real directory. `TestASalvageListsExactlyTheRetiredCopiesThatItNames` in `cmd/cellstone/internal/cli`
changes the copies between two pages. `TestSalvageForgetsOnlyWhatItHasWrittenOut` in `cmd/cellstone` runs the runbook's last step.

## The cost

A salvage reads its first page twice. The admin protocol has three more fields in the name of a retired copy.

## Review

An independent review read the change and its tests, and found nothing to change.
