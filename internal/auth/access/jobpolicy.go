package access

import (
	"bytes"
	"cmp"
	"encoding/json"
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

// A Quota is a team's. Of two records of one team, the later holds. One that has been deleted has no limits.
type Quota struct {
	Team    string    `json:"team"`
	Changed time.Time `json:"changed"`
	Limits  job.Quota `json:"limits"`
}

func byTeam(a, b Quota) int { return strings.Compare(a.Team, b.Team) }

func lastQuotaFirst(a, b Quota) int {
	textA, _ := json.Marshal(a.Limits) // Plain data.
	textB, _ := json.Marshal(b.Limits)
	return cmp.Or(b.Changed.Compare(a.Changed), bytes.Compare(textA, textB))
}

// Quota returns the record of a team, which has no date if it has never had a quota.
func (k Keyring) Quota(team string) Quota {
	if i, found := slices.BinarySearchFunc(k.Quotas, Quota{Team: team}, byTeam); found {
		return k.Quotas[i]
	}
	return Quota{Team: team}
}

// JobPolicy returns what the keyring says to a scheduler.
func (k Keyring) JobPolicy() job.Policy {
	policy := job.Policy{Pools: map[string]bool{}, Quotas: map[string]job.Quota{}}
	for _, p := range k.Pools {
		policy.Pools[p.Name] = p.Open
	}
	for _, q := range k.Quotas {
		if q.Limits != (job.Quota{}) {
			policy.Quotas[q.Team] = q.Limits
		}
	}
	return policy
}
