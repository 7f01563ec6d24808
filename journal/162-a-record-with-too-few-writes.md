# A record with too few writes

Under real power cuts, checkout's books caught a planted early acknowledgment and `drill record` did not (080). We suspected a
blind spot: that a lost write to a hot key is overwritten before anyone reads it.

## What the record of that run shows
- Of its 8,363 acknowledged writes, a later answer depended on 7,722, or 92%. So overwrites hide little.
- That is 88 writes a second, of 400 requests. The rest were reads, failed conditions, and calls aimed at nodes that did not lead.
- The books were short by 11 units on six items, at 500 writes a second. In the last 20 ms before three of the cuts, the record had 2, 4 and 1
  writes acknowledged, over twelve ranges.

The checks were sound. Most likely the record had nothing there to lose.

## Options
| | |
| --- | --- |
| Have every put read what it replaces | It gains 8% at most, and plain puts would go untested. |
| Writers in a closed loop | The most writes, but `--rate` would no longer bound the load. |
| **A plain add along with each request** | Chosen. Its answer is the sum so far, so any loss shows, and it makes few keys to read back. |

Against a fake store that drops the writes of one 10 ms, at 400 requests a second, 3,000 recordings each:

| | Missed the loss |
| --- | --- |
| As it was | 701 |
| With the adds | 1 |

Only `drill record` of a single cell sends them. The other drills run checkout beside the record, and in a fleet half of the requests
already go to lists.
