# What a release stored opens in every later version

Until `4cc6361b`, each change of format raised a number and refused the old folders. That commit is now released, so its folders, its backups and
programs built with its Go client must go on working. The new rules for restarts also stop writing three things that those folders can hold:
provisional job requests, tombstones, and copies that a cell has set aside. Nothing would have noticed if they had been orphaned.

## The test

| Option | |
| --- | --- |
| Build the old program in CI | CI's clone may have no history. Setting the scenes also takes 2 to 3 minutes for each fleet. |
| Golden bytes for each decoder | They show that a record can be read, but not that anything acts on it. |
| **Commit the folders of real fleets** | Chosen. They take about 2 MB with zstd, and the test takes about 45 s on four cores. |

An empty fleet of 21 nodes was 5.1 MB, 441 kB with gzip, and 112 kB with zstd, whose window reaches from one replica to the next.

A fixture comes with commands and their answers. The generator has the old program pass them, so an expectation cannot be wrong. It also reads the
stores and the logs, and stops unless each state is there. That found two wrong guesses:

- We thought that a planned stop flushes the store. It does not, so the first fixture had its keys only in the logs. The nodes now have logs of 1 MiB,
  which the generator overfills.
- A provisional request in a cell that merely restarted proves nothing, because the job is at its home anyway. The request must be the only copy.
  So the generator drains a cell, restores all cells to before that, submits the requests, and then gives the other cells their later disks back.

With the prefix of provisional rows changed, the fixture `restored` fails. With the span manager's `strays` renamed, `set-aside` fails.

**Time.** A loan lasts at most 366 days, and a dated request id some minutes, so long lifetimes cannot keep a fixture valid. The nodes' wall clocks are
set back to when it was made. Only certificates are checked by the true time, by the commands, and those last 25 years.

**Ports.** The folders hold addresses, which on a test machine may be another fleet's. A network namespace needs privileges, and a dialer that maps
addresses would be product code for one test. The fixtures were made in 127.46.0.0/16, and start on free ports of 127.0.0.1. A fleet finds itself again
although every address has changed.

**The client.** The old Go client's frames were recorded on the fixture `fleet`, and are replayed on it. Each answer must equal the old one, but for its times. One
differs on purpose: a failed condition now comes with the key's value, and the test demands that value.

## Old and new nodes

The hello was easy: its version now depends on its purpose. HTTP between nodes had no version at all, and an old node must refuse a *new* caller
with the code that it already has.

| Option | |
| --- | --- |
| A header | The old node ignores it, and acts. |
| Another path | It works, but every handler and mock must then know two prefixes, since users' programs keep `/admin/v1`. |
| A hello before HTTP | It adds a round trip to greetings, which have 500 ms. |
| **A query** | Chosen. Both old versions refuse any query before they run a method. |

The one handler that did not look at the query is that of a node's reports, so its `Upgrade` header names the version too. An old node still writes a refused
`cell init` or `node join` in its event log.

The `cellstone` command speaks the nodes' version, because a backup carries internal commands. Against `9fe74d7`, `backup create` used to end with "a malformed control",
after that fleet had logged a backup. It is now refused at its first call.

## The folder

New code reads format 6 as it is, so the migration only has to keep the old program out: one rename of `identity.json`. To overwrite that one digit in place would work on a full disk too, but
a torn sector would then cost the node its identity.

## A cell that was forgotten

A cold directory now waits for failed cells too, unless they are retired, and `4cc6361b` did not record that `cell forget` had been run. We could take every failed
cell with no copies for retired. But a directory that is restored from such a folder would then not wait for a cell that has since come back, which is how review-2600 lost jobs.
So nothing is guessed, and the operator repeats `cell forget` after the upgrade. The fixture `lost-cell` tests that step.

## Not covered

No fixture has `lone_homes`, which needs one range of a standby to go back alone, or a failover, a move or a remote lease that is under way.
