package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs one name passes from shared table to shared table, under all the faults of TestFleetSeeds. Each value names the
// table that it was written to, and nobody deletes a key.

const quickTenantSeeds, enoughTenantSeeds = 2, 40

const (
	tenantsName = "tenant"

	laterTenantRead Happening = "changes delivered from a table that is not its name's first"
)

func TestTenantSeeds(t *testing.T) {
	leaveToFullRun(t)
	var wanted Happenings
	if release.IsActive(release.Protocol15) { // Until then, a name with a feed is not given out again.
		wanted = Happenings{laterTenantRead}
	}
	sweep(t, runTenants, seedsToRun(quickTenantSeeds), enoughTenantSeeds, wanted)
}

func runTenants(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.tables, settings.cell.nodes = settings.tables[:1], 3
	return playFleet(w, settings, func(g *globe) {
		g.shoppers.start()
		faults, tenants := tempt(g), tenants{g}
		faults.often(700*ms, tenants.dropOrCreate)
		faults.often(50*ms, func() { tenants.write(pick(g.dice, g.survivors()...)) })
		faults.often(time.Second, func() { tenants.readFeed(pick(g.dice, g.survivors()...)) })
		faults.often(time.Second, func() { tenants.salvage(pick(g.dice, g.survivors()...), func(int) {}) })
		g.outlast(faults)
	})
}

type tenants struct{ *globe }

func tenantsTable() adminapi.TableSpec {
	spec := sharedLike(plainTable, tenantsName)
	spec.Feed = adminapi.MillisOf(time.Hour)
	return spec
}

func valueOf(table fleet.SharedTable) string { return fmt.Sprint("tenant ", table.Drops) }

func (g tenants) dropOrCreate() {
	if g.chance(0.25) {
		g.commandTables(directory.MethodDropTable, directory.DropRequestFor(g.chronicle.Map, tenantsName), tableDropped)
	} else {
		call(g.directory, directory.MethodCreateTable, tenantsTable(), actor.Timeout, func(json.RawMessage, error) {})
	}
}

// connect returns a way to reach the table that has the name in one cell's map, from that cell's side of every cut.
func (g tenants) connect(from *site) (table fleet.SharedTable, send feedConnection, exists bool) {
	table, exists = from.stored.SharedTable(tenantsName)
	client := newRangeClient(from, nil)
	client.sharedTable = &table
	return table, func(cmd kv.Command, done func(kv.Result)) {
		if span, known := from.stored.SpanAt(table.Group, cmd.Position()); known {
			cmd.Table = span.Home.Table
			client.Exec(span.Home.Cell, cmd, time.Second, done)
		}
	}, exists
}

func (g tenants) write(from *site) {
	if table, send, exists := g.connect(from); exists {
		send(kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: fmt.Append(nil, "key-", g.IntN(100)), Value: []byte(valueOf(table))}}}, func(kv.Result) {})
	}
}

// readFeed reads from the start of time, until a request fails or it has caught up.
func (g tenants) readFeed(from *site) {
	table, send, exists := g.connect(from)
	var follow func(changefeed.Part)
	follow = func(p changefeed.Part) {
		send(kv.Command{Ops: []kv.Op{p.Request(changefeed.MaxPageSize)}}, func(result kv.Result) {
			if result.Code != kv.OK {
				return
			}
			page, _ := p.Advance(&result) // TestFeedSeeds checks its refusals.
			for _, c := range page.Changes {
				if string(c.Value) != valueOf(table) {
					g.failf("the feed of %s has the change %+v, with the value %q", valueOf(table), c, c.Value)
				} else if table.Drops > 0 {
					g.tally[laterTenantRead]++
				}
			}
			for i, next := range page.Parts {
				if !page.CaughtUp || i < len(page.Parts)-1 {
					follow(next)
				}
			}
		})
	}
	if exists {
		follow(changefeed.StartAt(kv.Segment{Last: math.MaxUint64}, 1)[0])
	}
}

// salvage passes done the count of the name's writes that a cell lists, unless a request fails.
func (g tenants) salvage(s *site, done func(listed int)) {
	drops, listed := s.stored.SharedRecord(tenantsName).Drops, 0
	var list func(*fleet.SalvageCursor)
	list = func(cursor *fleet.SalvageCursor) {
		call(s, fleet.MethodSalvage, cursor, actor.Timeout, func(page fleet.SalvagePage, err error) {
			for _, w := range page.Writes {
				if table, _ := sharedtable.Unwrap(w.Table, w.Key); table != tenantsName || w.Deleted {
					continue
				}
				var writer uint32
				if fmt.Sscanf(string(w.Value), "tenant %d", &writer); writer < min(drops, s.stored.SharedRecord(tenantsName).Drops) {
					g.failf("%s knows of %d drops, and its salvage lists a write of %s", s.name, drops, w.Value)
				}
				listed++
			}
			if err == nil && page.Next != nil {
				list(page.Next)
			} else if err == nil {
				done(listed)
			}
		})
	}
	list(&fleet.SalvageCursor{AllowUncertain: true})
}

func TestStoryADroppedSharedTableLeavesNothingToItsSuccessor(t *testing.T) {
	leaveToFullRun(t)
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(1), plainFleet(), func(sc *scene) {
		tenants := tenants{sc.globe}
		salvaged := func() (count int) {
			count = -1
			sc.await("a salvage", func() error {
				tenants.salvage(sc.home, func(listed int) { count = listed })
				if sc.wait(time.Second); count < 0 {
					return fmt.Errorf("it has not ended")
				}
				return nil
			})
			return count
		}
		sc.insist(directory.MethodCreateTable, tenantsTable())
		sc.settle()
		sc.every(20*ms, func() bool { tenants.write(sc.home); return sc.shoppers.running })
		sc.wait(time.Second)
		sc.isolate(sc.home)
		sc.failOver(sc.home, time.Minute)
		sc.heal()
		sc.settle()
		sc.must(salvaged() > 0, "the failover dropped no write")
		sc.dropTable(tenantsName)
		if !release.IsActive(release.Protocol15) {
			_, err := ask[adminapi.Progress](sc.directory, directory.MethodCreateTable, tenantsTable())
			sc.must(refusalCode(err) == adminapi.CodeNotFinalized, "creating the table again ended in %v", err)
			return
		}
		sc.insist(directory.MethodCreateTable, tenantsTable())
		sc.wait(3 * time.Second)
		sc.must(salvaged() == 0, "the salvage lists writes of the dropped table")
		tenants.readFeed(sc.home)
		sc.wait(5 * time.Second)
		sc.must(sc.tally[laterTenantRead] > 0, "the new table's feed is empty")
	})
}
