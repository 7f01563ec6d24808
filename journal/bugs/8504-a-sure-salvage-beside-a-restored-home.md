# A salvage was sure of its list while the new home was on old disks

- Bug: shown-5
- Status: fixed
- Found by: an independent test of the faults that the project's records admit
- Test: `TestASalvageIsSureOnlyIfTheNewHomeShowsThatItHasNotGoneBack` in `internal/server/adminserver`

## How it showed

The new home was restored to before ten writes that it had copied. The old cell's salvage listed only the one write that the failover had dropped, and was not `uncertain`, even once status said `went_back`.

## The cause

The old cell lists what lies beyond the recorded cut-off, which describes the disks that the new home had then. Only `--forget` asked the new home whether it still had those.

## The fix

Every salvage now begins with that same question, to the home of each span that it will list. Without an answer it is refused, or is `uncertain` with `--allow-uncertain`.

## The cost

One more round trip. A salvage beside a dead or closed home needs `--allow-uncertain`, until that home serves, or is failed over or adopted.
