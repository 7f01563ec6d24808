package job

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// CheckTeam returns an error unless a team may have this name.
func CheckTeam(name string) error {
	return require(jobName.MatchString(name), "team", "it is 1 to 63 letters, digits, dots, dashes or underscores, and starts with a letter or digit; %.80q is not", name)
}

// A Scope says which jobs a token may run and change. An empty list stands for all.
type Scope struct {
	Teams []string `json:"teams,omitempty"`
	Pools []string `json:"pools,omitempty"`
}

// HasTeam is false of a job without a team, unless the scope has all teams.
func (s Scope) HasTeam(team string) bool { return len(s.Teams) == 0 || slices.Contains(s.Teams, team) }

// HasPool reports whether the scope has a pool.
func (s Scope) HasPool(pool string) bool { return len(s.Pools) == 0 || slices.Contains(s.Pools, pool) }

// Check says why a job is outside the scope, if it is.
func (s Scope) Check(spec *Spec) error {
	switch {
	case !s.HasTeam(spec.Team):
		return fmt.Errorf("the token is only for the jobs of team %s, and %s has %s", strings.Join(s.Teams, " or "), spec.Name, describeTeam(spec.Team))
	case !s.HasPool(spec.Pool):
		return fmt.Errorf("the token is only for pool %s, and %s has the pool %s", strings.Join(s.Pools, " or "), spec.Name, spec.Pool)
	}
	return nil
}

func describeTeam(team string) string {
	if team == "" {
		return "no team"
	}
	return "the team " + team
}

// A Quota limits a team in the whole fleet. A nil field is no limit.
type Quota struct {
	CPU         *CPU   `json:"cpu,omitempty"` // These two bound what is set aside for its tasks.
	Memory      *Bytes `json:"memory,omitempty"`
	MaxPriority *int   `json:"max_priority,omitempty"`
}

// unlimited leaves room for sums.
const unlimited = 1 << 61

// Limit returns the most that the team's tasks may have together.
func (q Quota) Limit() Resources {
	limit := Resources{CPU: unlimited, Memory: unlimited}
	if q.CPU != nil {
		limit.CPU = min(*q.CPU, unlimited)
	}
	if q.Memory != nil {
		limit.Memory = min(*q.Memory, unlimited)
	}
	return limit
}

// With returns the quota with the limits that another has.
func (q Quota) With(other Quota) Quota {
	return Quota{cmp.Or(other.CPU, q.CPU), cmp.Or(other.Memory, q.Memory), cmp.Or(other.MaxPriority, q.MaxPriority)}
}

// Validate returns a *FieldError for a limit that is out of range.
func (q Quota) Validate() error {
	limit := q.Limit()
	return cmp.Or(
		require(limit.CPU >= 0, "cpu", "it cannot be negative"),
		require(limit.Memory >= 0, "memory", "it cannot be negative"),
		between("max_priority", *cmp.Or(q.MaxPriority, new(0)), 0, maxPriority))
}

func (q Quota) String() string {
	var limits []string
	if q.CPU != nil {
		limits = append(limits, fmt.Sprint(*q.CPU, " CPU"))
	}
	if q.Memory != nil {
		limits = append(limits, fmt.Sprint(*q.Memory, " of memory"))
	}
	if q.MaxPriority != nil {
		limits = append(limits, fmt.Sprint("priorities up to ", *q.MaxPriority))
	}
	return cmp.Or(strings.Join(limits, ", "), "no limits")
}
