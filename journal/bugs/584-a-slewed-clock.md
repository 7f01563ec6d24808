# A slewed clock

2027-01-01. Current. Repeat with `go test ./internal/lab/sim -run TestStoryASlewedClockLeavesNoHarm` and
`go test ./internal/storage/eval -run TestARangeLosesASmallLead`.

## The problem

[The cell time](../540-a-time-that-a-majority-agrees-on.md) made a clock that *steps* harmless. An independent review (entry 592) showed that a clock
that is *slewed* still did lasting harm. A time service that slews the wall clock, as chrony does by up to 8.3%, slews the monotonic clock
too. A range's time was the later of the cell time and its own last value plus the leader's monotonic time. So it kept every gain, and
ignored every correction:

```
true time       0 s     8 s     20 s    a year
cell time       0       8.0     20.0    right         (a majority keeps correcting it)
range's time    0       8.6     20.6    0.6 s ahead   (for as long as the range stays busy)
```

The story measured a lead of 633 ms. A key with an expiry date would have expired that much early, for ever.

## How others solve it

NTP and chrony remove an offset without going back, by running the clock slow for a while. Google and AWS smear a leap second in the same way.
A plain hybrid logical clock, such as CockroachDB's, stands still until the wall clock has caught up.

## The options

| Option | | Result |
| --- | --- | --- |
| Stand still while ahead of the cell time | Not built | The simplest. But after most clocks are put back by a day, nothing would expire for a day, and the lag in acknowledgments would stop growing. |
| Always run 10% slow while ahead | Not built | After the same event, every ttl would last 11% too long for ten days (derived). |
| Run 0.1% slow | Not built | It cannot keep up with a slew of 8%, so the lead still builds up, and takes ten minutes to go (derived). |
| **Run up to 10% slow, if the lead is at most 2 s** | Measured | The story passes: the write is dated within 200 ms of the true time. A ttl is lengthened by at most the lead. |

The lag in an acknowledgment is a difference of the range's time, so slowing could understate it. The leader remembers when it last slowed the
range, and adds a ninth to any lag that reaches back beyond that. A table's lag limit was at first judged without that allowance, and could be
passed by 11%. Since [596](../596-a-review-of-the-late-fixes.md) it has the same allowance, and so may refuse a write up to 10% early.

## What is left

If other nodes are dead as well, no majority corrects the slewed leader. A lead of over 2 s that builds up in that time is kept.
