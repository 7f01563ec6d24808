# A lost cell at the peak

## The question, written before any machine was borrowed
At 150,000 durable carts a second, the live cells placed about half of their carts after another cell was failed over ([6760](6760-the-festival-at-full-rate.md)).
[6830](6830-checkout-after-a-failover.md) blames the lag of the one stream that is left. One machine of 32 cores was full at 39,000 carts a second, and did not show the fault.

So: does the fault remain since [6860](6860-leaders-go-by-all-their-work.md) and [6831](6831-leaders-that-kept-moving.md), does a keeper beside the standby cure it, and what gives way next on the way to 300,000?
It showed on six machines of 8 cores for each cell, with nine for the callers. We take the same, and more only for the higher rates.
