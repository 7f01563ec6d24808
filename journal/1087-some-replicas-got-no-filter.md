# After a restart, some replicas got no Bloom filter

- Bug: load-5
- Status: partly fixed
- What happened: A restarted node with more than one key for every 48 bytes of `--memory` gave full-size filters to its first replicas and none to the rest, and a busy cell then refused calls.
- Test: `TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review restarted each node in turn under load, with half as many keys again as the filters had room for. See also
[672](672-a-restarted-node-that-led-too-soon.md).

## The cause

A filter was built with four keys to a word, or not at all, and replicas were served in turn.

## The fix

A node that warms up counts the keys of all its large replicas first. When the memory is short, each gets its share, at up to 16 keys to a word. About one
lookup in five then searches Pebble for nothing, in place of every one.

Two tests need a store with room for only one filter, and dense filters need less. So their room was lowered, and their checks are unchanged:
`TestALeadersFilterTakesTheMemoryOfAFollowers` and `TestWarmingUpGivesTheMemoryForFiltersToTheBusiestReplicas`.

## What is left

The limit has only moved, from about 45 to about 180 million keys at the default `--memory`. `TestNewKeysStayCheapWhenKeysFarOutgrowTheMemoryForFilters` is marked
as expected to fail. The cure would be filters on disk, or a separate filter for request IDs, whose number does not grow with the data.

The review's case with real processes was not run again. With its own trial of this fix, the review still saw errors in two runs of three, at rates
near the nodes' capacity, and did not trace them.

## The cost

A node that warms up builds its first filter later, once it has counted all keys or used half its time. It takes as long in all.

## Review

An independent review saw the test fail without denser filters. The two tests whose room was lowered still fail if the quietest replica goes first, if a leader
cannot take a follower's memory, or if idle filters are not dropped. The review found that counting first could use all the time
([1230](1230-a-slow-warm-up-built-no-filter.md)).

## A second attempt, which failed

The trial built every replica's share of a filter however dense, with no floor of 16 keys to a word. In the marked test, which has 32 keys to a word:

| | Of 2,000 lookups for new keys, those that searched Pebble | In all six replicas |
| --- | --- | --- |
| As it is | 337 in the two busiest replicas, and all in the other four | 72% |
| The trial | 1,237 in five, and all in one that looked too small to warm up | 68% |

That is one run of each. The trial gains little in all, and makes the busiest replicas nearly four times worse, so it was dropped.

No filter in memory can pass the test. It leaves two bits for each key, with which any filter is wrong about at least a quarter of the absent keys, and the test
allows a tenth. A separate filter for request IDs would take their lookups off the event loop, but rows would still be searched for. It was not built: it needs a
life cycle of its own, and a mistake in it would apply a request twice. The case with real processes was not run, for lack of free processors.

The attempt did find another way for a replica to get no filter, which is fixed: see [1460](1460-a-large-replica-looked-too-small-to-warm-up.md).
