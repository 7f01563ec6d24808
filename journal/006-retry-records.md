# Retry records

> **Superseded in part.** The records are in files since [3400](3400-retry-records-in-files.md), and callers' own ids last 12 hours since [5010](5010-own-request-ids.md) and [6020](6020-only-watched-time-frees-an-id.md).

## The problem
A retry within 10 minutes must get the first answer, across leaders, restarts and splits. At 100,000 writes/s that is
60 million records (*derived*), too many for memory. And they must be dropped in the end without letting a late duplicate
be applied again, whatever the clocks do.

## When to forget
| Option | What breaks it |
| --- | --- |
| Drop by the leader's wall clock | A clock stepped forward drops records early, and a caller's id is applied twice. |
| The id carries its age as a duration | A duplicate that sat in the network still looks young. |
| Sessions with acknowledged sequence numbers | curl has no session, and a session's state would have to be in every range. |
| **Age by watched time; refuse by what was really dropped** | Chosen. |

A range has three slots. One fills for five minutes of *monotonic* time, as counted by its leaders; then the oldest is
dropped with one range deletion. So a record lives for 10 to 15 minutes, or longer if the range was idle or leaderless.

The range remembers the latest birth time among the ids that it has dropped. An id with no record that was born before
that is answered "unknown", and never run. That compares ids with ids, so no clock has to be right. One client with a
clock a year ahead could make everybody else look old, so ids from more than a minute ahead are refused, with the time
to use.

## Not reading for every write
Nearly every id is new, and proving that takes three lookups. The leader keeps the highest sequence number of each
client that it has seen in its term. An id above that, born after everything from earlier terms, is new without a read.

We first thought to have the client mark first attempts, and skip the lookup for those. That is wrong: a first attempt
can arrive after its own retry.

## The scope of an id
Records sit beside their keys, so a split moves nothing. The price is that an id names one request *to one tag*. Using it
again for a different request on that tag is an error. Using it on another tag is not noticed, and both requests run.

Noticing would take a claim on the id in a second range before every such write: twice the consensus, and twice the
ranges whose stall a write can meet. We chose the stall. It also lets a caller use one order id for every line of a cart.
