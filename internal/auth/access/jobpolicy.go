package access

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A Pool says whether preemptible work may run in one. Of two records of one name, the later holds.
type Pool struct {
	Name    string    `json:"name"`
	Changed time.Time `json:"changed"`
	Open    bool      `json:"open,omitempty"`
}

func byPoolName(a, b Pool) int { return strings.Compare(a.Name, b.Name) }

func lastPoolFirst(a, b Pool) int {
	open := map[bool]int{true: 1}
	return cmp.Or(b.Changed.Compare(a.Changed), open[a.Open]-open[b.Open])
}

// Pool returns the record of a name, which has no date if no admin has changed that pool.
func (k Keyring) Pool(name string) Pool {
	if i, found := slices.BinarySearchFunc(k.Pools, Pool{Name: name}, byPoolName); found {
		return k.Pools[i]
	}
	return Pool{Name: name, Open: job.Policy{}.IsOpen(name)}
}

// JobPolicy returns what the keyring says to a scheduler.
func (k Keyring) JobPolicy() job.Policy {
	policy := job.Policy{Pools: map[string]bool{}}
	for _, p := range k.Pools {
		policy.Pools[p.Name] = p.Open
	}
	return policy
}
