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
