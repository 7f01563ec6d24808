# The key model

## The problem
Checkout needs two or three keys to change together: a stock count and the reservation that explains it. It also writes
order ids that often count upward, and 1.2 million writes a second must not land on one range.

## Options
| | Atomic across keys | Rising keys | Scans | Cost of a write |
| --- | --- | --- | --- | --- |
| Ordered keys, split anywhere | Needs two-phase commit, since a split can part any two keys | All hit the last range | Any | 2 rounds of consensus across ranges, and locks to recover after a failure |
| Hash of the whole key | Never | Spread | None | 1 round |
| **Hash of a `{tag}`, ordered within it** | Within a tag, always | Spread | Within a tag | 1 round |

## The choice
The third. A range owns a run of tag hashes, so no split can part a tag. A cart is not atomic across items; each line is
a transaction on its item's tag, and can be released again (`examples/checkout`). With two-phase commit, one stalled range
would hold locks in others, and the stall of a range is the thing that we are judged by.

The tag rule is Redis Cluster's, so that a Redis door can be added without a second rule.

Every request is a list of operations with conditions, and a plain put is a list of one. There is one evaluator, one
retry record and one result format.

## Smaller decisions
- **Versions are hybrid timestamps in microseconds.** A counter for each key would start again after a delete, and
  "if version 1" could then match a different row. Nanoseconds would pass 2^53, and be rounded by `jq` and JavaScript.
- **Bounds include both ends.** With an open end, the last range of each table needs a special case everywhere.
- **An empty value is an error**, as an empty key is.

## What it costs
One tag can never outgrow one range, in size or in load. There is no scan of a whole table in key order.
