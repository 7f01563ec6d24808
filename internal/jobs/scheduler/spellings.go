package scheduler

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// DNS ignores case, but each spelling of a name has a home of its own. So the home of the one in lower case keeps track of the
// others. Submissions pass through it one at a time, and it remembers a job whose cell has gone silent. It stores nothing.
// See journal/9304-one-home-for-a-names-spellings.md.

const (
	tellCapitalsEvery = 10 * time.Second

	// keepIntent outlasts a submission, and then the wait until its job's home tells of it.
	keepIntent = 30 * time.Second

	// keepCapital outlasts a cell's outage. A name that has since gone costs only a question.
	keepCapital = 24 * time.Hour

	// maxCapitals bounds what a cell tells another, and what it notes. Beyond it, every cell is asked.
	maxCapitals = 5000
)

// A Spelling says that a job with ports is about to be submitted.
type Spelling struct {
	Name string `json:"name"`
	Team string `json:"team,omitempty"`
}

// Namesakes are the jobs with ports whose names are a Spelling's but for case.
type Namesakes struct {
	Known    []string `json:"known,omitempty"`    // It may include that name itself.
	Intended []string `json:"intended,omitempty"` // Other teams have just been submitting these.

	// Complete is false if the cell has not had the time to hear of all, so that every cell must be asked.
	Complete bool `json:"complete,omitempty"`
}

type spellings struct {
	// These are by the name in lower case, and say when each was last heard of.
	capitals map[string]map[string]time.Duration
	intents  map[string]map[Spelling]time.Duration

	count int           // Of capitals.
	since time.Duration // From then on, every cell's have been noted.
}

func (s *Scheduler) claimSpelling(t *actor.Task, req Spelling) (n Namesakes, err error) {
	lower, known := strings.ToLower(req.Name), &s.spellings
	f, err := s.headOf(t, lower)
	if err != nil {
		return n, err
	}
	if f.HasPorts(lower) {
		n.Known = append(n.Known, lower)
	}
	n.Complete = t.Now()-max(f.opened, known.since) > 2*tellCapitalsEvery
	n.Known = slices.AppendSeq(n.Known, maps.Keys(known.capitals[lower]))
	for other := range known.intents[lower] {
		if other.Name != req.Name && other.Team != req.Team {
			n.Intended = append(n.Intended, other.Name)
		}
	}
	note(known.intents, lower, req, t.Now())
	slices.Sort(n.Known)
	slices.Sort(n.Intended)
	return n, nil
}

func (s *Scheduler) hearCapitals(t *actor.Task, names []string) (none struct{}, err error) {
	known := &s.spellings
	for _, name := range names {
		lower := strings.ToLower(name)
		if _, noted := known.capitals[lower][name]; noted || known.count < maxCapitals {
			note(known.capitals, lower, name, t.Now())
			if !noted {
				known.count++
			}
		}
	}
	if known.count == maxCapitals {
		known.since = t.Now()
	}
	return none, nil
}

func (s *Scheduler) keepTellingCapitals(t *actor.Task) {
	for {
		t.Sleep(tellCapitalsEvery)
		s.forgetSpellings(t.Now())
		if !release.IsActive(release.Protocol15) {
			continue
		}
		if s.spellings.since == actor.Forever {
			s.spellings.since = t.Now() - tellCapitalsEvery
		}
		byHome := s.capitalsByHome()
		actor.Each(t, slices.Sorted(maps.Keys(byHome)), func(t *actor.Task, home string) {
			actor.Call[struct{}](t, actor.CellLeader(home), methodCapitals, byHome[home], patience) // The next round repeats it.
		})
	}
}

func (s *Scheduler) capitalsByHome() map[string][]string {
	byHome := map[string][]string{}
	for _, f := range s.files() {
		for _, name := range slices.Sorted(slices.Values(f.Capitalized())) {
			if home := s.homeOf(strings.ToLower(name)); len(byHome[home]) < maxCapitals {
				byHome[home] = append(byHome[home], name)
			}
		}
	}
	return byHome
}

func (s *Scheduler) forgetSpellings(now time.Duration) {
	forget(s.spellings.intents, func(_ Spelling, at time.Duration) bool { return now-at > keepIntent })
	s.spellings.count = forget(s.spellings.capitals, func(_ string, at time.Duration) bool { return now-at > keepCapital })
}

func note[K comparable](byName map[string]map[K]time.Duration, lower string, key K, now time.Duration) {
	if byName[lower] == nil {
		byName[lower] = map[K]time.Duration{}
	}
	byName[lower][key] = now
}

// forget returns how many are left.
func forget[K comparable](byName map[string]map[K]time.Duration, isOld func(K, time.Duration) bool) (left int) {
	maps.DeleteFunc(byName, func(_ string, heard map[K]time.Duration) bool {
		maps.DeleteFunc(heard, isOld)
		left += len(heard)
		return len(heard) == 0
	})
	return left
}
