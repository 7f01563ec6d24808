# Two copies in one cell

## The problem
One run of `reseed/bounded`, seed 2241205939, failed with `not_a_prefix` and `lag_understated`. Status said that north-1 was 273 ms behind. Seven
milliseconds later a remote read in north-1 lacked a write that was 16 s old. The read itself stated its true lag, 19 s.

A broken stream is replaced by a new copy in the same cell. The directory swapped the two in one step, and spoke for the new one at once. The cell heard
0.2 s later, and served the old one until then. Had it been cut off, that could have lasted. A failover would have promoted the new copy, so no write was at
risk. But a reader who goes by status, by an acknowledgment's lag, or by a write that waited, was misled.

## Options
| | |
| --- | --- |
| Say that status speaks of what a failover keeps, not of reads | The promise is about a cell. Users cannot see copies. |
| Hold status back until the cell has the swap | The home's acknowledgments go by the new copy too, and it may hear first. |
| Read from the new copy as soon as it is ready | It may yet be given up, and reads would go backward. |
| Refuse the old copy as soon as the new one is ready | A stream's copies wait for each other, so that can last minutes. A node with an old map would not know. |
| **Two steps: relieve the old copy, and swap once its receiver has stored that** | Chosen. |

Every remote read is vouched for by the receiver, so no node's map matters. The price is that the span serves no remote reads for one more exchange with the
directory, or for as long as the directory is down if it goes just then.

## A wrong guess
That the obvious story would show it. `TestStoryAReplacedCopyServesNoReadsThoughItsCellHasNotHeard` first passed without the fix, because the standby is usually
the first cell to hear. It fails once the directory's messages to it are slow. The simulation never held status against a read, which is why no seed found this.

## What a review added
The pause can be longer than we said. If one span's seed is given up after its stream has been relieved, the others refuse remote reads until it has been seeded
again. And an old receiver that cannot store the news holds up the swap. Both cost time only, and are left.
