# On a saturated link, a stream with many ranges or with splits advances slowly

- Bug: review-1045
- Status: partly fixed
- What happened: In the simulation, through 2 Mbit/s, the stated lag of a stream with many ranges grew almost as fast as time passed.
- Test: `TestStoryAStreamOfManyRangesAdvancesOnASaturatedLink` in `internal/lab/sim`
- Found by a random generator: no

This is what remains of [cells-2](1040-a-saturated-link.md). With writes at twice the link's rate for 20 s, the two streams advanced at
these shares of what the link allows, by their stated lag, in one seed each.

| Ranges of a stream | |
| --- | --- |
| About 30 | 58% and 41% |
| About four times as many | 40% and 9% |
| A few, which split at 512 KiB | 5% for the first |

In cells of 60 nodes with that split size, the streams advanced by under 1 s in 30 s, and the home refused nothing for lack of a lease.

**Causes.** Both halves of a split keep a copy of the backlog, and each sends its entries whole, so every split puts the backlog on the link
once more. A trace showed that. The other cause is derived: every range needs pulls of its own, of about 800 bytes each, and its rare probes
also make the stated lag several seconds higher than the true one.

**Tried.** Giving only probes to the ranges that are not known to have an entry changed nothing, and was dropped.

**Fixed: splits.** A range now leaves out of an entry the rows and dedup records beyond its bounds (`TestAfterASplitARangeSendsOnlyItsOwnRows`
in `internal/storage/eval`). In two seeds, the streams whose ranges split then advanced at 62%, 36%, 29% and 50%. They had over 30 ranges by the
end. The cost is that a home parses every entry that it sends, which was not measured. With 120 ranges, the figures are still 39% and 9%.

**What a trace of those 120 ranges showed.** The link delivered about 170 KB/s of entries in each direction, and the watermarks advanced at
about half of what the link allows, or more. The stated lag stood 1 to 5 s above the watermark's age, because probes are rare. So much of the
shortfall is a lag that is overstated, which is the safe direction.

**Tried next.** Smaller pulls for every range but the one that is furthest behind, in two variants, changed the figures by no more than a seed does.

**Left to try.** One pull could cover all the ranges that a node leads.

**Review.** An independent review read how a half of a split range leaves the other half's rows out of an entry, and found no way for a
standby to miss a row. A receiver divides its feed before it takes any entry from an answer, and the new feed starts where the old one stood.
