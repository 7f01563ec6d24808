package fleet

import (
	"fmt"
	"math"
	"sync"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Dockets is how many tags JobsTable has. A cell runs tasks only if it is home to one. It is part of the disk format.
const Dockets = 256

type docket struct {
	tag      string
	position keyspace.Position
}

// dockets are chosen to lie evenly over the positions, and are in their order.
var dockets = sync.OnceValue(func() (all [Dockets]docket) {
	for n, left := 0, Dockets; left > 0; n++ {
		tag := fmt.Sprintf("{docket-%d}", n)
		p := keyspace.PositionOf([]byte(tag))
		if i := p / (math.MaxUint64/Dockets + 1); all[i].tag == "" {
			all[i], left = docket{tag, p}, left-1
		}
	}
	return all
})

// DocketTag returns the tag of a docket, by its index from 0.
func DocketTag(i int) string { return dockets()[i].tag }

// Dockets returns how many dockets a span holds.
func (s Span) Dockets() (count int) {
	if !s.System() {
		return 0
	}
	for _, d := range dockets() {
		if s.First <= d.position && d.position <= s.Last {
			count++
		}
	}
	return count
}
