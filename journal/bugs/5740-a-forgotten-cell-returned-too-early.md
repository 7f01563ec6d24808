# A forgotten cell that returned too early erased the last copy

- Found by: reading, in [5201](5201-a-forgotten-standby-erased-the-last-copy.md). [5507](../5507-suspected-losses-in-recovery.md) left it as intended.
- Tests: `TestStoryAForgottenCellThatReturnsBeforeItsSpanIsGivenUpKeepsItsKeysForASalvage` and `TestStoryAForgottenCellThatReturnsFreesItsCopyOnceTheHomeServes`

**How it showed.** In a story, a standby's cell was forgotten, and the home was lost before it had another. The forgotten cell returned, and freed its copy. The home was then
given up, and a write that had waited for the standby was in no salvage. Had the cell returned a minute later, it would have kept the copy. The same happened to a forgotten old home, which nobody had suspected.

**Cause.** A cell freed whatever the map did not name, unless the span had already been given up. The operator had given that copy up while the home was thought to have its writes, and nothing checked that it still did.

**Fix.** The map says in which revision a cell was last forgotten. A span manager that learns of a new one stores a record of each copy that has lost its place, retires the copy, and goes on holding it.
It frees the copy once every range of the span's home has told it that it is open. If the span is given up first, the copy becomes a stray, as in 5201.

| Option | Why not |
| --- | --- |
| Keep the copy in the map at the forget | No new cell could then take the name, and a span with such an heir cannot be given up. |
| Set it aside for a salvage at every return | Every return would leave a problem in status, and a list of writes that were never lost. |
| Hold it until the span has a new standby | That standby may be dead too, and some spans never get one. |
| Tell the return by the cell's `joining` | A cell whose first reply is lost may never see that. |

**Cost.** A field in the map, and one in the span manager's record. A returning cell keeps its old copies for a second or two longer, and for as long as it cannot reach their homes. Status does not list them meanwhile.

**Left.** If the home has gone back and is adopted, it serves, and the copy is freed. Both losses were then accepted by a command. Copies of jobs are not held, since no salvage lists jobs. It was shown and tested only in the simulation.
