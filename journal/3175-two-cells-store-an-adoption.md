# Two cells store an adoption

## The problem

An adopted home has no follower, so it needs no lease. It used to open as soon as it had the new epoch itself. If the other cells missed that, the directory was restored,
and an operator failed the live home over, the span had two homes ([3170](3170-a-review-of-the-rules-for-restores.md#an-adoption-is-stored-by-one-cell)).
Every other decision is stored by two cells before it takes effect ([3091](3091-two-cells-store-a-fence-and-a-new-cell.md)).

## The decision

In a fleet of three or more, an adoption marks its epoch as `unwitnessed`, and the home's ranges take that epoch frozen. The directory runs the two rounds that it uses for a fence, and then clears the mark.
A restored directory hears of the epoch from the second cell. If it learns a record that still has the mark, it runs the rounds again.

| Option | Result |
| --- | --- |
| Run the rounds before the adoption, and refuse it if they fail | The witnesses would hold the old map, which proves nothing about the new epoch. |
| Give the home its role only once the mark is cleared | By reading, the span's warm ranges would keep the old epoch and a follower that the map no longer has. |
| Use the phase `frozen` or `fenced` | The directory ends those as a move or a failover. |
| **A mark that names the epoch, and a frozen role** | Chosen. Any later epoch makes the mark void. |

## When no second cell answers

A failed cell that answers counts, so the loss of one cell in three needs no further command. A fleet of two has no mark.
`--others-stopped` on a failover covers the adoptions that wait, and those of spans whose standbys are written off. The next failover's terms replace it.
Otherwise status reports `cold`, and names `cell adopt HOME --others-stopped`. We added that flag because a home that went back may have no cell that needs a failover.

Clients of a span that waits get `not_home`, as during a move, and so do not see that sentence. Only status has it.

## Tests

`TestStoryTheWritesOfAForgottenAdoptionAreSetAside` required the second home to acknowledge two writes. `TestStoryAnAdoptionThatIsForgottenLeavesOneHome` has the same faults, and requires it to answer nothing while the promoted standby serves. It fails without the mark.
An independent reading found that stricter, except that nothing then checked the salvage. So the old story is kept too, with a false `--others-stopped`.
Two more stories cover the ways in which the wait ends.

The first version of `cell adopt` waited 5 s for a home that could not open, which outlasted the simulated operator's call. It now answers at once if no other cell does.

The model ([3093](3093-a-model-of-restarts-and-restores.md)) still adopts in one step, so it does not check this rule. The hole remains in a fleet of two, and after a false `--others-stopped`; [recovery.md](../docs/operations/recovery.md#the-directory-has-forgotten-a-decision) says so.

By reading, a span also stays closed if the directory dies between an adoption and the second cell's answer, until the directory is back. That is like a move (suspects-10), and has no test.
