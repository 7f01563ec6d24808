# Splits misjudged large tags (store-6, store-7)

An independent test of one cell found that one tag of 1.1 GiB on disks of 6 GiB split 30 empty ranges off its own, and that two large tags in one half of a range were never parted.

**Cause.** A node looked at how a replica's bytes lie only above `--split-size`, but a range is also split at an eighth of its disk. And it took bytes in one half for a single tag, as two tags are half of the time.

**Fix.** It looks from the least size that can be split. If the middle does not share the bytes out, it goes on into the heavier half, up to 20 times, and reports the first position that does. The controller splits there.
Until protocol 15 is active, such a range is reported as lopsided, as before.

**Tests.** `TestTheMiddleOfARangesBytesPartsItsLargeTags`, `TestOneTagIsLopsidedAtAnySizeThatCouldBeSplit`, `TestALargeRangeIsSplitWhereItsBytesAre`.

**Cost.** Weighing a replica of over 1 GiB takes two more estimates, or 40 if it is one tag. Weighing is held to a twentieth of the time. Reports have a new field, `size_middle`.
