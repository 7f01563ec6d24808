# A cell that was cut off denied a table

- Bug: clients-10
- Status: fixed
- What happened: a cell answered `unknown_table` for a table that had been created while it was cut off, so the caller did not try again.
- Test: `TestKeysAmongCells` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review cut one of three cells off, created a table, and read from it through that cell.

## The cause

A node asks the directory about a table that it does not know, but fell back on its own map if no answer came. By reading, there were two relatives. A leader of the
directory that had been deposed could deny a table too, and `spans --table` and `ranges --table` went by the node's map.

## The fix

A table is called unknown only by a leader of the directory that has confirmed that it still leads. Otherwise the node says that it cannot tell, and the client
keeps asking until its deadline. The two commands are refused with `no_directory`.

## The tests

The test asks about an unknown table while the directory is down, which a cell cannot tell from a cut. It replaces the script that showed the bug. No test deposes the directory's leader for this.

## The cost

While the directory cannot be reached, a call with a misspelt table's name waits for its timeout, and is then refused.

## Review

An independent review added `TestALeaderThatWasDeposedDeniesNoTable`, which fails without the confirmation. In a real fleet, a read of an unknown table was refused while
the directory was down, and got `unknown_table` once the directory had been replaced.
