# A large replica looked too small to warm up

- Bug: review-1460
- Status: fixed
- What happened: A restarted node said that it had warmed up, though one large replica had no Bloom filter, and the others had taken its share of the memory.
- Test: `TestAReplicaWithManyKeysWarmsUpThoughItLooksSmall` in `internal/storage/store`
- Found by a random generator: no

## How it showed

`TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory` failed in 2 of about 50 runs on a busy machine.

## The cause

Warming up left out each replica whose size was estimated at under 8 MB. Pebble spreads the large values of a file evenly over its blocks of keys, so the
estimate depends on where compactions have cut the files. In a run that failed, one of six equal replicas, of 17 MB each, was estimated at 4 MB.

## The fix

Warming up now counts the keys of every active replica, and builds a filter for each that has 32,000 or more, whatever its estimate. The keys of the smaller ones
count when the memory is shared out. The test that showed it is unchanged, and then passed 80 runs of 80.

## The cost

A restarted node also reads the keys of its small replicas once.

## Review

An independent review read the change, and saw the test fail without it. It found no fault.
