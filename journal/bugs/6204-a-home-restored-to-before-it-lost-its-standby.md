# A home restored to before it lost its standby

- Bug: hasty-5, from seed 8600231 of `TestHastyOperatorSeeds`
- Tests: `loststandby_test.go` in `internal/lab/sim`

## The problem

A table was altered to have no standby, the directory stopped, and the home was restored to before the change. The other cells confirmed its map. Its ranges dropped their standby without a comparison,
and opened without a write that had waited for it.

Somebody knew better. The old standby's copy had the write. And the directory had seen the home enact a later revision than its ranges now had, but had not put that in the map.

## Options

| Option | Result |
| --- | --- |
| Close a cold range that drops a standby uncompared | A power cut between the decision and its enactment would need an operator. |
| Have the retired copy compare itself | Usually there is none, since an unwanted standby is freed. |
| Drop a standby by a move of the span to its own home | It leaves no gap. But it stalls the span, waits for a standby that may be far behind, and cannot drop a dead one. |
| **Put a revision that the home has enacted in the map** | Chosen. A range with an older role has provably gone back, so no power cut closes it. |

Only the last was built. The record that drops the standby names the revision before it, if the home has reported that. One more record follows once the home has enacted the drop.
The rule sits where every record is revised, so it also covers a standby that is forgotten, or dismissed from jobs.

## Cost

One more revision for each span that loses its standby, unless a backfill begins at once. A restore or a trust to before that needs `cell adopt` even if it lost no write, until the span has another standby.

## What remains

If the directory stops between the two records, a snapshot that has the revision before the drop still opens. After `table alter`, that snapshot must be from the moment between the change and the drop.
Its disks then look just like those of a power cut.
