# Limits of full disks that stay

These were studied on paper. No fix was built, and nothing was measured.

**Failed conditions on many large values (the rest of records-10).** Each value is stored once in a slot of retry records. P4 gives a repeat its first answer, so a value that has been
replaced must be kept somewhere, and [storing none](bugs/5011-records-that-filled-the-disk.md) broke that. The copy could wait until the key is replaced. But every write of a large value would then
look for records that refer to it, a delete would need room for what it deletes, and a transaction that deletes several such values would not fit in an entry. A contended
compare-and-set would store as much as now. Only a load that finds values which never change would gain.

**A standby that is full of live rows gets no delete.** A stream is applied in order, and the deletes lie behind the puts that did not fit, so an exemption for deletes would pass nothing.
Letting the puts through would take the standby's cell to where it refuses its own deletes too. It needs more space or more nodes.

**Disks with no space left.** The refusals that `docs/operations/nodes.md` lists keep the reserve with which a node votes and starts. A review proposed to answer the read of an expired key from the cell time, with no entry.
A later leader with a slower clock could then show the key again, as [5123](bugs/5123-deleted-data-kept-its-space.md) says.

**load-5** was not run again. Its remaining errors are [untraced](bugs/1087-some-replicas-got-no-filter.md), and the likeliest cause is the processor time that a restarted node spends on its filters. That takes work on speed, so it stays marked.
