# A distant consumer reads ahead

- Bug: stress-13
- Tests: `TestExcerptsAreRightHoweverLongAgoTheyWereRead` in `internal/model/changefeed`, and `client/feedahead_test.go`
- Benchmark: `BenchmarkFarFeed` in `internal/lab/streambench`

## The problem

A consumer 80 ms away got 3 MB/s from a range: one page of 256 KiB in each round trip. The target is 30. A request names the stamp before its first record, by which the range checks the consumer's history. So the next request could not be sent before the last answer had come.

## Options

| Option | Result |
| --- | --- |
| Larger pages | A result has 2 MiB at most, which makes 25 MB/s, and the range's writes would wait behind each. |
| Charge a share only for what it gets | Not built. It does nothing for one consumer or one tag, and a share of 1/64 would make a range read 16 MiB for one page. |
| Ask for the page that begins so many bytes ahead | Not built. No page would fall short, but each needs a binary search over large records, which cannot be read ahead of the loop. |
| **Ask for a run of records by their numbers, and have the range name the stamp that it assumed** | Chosen. |

Such an *excerpt* counts only if the part later reaches exactly the place that the range assumed. It is then the answer that an ordinary request would have had at that time, so splits, moves and failovers need no new rule.
Anything else drops the excerpts, and the part asks as before. The model takes excerpts that were read many such events earlier.

A part has one more excerpt on its way for each timely page, and one fewer for each that took over twice its quickest. A near part has none, and a feed has 32 at most.

## Figures

One consumer, 80 ms away, caught up with 90 MB in one range, and checked each change. The programs took turns, on a host that withheld time.

| | MB/s, with the start |
| --- | --- |
| Before | 3.2; 3.3; 3.3 |
| With excerpts | 24.1; 19.3; 22.3 |

With 300 MB, on a busy machine, it got 23.7. Each excerpt's length came from the last page alone, so probably many did not fit, and each of those costs a round trip.
That length now grows by one record a page at most. It then got **42.4 and 41.9 MB/s** on that machine, whose load had fallen meanwhile. Those runs did not alternate with the old program.

## What remains

- **Calls through gRPC and JSON gain nothing.** The gateway opens a feed for each call, and drops it after 1 MiB. So reading ahead begins only after six pages, or it would waste more than it brought. That interface needs a streaming call.
- Shares of one range each make it read all its records, so together they get little more than one consumer.
- A first scan does not read ahead, nor does a part whose scan has yet to be confirmed.
- The simulation's consumers take no excerpts. Only the model and the drills' real client do.
