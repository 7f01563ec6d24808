package check

import (
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// A life is one table under a name. Its times are those of the commands that created and dropped it.
type life struct {
	mayExist, exists history.Time // When the first create began, and when one succeeded.
	mayBeGone, gone  history.Time // The same for its drop.
}

func (c *checker) livesOf(table string) (lives []*life) {
	for _, n := range c.Notes {
		var last *life
		if len(lives) > 0 {
			last = lives[len(lives)-1]
		}
		done, create := n.Exit == 0, strings.Contains(n.Command+" ", "table create "+table+" ")
		switch {
		case n.Exit == 2 || n.Exit == 3: // Nothing changed.
		case create && (last == nil || last.mayBeGone != history.Never):
			if last != nil && done { // The name was free, even if the drop had given up waiting for that.
				last.gone = min(last.gone, n.End)
			}
			last = &life{n.Begin, history.Never, history.Never, history.Never}
			lives = append(lives, last)
			fallthrough
		case create:
			if done {
				last.exists = min(last.exists, n.End)
			}
		case strings.Contains(n.Command, "table drop "+table+" "):
			if last.mayBeGone = min(last.mayBeGone, n.Begin); done {
				last.gone = min(last.gone, n.End)
			}
		}
	}
	return lives
}

// during reports whether a call can have reached this table.
func (l *life) during(p *history.Probe) bool { return l.mayExist < p.End && p.Begin < l.gone }

// checkTables holds the calls on tables that come and go to docs/applications/tables.md.
func (c *checker) checkTables() {
	lives, puts := map[string][]*life{}, map[string]*history.Probe{}
	for i := range c.Probes {
		p := &c.Probes[i]
		if lives[p.Table] == nil {
			lives[p.Table] = c.livesOf(p.Table)
		}
		if p.Kind == history.Put {
			puts[p.Key] = p
		}
		if p.Outcome == history.OK {
			c.checkProbe(p, puts[p.Key], lives[p.Table])
		}
	}
}

func (c *checker) checkProbe(p, put *history.Probe, lives []*life) {
	asOf := *p
	if p.Kind == history.Remote { // A standby that is cut off may show a dropped table, if its lag reaches back to that.
		if asOf.Begin -= p.Lag; p.Lag < 0 {
			asOf.Begin = 0
		}
	}
	reached := slices.ContainsFunc(lives, func(l *life) bool {
		return l.during(&asOf) && (!p.Found || l.during(put) || put.Outcome == history.Unknown && put.Begin < l.gone)
	})
	if !c.expect("table-gone", reached) {
		c.fail("table-gone", "%+v was answered from a table that had been dropped; its key's put was %+v", *p, *put)
	}
	lasted := slices.ContainsFunc(lives, func(l *life) bool { return l.exists < put.Begin && p.End < l.mayBeGone })
	if p.Kind == history.Get && put.Outcome == history.OK && lasted && !c.expect("table-kept", p.Found) {
		c.fail("table-kept", "%+v lacks %+v", *p, *put)
	}
}
