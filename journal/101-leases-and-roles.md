# Leases and roles

## The problem
A home that is cut off cannot learn that it was replaced, so it has to stop by itself. But a range changes leader in 30 ms,
and must not then wait a round trip between regions for permission to go on.

## Who holds the lease
| Option | Messages between regions | After an election |
| --- | --- | --- |
| Each range's leader | One for each range, each second | A round trip of 60 to 150 ms, on top of the stall |
| Each node | One for each node: 1,500 a second from a large cell | Nothing |
| **The envoy, which briefs every node** | One for each standby, and one to the directory | Nothing |

Each hop counts from before it asked, so delay on the way only shortens a lease. No clock is compared with another.

## How long
A node's lease can be two renewals old, and must ride out a 4 s pause: 6 s, and a round trip. We took 8 s. A failover waits
8.8 s, which allows clocks to run 10% apart. The first one that we ran took 8.9 s from the command.

The price is that a home that died this instant "could" have acknowledged writes for 8 s more. So no failover states a
possible loss much under 9 s, though what is really lost is the lag, about 0.15 s. We would sooner state too much.

## Changing standbys without a gap
While a new standby is being seeded, the home needs *both* followers for its lease and for a write that waits. Then the
directory can swap them the moment that the seed is done, without asking the home, and one of the two can always be
promoted. We first had a handshake of three steps here. Treating the newcomer as a standby from its first day replaced it.
The price: an incoming copy that stops answering holds up waiting writes until the directory gives it up.

## Roles go through the log
A range learns that it is frozen, or a home, from an entry in its own log. Every command is then on one side of the change,
and a new leader needs to ask nobody. Each copy of a span is a local table of its own, so an old home's dropped writes, a
copy being seeded and the copy that serves cannot touch each other, and giving one up is deleting its ranges.

## Who decides a planned move
Some one party must. If the home decided, it could hand a span to one cell while the directory promoted another. If the
standby decided, its death at that moment would leave the span frozen with nobody able to say what happened. So the directory
decides. If all of it goes down in the half second that a span is frozen, that span waits for it.
