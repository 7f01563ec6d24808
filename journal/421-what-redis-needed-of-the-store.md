# What Redis needed of the store

## The problem
The store had get, put, delete and add, with conditions that fail a whole transaction. Redis has APPEND, SET with KEEPTTL, empty values,
a MULTI that goes on after an error, and a WATCH that notices a missing key which comes and goes.

## Options
| | Rounds for APPEND | New in the evaluator |
| --- | --- | --- |
| An operation for each command | 1 | Redis's rules, in the code that every write passes through |
| Nothing new: read, work it out, write on a condition | 2 | Nothing. But it cannot keep an expiry exactly, and EXPIRE would never win against a hot counter |
| **That, and the least that it cannot do** | 2 | `Expire`, `Watch`, an expiry as a time, and an add that refuses `007` |

GET, SET, DEL, INCR and EXPIRE map to one operation each, and never conflict. The rest are worked out on a draft at the door.
We read the protocol ourselves, in about 300 lines. redis-py 8 and go-redis 9 both open with `HELLO 3`, and the library that we had in mind, redcon, has only version 2.

## Watching a key that is not there
"Still absent at EXEC" is not enough. Alice watches `k`, Bob sets it, Alice reads it, Bob deletes it, and Alice commits what she worked out from a value that is gone.

| | |
| --- | --- |
| Remember the connection's own reads | Misses a read through another connection of the same pool |
| Keep a tombstone for each delete | A new kind of row to store, copy, stream and sweep, paid for by every delete |
| **The leader keeps the time of the last delete in each of 4,096 slots** | 32 KiB for a range that has deleted something, and nothing on disk |

A new leader assumes that everything was deleted just before it began. So a watch on a missing key can fail needlessly, after an election or when
another key shares its slot, and never passes wrongly. Clients retry a failed EXEC anyway.

## What the tests found
- Against a real Redis, 8 of 60 random sequences differed, all for one reason. A MULTI with a single INCR of a word got a bare error, and not an
  array that holds one. The door had guessed from the number of steps whether it was in a transaction.
- `SET k 1 EXAT 1` and then `GET k`, in one pipeline, found the key. They had shared a transaction, and the evaluator did not test the expiry of
  a row that the same transaction wrote. With only a ttl, it had never needed to.
- EXISTS fetched values, so it failed on large ones. It and TTL now use the operation that leaves the value out.
