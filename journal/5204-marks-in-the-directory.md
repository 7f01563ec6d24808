# Marks in the directory: a design that is not built

> **Superseded** by [5300](5300-a-restored-home-with-no-follower-to-ask.md), which built it.

Three open bugs have one cause. A cold home compares itself only with its followers, so with none to ask, it serves whatever its disks hold.

| Bug | The home has no follower to ask because |
| --- | --- |
| records-1 | Its standby was failed over. |
| records-4 | Its table has no standby. |
| leads-13 | It was promoted, and the old home's copy, which held the cut-off, was forgotten. |

The directory heard from the cell every second in each case. Nothing below has been tried.

## The design

1. **A range stores the version of its last write or delete,** as a home and as a follower. Both halves of a split inherit it. Its clock
   will not do, because a start lifts that to the present. A backfilled copy takes it from each page, since it gets no deletes.
2. **The answer to an `Assign` carries that version, once it is committed.** The span manager asks every range each 5 s already, so the loss
   that goes unnoticed is at most that long. It reports intervals of positions, each with a version.
3. **The directory keeps these as marks, by span and epoch,** outside the map, so that they revise no record. It stores them every few
   seconds. To bound their size it merges neighbors and keeps the *lower* version: a mark must only ever prove a loss. A failover replaces a span's
   marks with those that the standby reported. An adoption, giving the span up, and a trust of a span with no standby clear them.
4. **The renewal that warms a cell carries its marks,** and the `Assign` that confirms a cold range passes them on. A range that is below its mark
   sets `Incomplete`. The rest exists: the range stays closed, status reports `went_back`, `besideLostPromotion` holds back the cell's
   other spans, and `cell adopt` opens them.
5. **`opensUnasked` waits until the home has checked its marks.** Otherwise the adoption's new epoch would clear them first.

## What to watch for

- A failover's cut-off is no mark for a range. An idle range's last write is far below it, and has lost nothing.
- A cell that is warmed by the other cells, with the directory down, gets no marks. It must open, or a power cut would need an operator.
- leads-13 needs no versions. It is enough to keep the promoted epoch in the span, in place of `Span.Predecessor`, and to give that to `Assign.Promoted`.
