# A replaced machine came back and voted

- Bug: replication-1
- Status: fixed
- What happened: A machine that had been cut off and replaced returned as a full voter, so a range had two leaders, stale reads and lost writes.
- Test: `TestAReplacedProcessIsNotHeardWhenItDialsAgain` in `internal/replication/transport`
- Found by a random generator: no

## How it showed

An independent review cut node b off, replaced it as the runbook says, and then parted {a, the new b} from {the old b, c}. Both sides served. Eight reads were
stale, and eight acknowledged writes were lost.

## The cause

Package rejoin relies on a rule: a node that has read from a process reads nothing from that process's predecessor. The simulated network enforced that rule, and
the real transport did not. It recorded each hello's Boot and never compared it. Besides, a process that saw a later one in the map went on if that one was silent, and
raised its own Boot if that one was gone, without rejoining.

## The fix

`cell.Processes` holds the latest known process of each node. The transport rejects an earlier one, names the later one in the rejection, and drops what the earlier
one has sent already. A process never raises its Boot. If it learns of a later one, it exits.

Comparing Boots is not enough by itself, because a peer that restarts would forget. So each node saves the table in `processes.json`, and opens each connection to a peer
with it. A restarted peer cannot vote before others have answered it, and their connections have by then told it what they know. That holds for an empty disk too.

The simulation now replaces running machines, and refuses the old process only where a real node would have learned of the new one.

One window is left, by reasoning. The table is saved in the background, so that a full or hung disk does not silence a node. If every peer that has heard the replacement
loses power before it has saved either the table or a map that has the replacement, and they then reach only the old process, they accept that one again. It then counts
as a second old disk.

## The tests

- In `internal/replication/transport`: the test above, `TestAPeerPassesOnWhichProcessesAreReplaced` and `TestAReplacedProcessIsToldOfItsSuccessor`.
- In `internal/control/membership`: `TestAReplacedProcessStopsWhenItWakes` and `TestAPeerRemembersAReplacementAfterAPowerCut`.
- `TestAReplacedMachineIsShutOutOverTLS` in `internal/server/node`.
- `TestStoryAReplacedProcessThatReturnsMakesNoMajority` and `TestReplacementSeeds` in `internal/lab/sim`. With the refusal taken out, the story fails, and so do four
  of the first eight seeds.

The review's script now finds no stale read and no lost write.

## The cost

The protocol is version 8, and the folder's format is 3. Each connection between peers begins with about 60 bytes for each node of the cell. A node writes one small
file when a peer restarts. Speed was not measured.

## Review

An independent review reproduced the window that is described above, on full disks, and closed it: see [875](875-a-peer-forgot-a-replacement.md).

The simulation had exempted a replaced machine from the check for double votes. That was looser than it needed to be. The machine is now checked against its own votes, from
before and after its replacement. A folder of the previous format is refused with exit code 2, is left unchanged byte for byte, and still works with the build that wrote it.

The review also compared the simulated network with the transport, by reading. One rule is still the simulation's alone: a frame reaches only the process that it was sent to,
or the next. A real sender that is paused can keep a frame queued through any number of restarts. With that rule taken out, `TestSeeds` passed for the seeds 1001 to 1080.
The rule was left in.
