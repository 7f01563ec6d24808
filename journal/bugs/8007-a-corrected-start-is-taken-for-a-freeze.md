# A corrected start is taken for a freeze

- Bug: loss-1120
- Status: open and marked
- Found by: `TestHundredsOfFleetSeeds`, with seed 1120 at `1723ec37`. A review of [902](902-a-lag-counts-a-freeze.md) had foreseen it.
- Test: `TestStoryAWrongClockAtARestartIsNotTakenForAFreeze` in `internal/lab/sim`

## How it showed

A failover of a destroyed cell stated a possible loss of 720 hours, where the truth was half a minute. So a `--max-loss` of an hour refused it.

## The cause

A node of the directory restarted with its clock a year behind, and could reach only one other. It took the earlier time, as it should.
When a third clock corrected it, it counted the step as time that its monotonic clock had missed, up to the cap of 30 days. It then became the leader.
A lag is only ever overstated by this, so no promise is broken. It lasts until the standby hears from its home, which a destroyed home never allows.

## Why it is still open

None of these was built. Each was worked through on paper, and could understate a lag, which is worse.

| Option | What it would miss |
| --- | --- |
| Ignore a correction of a time that was never agreed | Any real freeze while two clocks disagree |
| Ignore one that lands on the later of the two clocks | A freeze as long as the error of a clock that is ahead. If the peer has restarted, as it had here, the node sees the same in both runs. |
| For marks from before the process, go by their dates alone | A receiver takes up its lag once, as it starts. With a time that is too early, the dates hide a freeze from before the restart, and only the correction makes up for that. |

The third could be made sound. A receiver would have to take up its lag again once its time is agreed, and date no mark before then.
