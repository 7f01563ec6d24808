# The festival at full rate, once more

## The question, written before any machine was borrowed
[6760](6760-the-festival-at-full-rate.md) held 300,000 writes/s, and showed that one machine of 32 cores is full at 200,000. Since then leaders go by all their work ([6860](6860-leaders-go-by-all-their-work.md)) and move less ([6831](6831-leaders-that-kept-moving.md)), and neither change has been measured.

1. What rate is now served whole for three minutes, through a power loss and a limping machine, and what gives way above it and at 1,200,000?
2. At that rate, does anything move when 3% of a cell pauses for 4 s? Does a failover behind saturated links drop more than it stated? Do the lost cell's neighbors cascade?

The smallest cluster that compares with 6760's best is ten machines of 8 cores for each cell. The load has twelve, and more for the full rate.
