# Two tests that failed now and then

## `TestStoryAReplacedCopyServesNoReadsThoughItsCellHasNotHeard`

It failed on seeds 44 and 128 of 132, in its last remote read. We traced seed 44, and the fault is in the scene.

Its backlog of 32 KiB holds under a second of the shoppers' writes. So its second partition breaks the stream again, and each new backfill races the shoppers. Two in a row overflowed, and the third ended just after the read had given up.
The product did as it should: a copy that the backlog has outrun is given up.

The shoppers now stop when that partition ends. The check that the old copy serves nothing runs under the same load as before, and the last read has the same 8 s.
