package fleet

import (
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// JobShards is how many tags JobsTable has. A cell runs tasks only if it is home to one. It is part of the disk format.
const JobShards = 256

// JobSealSuffix ends the key that a job shard writes before it confirms any change to a client or to another shard.
const JobSealSuffix = "}seal"

// JobSealKey returns that key for a shard's tag.
func JobSealKey(tag string) []byte { return []byte(strings.TrimSuffix(tag, "}") + JobSealSuffix) }

type jobShard struct {
	tag      string
	position keyspace.Position
}

// jobShards are chosen to lie evenly over the positions, and are in their order.
var jobShards = sync.OnceValue(func() (all [JobShards]jobShard) {
	for n, left := 0, JobShards; left > 0; n++ {
		tag := fmt.Sprintf("{docket-%d}", n)
		p := keyspace.PositionOf([]byte(tag))
		if i := p / (math.MaxUint64/JobShards + 1); all[i].tag == "" {
			all[i], left = jobShard{tag, p}, left-1
		}
	}
	return all
})

// JobShardTag returns the tag of a job shard, by its index from 0.
func JobShardTag(i int) string { return jobShards()[i].tag }

// JobShards returns how many job shards a span holds.
func (s Span) JobShards() (count int) {
	if !s.System() {
		return 0
	}
	for _, d := range jobShards() {
		if s.First <= d.position && d.position <= s.Last {
			count++
		}
	}
	return count
}
