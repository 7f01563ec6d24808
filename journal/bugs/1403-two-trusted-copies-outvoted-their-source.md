# Two trusted copies outvoted the survivor that they came from

- Bug: review-1403
- Status: fixed
- What happened: A `node trust` on two nodes that had just copied a surviving replica let them elect a leader without the end of the survivor's log, and an acknowledged write was lost.
- Test: `TestStories/trust` in `internal/replication/rejoin`
- Found by a random generator: yes

## How it showed

One seed of the story of [1402](1402-a-trusted-replica-missed-moves.md) repeated the trust in the second between the copying and the election.

## The cause

A snapshot has only what its sender has applied. The copies knew that they were behind, but a trust made each one sound at the end of its own log.

## The fix

A trust keeps the floor that a sound voter of the same generation has shown, while that node is up. The replica may then vote for that voter, and cannot lead in its place.

## The tests

The script fails without the fix, and so does seed 3 of that story.

## The cost

To go back to an old disk on purpose, an operator has to stop the sound voters that have later logs.
