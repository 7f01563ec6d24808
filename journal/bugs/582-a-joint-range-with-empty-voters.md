# A joint range whose new voters were empty

2027-01-01. Status: current. To repeat the evidence: `go test ./internal/lab/sim -run 'TestStory.*Joint' -v`.

## The problem

The soak test found a range that never served again. At commit c39071e, `go test ./internal/lab/sim -run 'TestSeeds$' -seed 329271992616`
fails with "converging took more than 40s". The range was moving from {A, B, C} to {A, B, D}, and A led it.

| Time | Event |
| --- | --- |
| 8.96 s | The learner D loses power, and its disk is wiped. |
| 9.09 s | A has not noticed yet. D's last acknowledgment is recent, so A proposes the joint configuration. |
| 9.96 s | B loses its store. It is the only voter with a bad disk, so this is within what we promise to survive. |
| 10.41 s | A and C commit the joint configuration. That needs only a majority of the old voters. |
| 10.89 s | B and D are down, so A steps down for lack of a majority of the new voters. |
| 12.65 s | B and D are up and empty. A and C ask for pre-votes for ever. |

An election needs the vote of B or D, and they cannot vote until they have a snapshot. Only a leader sends one. A candidate may send one only
to a node that can show that it never held the range (008), because two wiped disks and a survivor that lags must not serve old data.
No write was lost, and A and C had everything.

The leader already checked that the new voters were caught up before it proposed the joint configuration. No such check can be enough, since
a disk can be lost after the check and before the commit. The real cause is that the range had no way out of that state without a leader.

## How other systems solve it

Raft adds a server as a non-voter until it has caught up (Ongaro, *Consensus: Bridging Theory and Practice*, section 4.2.1). That makes the
state rare, and Raft otherwise assumes that a disk never forgets. A joint configuration whose new majority is gone is a known way to get
stuck, and [tikv/raft-rs issue 192](https://github.com/tikv/raft-rs/issues/192) discusses rolling it back. We need no rollback, because our
new voters are up and lack only the data.

## Options

| Option | | |
| --- | --- | --- |
| Count a learner's disk in the assumption | not built | It would excuse the seed, and leave a range down whose old majority is intact. |
| Check the learner again before proposing | derived | It shortens the window. In this seed, B was lost 0.9 s after the proposal. |
| The leader stays, and keeps sending snapshots | derived | It fails when the leader restarts, which the first story does. |
| Any candidate in a joint configuration sends snapshots | measured | Unsafe beyond the assumption: the third story then serves a range that lacks an acknowledged write. |
| Roll the joint configuration back | not built | It needs a commit without the new majority, which changes Raft's own rules. |
| A candidate that the old voters would elect sends snapshots | measured | It passes the first story and fails the second. |
| **The same, and a barrier before leaving the joint configuration** | measured | Chosen. All three stories pass. |

## The two rules

**A candidate sends snapshots** (`replica.refill`). A node that is asked for a pre-vote and has no replica now says so. The candidate sends it a
snapshot if it has applied a joint configuration, has pre-votes from a majority of the old voters, and has no later change of members in its log.

Call the entry that leaves the joint configuration L. Every commit up to and including L needs a majority of the old voters. That majority overlaps
the one that granted the pre-vote, so by Raft's election rule the candidate has every such entry. It does not have L, so L is not committed, and the new
voters have never committed anything by themselves. The empty disks therefore held nothing that the candidate lacks.

The rule grants no vote and commits nothing. A replica that starts from the snapshot is treated like any old disk, and stays mute until its peers have
answered. Package rejoin is unchanged. The evidence can be out of date by the time that the snapshot is sent, as a deposed leader's can. That matters only
if a majority of the new voters lose their disks after the move, which is beyond the assumption.

**The leader commits a barrier first** (`tenure.proposeBarrier`). The leader used to propose L as soon as the new voters' nodes seemed to be up. With L
in a log, the state looks exactly like one in which B and D finished the move, took writes and were then both wiped. There the range must wait. So after
applying the joint configuration the leader commits one empty entry, and only then proposes L. That commit shows that a majority of the new voters had the
range after they became voters. The entry is proposed at once, and L waits for a later tick anyway, so a move should seldom take longer. We did not time it.

## Results

| | No leader (first story) | Leader steps down (second) | Laggard must wait (third) |
| --- | --- | --- | --- |
| Before | fails, 8 of 8 seeds | fails, 8 of 8 seeds | passes |
| Barrier only | fails, 8 of 8 seeds | fails, 8 of 8 seeds | passes |
| Snapshots only | passes | fails | passes |
| Both, without counting pre-votes | passes | passes | fails |
| Both, without looking for L | passes | passes | fails |
| Both | passes | passes | passes |

4,000 new cell seeds passed with both rules (`-run 'TestSeeds$' -seed 582000000 -seeds 4000`, on the commit as it was before its last rebase).
The simulation's limit on bad disks is unchanged.

## Wrong guesses

- The seed did not show the need for the barrier, because its leader never proposed L. We found that case while writing down why the first rule is safe.
- The first story passed without the fix at first. It restarted the nodes at once, so a message that the old leader had already sent reached an empty
  node, which then asked for a snapshot. The story now waits a second.

## What is left

If D is empty and B is dead, the range waits for B to return, with or without its data. That is the stated cost of any restart (008).
