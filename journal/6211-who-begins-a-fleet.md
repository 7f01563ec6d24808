# Only an operator begins a fleet

- Test: `TestANewDirectoryThatHearsOnlyANewCellBeginsNoOtherFleet`

## The problem

The first table gives a fleet its ID, and the directory made `default` by itself 5 s after the last cell had registered. After a disaster an operator replaces the directory and adds a cell.
If the old cells were still down or cut off, the directory began a second fleet, served an empty `default`, and refused the old cells for good. The model showed two homes of one key.

That directory sees just what the first directory of a new fleet sees. Only a person knows which it is, so one of the two procedures needs a step that the other lacks.

| Option | Why it won or lost |
| --- | --- |
| Wait longer than 5 s | Old cells can be down for any time, and every new fleet would wait. |
| `cell init --replaces` for the directory | It breaks nobody, but the default stays unsafe, and the flag is needed just when people are in a hurry. |
| Begin by itself only with cells that are older than the directory | A new cell can be founded while the directory is down. |
| Let a fleet that has no keys yet give way to an older one | Folders are bound to a fleet for life, which is what keeps a wrong `--directory` harmless ([706](bugs/706-fleet-id.md)). |
| **The first table is made only on request** | Chosen. |

It costs less than it seemed to. The deployment guide of `8defe093` already ends with `table create default`, and `fleet up` and `dev up` already sent it. Two of our tests had relied on the wait.
`fleet up` now sends it whenever the fleet has no table, since an interrupted run used to be finished by the directory. It first waits for every cell of its description, so it cannot mislead a replacement.

The model's operator creates the table at the moment when the directory used to, so no transcript changed.

## What remains

An operator who creates a table, or restores a backup, before any old cell has reached the new directory still begins a second fleet. Status says `no_table` until then, and warns of that.
