# The bystanders of a flood

## The problem

Beside a greedy table, other tables kept as little as 83% of their traffic ([1893](bugs/1893-an-overloaded-cell-completes-too-little.md)). [Paced rounds](3300-paced-rounds.md) also leave requests in sockets, where admission cannot count them.

## The decisions

**The sockets hold at most one tick.** Every tick reads them to the end, and a crowded node reads them on arrival. So a queue that stands is still in admission's own queues, and needs no new count.

**A range is protected by what it asks for now.** Only its habit protected it before. A new leader has none, and a queue loses it once a stall has made it stand.
Now a range that asks for far less than a flooded one on its node gets full batches, and is shed only after 500 ms. That ends when the flooded range has too little left to give up, so many bystanders together cannot build a long queue.

In the model, with shared cores and a stall of 150 ms in every second, a bystander with no habit kept 62% of its traffic before, and keeps 100%. The node completed 59% of its capacity before, and completes 62%.
We had guessed that it would complete 75%, and the new test asked for that at first. The stalls alone take 15%.

## What was not done

Admission still has its forty constants, and now three more. We considered replacing the window, its patience and the habits with one limit on work in flight, at the best recent rate times a fixed delay.
On paper, the model's p99 of 60 ms needs that delay under 40 ms, and shared cores need it over 50. So we did not build it.

## The drill

One run of `drill overload --only five-times,greedy-table --cores 2`, on a busy machine, had paced rounds but not this rule. The cell completed 100% and 111% of its capacity, and the others kept 95.9%.
That is not five runs, so review-1893 stays open.
