# A large range is checked a piece at a time

- Date: 2027-01-08. Status: current. All figures are *derived*: no range of that size was run.

## The problem
A consistency check reads for a twentieth of the time, which is 5 to 10 MB/s. A range of 64 GiB would take two to four hours, with seven more waiting. Each holds a snapshot of the whole store,
so compactions could drop no overwritten row, and no retry file of that moment could go. Any restart would lose the work, and a range's next mark discarded the digests of its last.

## Options
| | |
| --- | --- |
| Read faster | It takes the disk from checkout, and only divides the hours. |
| Keep a running sum as entries are applied | It reads nothing, so it finds neither a bad disk nor a bug in the store. |
| **A mark names a piece** | Chosen. |

The leader divides its range by the size that it last reported, into pieces of about 1 GiB. Every replica notes where the last mark ended, so a new leader goes on from there. A replica that has seen no mark
begins at a random place. A node keeps the digests of a range's last nine marks, because its peers may be that far ahead.

A range has at most twelve marks in `--audit-every`. Sixteen full replicas then ask a node for 9 MB/s. More marks would only make replicas sit out different ones, and then none would be compared.
So a range of 64 GiB is covered in 32 hours, and not in six.

A piece is a share of the positions, so one tag of many GiB is still read at one mark.
