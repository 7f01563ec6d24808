# How long an overload holds a standing order back

> **Superseded** by [6770](6770-the-standing-order-at-the-peak.md): the neighbors' load no longer holds the order back.

## The problem

A cell that refused load for a few seconds on a starved machine kept that rate as its limit for a day or two. A standing order then left a dead cell alone, with `no_room` ([3700](3700-carts-and-tables-checked-from-outside.md)).

## The options

They were argued, and not measured.

| | Against |
| --- | --- |
| Heed only a cell that is refusing now | A cell that is at its limit refuses on and off, and the order would act in the first gap. |
| Forget a limit after a fixed time | Ten minutes is too long for a stall of 4 s, and too short for a peak of three hours. |
| **A limit counts for ten times as long as the refusals lasted** | The factor is a guess. |

The forecast in `status` keeps the limit as before, since `bench checkout --find-max` measures it with a short overload.

## Random seeds

`TestStandingOrderSeeds` gives, replaces and withdraws orders under all the faults of a fleet. In its first form no order acted in eight seeds, because some other fault always held it back. The other faults are now thinned out.

In 120 seeds, orders made 45 failovers, and none broke its terms. With a planted bug, in which `--off` does nothing, the first seed failed. Only five repairs finished during the faults, so the inventory's own seeds are the better test of those.

Seed 134 found a fault in a failover's reply. It left out a new home that got only items' homes, because the streams of stock were never listed. It now lists such a stream, with no loss (`TestAFailoverNamesANewHomeThatGetsOnlyStock`).
`TestCartSeeds` passed at the 150 seeds from 1001.
