# Hot tags and receivers keep their leaders

## The problem
At the festival's full rate, the most wanted item's range was split twice and changed leader six times, and made 43% of the refusals. Forty seconds with no fault saw 159 hand-overs, 154 elections and 19 restarted receivers.
Reading the code gave seven causes.

| Cause | What changed |
| --- | --- |
| A range was sampled by its last 1,024 served commands. An overloaded one refuses its hot tag first, and a standby's samples all came from one segment. | It samples the calls that reach it, over two seconds. |
| It was split whenever a fifth of the samples lay to one side of the hot tag. | One tag fills a range from four fifths of the samples, until it has under two thirds. Two thirds and a half [cost the festival a minute](8001-where-the-time-goes-now.md). Such a range is not split, and its replicas are not moved for balance. |
| The sides of a split were guessed by width, so the hot side could look idle. It was then handed over, or its leader was handed more. | Leaders report their top tag and its share (`top_tag`, protocol 15). The split is made beside it, and the estimate puts it on its side. |
| The busiest range was the first to be handed over. | A hot tag's range, or else a receiver's, *anchors* its leader, and the other ranges leave. A hot tag counts three times when its leader could be handed a range. Sickness still moves everything. |
| Only a copyset's busiest leader was relieved. If that had the hot tag, the second stayed overloaded beside an idle voter. | Each is tried in turn. |
| A node that refused calls looked idle. | Its refusals count in its load, up to as much again. They do not count toward a split, which is never undone. |
| A machine that stalled lost its leaderships, looked idle, and had them back within seconds. | A node that has lost them twice in two minutes, and more often than the giver, is handed none unless the giver is refusing or its loop is 60% busy. |

Quiet leaders are also gathered with an eye to their machines, and a busy receiver leaves a machine that has two more such ranges than another voter's. A machine is the host of a node's address, because the festival's nodes are started apart.

## Options that lost
| Option | Why |
| --- | --- |
| A longer silence before an election, or ignoring sickness | Both were tried at full size. One slows every failover, and the other left leaders on a machine that had lost half its time. |
| Let the ranges of receivers wait longer for a silent leader | Not built. Writes that wait for a standby would stall for longer after a real failure. |
| Never hand a hot tag's leader anything | A receiver is one tag too, and a light one would have kept a whole node idle. |
| Shun every node that has been deposed twice | In a cell of three whose nodes all stall by turns, one would end up leading everything. |
| Count each range's refusals in its reports | Retries inflate them, and they would have caused splits. |

## What it costs
A cell that grows leaves a hot range where it is until it cools. A node that has failed twice leads nothing for up to two minutes, so its peers run at up to 60% of their loops.
The tests are in `placement/anchor_test.go`, `placement/losses_test.go` and `replica/load_test.go`.
