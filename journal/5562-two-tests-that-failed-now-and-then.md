# Two tests that failed now and then

## `TestStoryAReplacedCopyServesNoReadsThoughItsCellHasNotHeard`

It failed on seeds 44 and 128 of 132, in its last remote read. We traced seed 44, and the fault is in the scene.

Its backlog of 32 KiB holds under a second of the shoppers' writes. So its second partition breaks the stream again, and each new backfill races the shoppers. Two in a row overflowed, and the third ended just after the read had given up.
The product did as it should: a copy that the backlog has outrun is given up.

The shoppers now stop when that partition ends. The check that the old copy serves nothing runs under the same load as before, and the last read has the same 8 s.

## The drill `reshape`

Its scene `drain` failed once on a crowded machine, with seed 1011328543. That run's logs are gone, so we played the seed on two cores with the race detector, beside 16 busy loops for 40 s.

The cell moved every replica off the node within 4 s, before the starved drill had seen one moving. The drill then waited for a move that would never come. Ninety seconds later a split happened to cause one, and the run passed.
Meanwhile the checkout load worked off its queue, and one store fell behind, as in the run that failed. Recorded calls succeeded at their usual rate as soon as the loops had ended.

That is a fault of the scene, though we cannot prove that it was the first failure's. If the drain is over before the drill has seen a move, it now gives the node its replicas back and drains it again. The scene `join` could miss its moves in the same way, and is unchanged.
