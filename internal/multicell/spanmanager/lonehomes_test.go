package spanmanager

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

func TestAStandbyThatFormat6NamedAsALoneHomeIsKeptWhenItIsReplaced(t *testing.T) {
	old := followed("west")
	moved := func(revisions fleet.Revision, home, standby fleet.Copy) *fleet.Map {
		m := mapInEra(1)
		s := &m.Spans[0]
		s.Epoch, s.Revision, s.Handover = old.Epoch+1, old.Revision+revisions, 1
		s.Home, s.Standby = home, &fleet.Follower{Copy: standby}
		return m
	}
	west, north := old.Standby.Copy, fleet.Copy{Cell: "north", Table: old.Home.Table + 100}
	lone := old
	lone.Standby = &fleet.Follower{Copy: fleet.Copy{Cell: "home"}}
	text, _ := json.Marshal(map[string][]fleet.Span{"lone_homes": {lone}})

	for name, c := range map[string]struct {
		last   *fleet.Map
		strays int
	}{
		"replaced": {moved(3, west, north), 1},
		"promoted": {moved(3, old.Home, west), 0},
	} {
		withManager(t, moved(1, west, old.Home), func(task *actor.Task, e *Manager) {
			stored := &e.record.Value
			if err := json.Unmarshal(text, stored); err != nil {
				t.Error(err)
			}
			e.learn(task, moved(2, west, old.Home), fleet.DirectoryCell)
			if len(stored.LoneHomes) != 1 || len(stored.Strays) != 0 {
				t.Errorf("while it is the standby, the record has %+v and the strays %+v", stored.LoneHomes, stored.Strays)
			}
			e.learn(task, c.last, fleet.DirectoryCell)
			keptHere := slices.ContainsFunc(e.spans, func(s fleet.Span) bool { return slices.Contains(e.copiesHere(s), old.Home) })
			if len(stored.LoneHomes) != 0 || len(stored.Strays) != c.strays || !keptHere {
				t.Errorf("once it is %s, the record has %+v and the strays %+v; kept: %v", name, stored.LoneHomes, stored.Strays, keptHere)
			}
		})
	}
}
