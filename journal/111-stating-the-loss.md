# Stating the loss

> **Superseded in part.** [3633](3633-a-failover-does-not-wait-twice.md) shortened the wait for leases.

## The problem
`--max-loss` must be checked against a bound, before anything is changed. But a bound that is too loose refuses the failover that
is needed, at the worst moment.

| Possible loss is | Cell dead for 60 s | Cell cut off from its standby for 30 s | |
| --- | --- | --- | --- |
| The lag | 61 s, and growing | 30 s | Too much for the first, and too little for the second, which can write for 8 s more. |
| The lag, and a lease | 70 s, and growing | 39 s | True, but an operator who waited an hour must "accept" an hour. |
| **From the cut-off to the end of the last lease** | 8.9 s | 38 s | Chosen. |

The last row is from the stories, and the others are *derived* from it. Each grantor knows on its own clock how long ago it last
renewed, so no two clocks are compared. On real processes, a cell that had been cut off under load was stated at 8.3 s.

It is checked twice: before the fence, so that a refusal changes nothing, and after the standbys have stored the fence, since they may
have renewed in between. If the second check fails, the home is given back.

## A new leader knows less
It must assume that its predecessor renewed everyone to the last. At first it applied that to a failover in progress: for a cell dead
for a minute, it would have found over a minute of loss and called off a failover that had been accepted at 9 s. The fence now stores how long the
home had gone unrenewed, and the second check stores its result.

That fix had a bug, which the test of stated against true loss caught at once: 20.56 s stated, 20.64 s lost. The directory went on
renewing while the fence was on its way to the disk. It no longer does.

Before a failover begins, an election still inflates the figure. Storing every renewal would cure that, at a write across regions
for each cell each second. We would sooner overstate.

## Lag in a status
We first showed the lag from each cell's routine report, and it was mostly the report's own age: 0.1 to 1.5 s, while acknowledgments
said 0.13 s. It could also understate, by the time that the report was on its way. A status now asks every standby afresh,
and so does a move that is waiting to freeze. A cell that does not answer in 0.7 s gets a figure marked as estimated.

## How long it takes
8.9 and 9.2 s from the command on one machine. With 80 ms round trips, and a whole region killed under load together with its node of
the directory, 11.1 s. One run each.
