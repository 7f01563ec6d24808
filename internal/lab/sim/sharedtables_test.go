package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These runs have the faults and the checks of TestFleetSeeds. Most of their lists are in shared tables, and more of those
// are created amid the faults. All the tables of a group use the same keys, so a row that reaches the wrong one tears a list.

const (
	quickSharedTableSeeds = 4

	sharedTableCreated Happening = "shared table created amid faults"
)

func TestSharedTableSeeds(t *testing.T) {
	leaveToFullRun(t)
	wanted := Happenings{sharedHomeAnswered, sharedStandbyAnswered, sharedTableCreated}
	count := seedsToRun(quickSharedTableSeeds)
	if count >= quickSeeds {
		wanted = append(wanted, aliasUnknown, spanMoved, spanPromoted, writeSalvaged, recalledInNewEpoch, directoryRestored)
	}
	sweep(t, runSharedTables, count, quickSharedTableSeeds, wanted)
}

func runSharedTables(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.tables = []adminapi.TableSpec{plainTable, sharedLike(plainTable, "a"), sharedLike(plainTable, "a-b")}
	return playFleet(w, settings, func(g *globe) {
		g.shoppers.start()
		g.shoppers.callOldHomes()
		fate := tempt(g)
		for i, policy := range []adminapi.TableSpec{plainTable, plainTable, pick(g.dice, plainTable, limitedTable, bareTable)} {
			fate.within(0, turmoil/2, func() { fate.createAndUse(sharedLike(policy, fmt.Sprint("a", i))) })
		}
		g.wait(turmoil)
		fate.over = true
	})
}

func sharedLike(policy adminapi.TableSpec, name string) adminapi.TableSpec {
	policy.Name, policy.Spans = name, adminapi.SpansShared
	return policy
}

// createAndUse asks for a table until the directory says that it is ready, and then gives the shoppers lists in it.
func (f *fate) createAndUse(table adminapi.TableSpec) {
	call(f.directory, directory.MethodCreateTable, table, actor.Timeout, func(progress adminapi.Progress, err error) {
		if err != nil || !progress.Done() {
			f.within(200*ms, time.Second, func() { f.createAndUse(table) })
			return
		}
		if _, stored := f.chronicle.Map.SharedTable(table.Name); !stored {
			f.failf("table %s was called ready before any cell had stored it", table.Name)
			return
		}
		f.note(sharedTableCreated, nil)
		for range openLists / 2 {
			f.shoppers.open = append(f.shoppers.open, f.chronicle.NewList(table.Name))
		}
	})
}
