package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// Elsewhere a script says how full a disk is. Here that follows from what its node stores of one table.
const (
	smallDisk    = 1 << 20
	minFreeSpace = smallDisk / 4
)

// smallDisks measures the disks of a cell, and grades them as a node does.
type smallDisks struct {
	*site
	table   keyspace.TableID
	foreign int      // What another program has taken of each.
	only    *machine // If it is set, the other disks are large.
	used    map[*machine]int
	worst   multiraft.Space
	removed bool
}

func (s *site) shrinkDisks(table keyspace.TableID) *smallDisks {
	d := &smallDisks{site: s, table: table, used: map[*machine]int{}}
	s.each(d.measure)
	return d
}

func (d *smallDisks) measure(m *machine) {
	if d.removed {
		return
	}
	p, used := m.process, 0
	var ids []cell.RangeID
	for id, r := range m.replicas() {
		if r.Range.Bounds.Table == d.table {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	p.chores.add(func() error {
		for _, id := range ids {
			export, err := p.store.Export(id)
			if err != nil {
				return err
			} else if export != nil {
				all, _ := export.Next(math.MaxInt)
				used += len(all)
				export.Close()
			}
		}
		return nil
	}, func() {
		if d.used[m] = used; !d.removed && (d.only == nil || d.only == m) {
			d.grade(m, max(0, smallDisk-used-d.foreign))
		}
		d.after(d.between(100*ms, 300*ms), func() { d.measure(m) })
	})
}

func (d *smallDisks) grade(m *machine, free int) {
	space := multiraft.Roomy
	if free < minFreeSpace/2 {
		space = multiraft.Exhausted
	} else if free < minFreeSpace {
		space = multiraft.Low
	}
	d.worst = max(d.worst, space)
	m.setSpace(space)
	m.setSnapshotRoom(multiraft.SnapshotRoom{Usual: uint64(max(0, free-minFreeSpace)), Needed: uint64(max(0, free-minFreeSpace/8))})
}

func (d *smallDisks) remove() {
	d.removed = true
	d.giveSpaceBack()
}

// squeeze has another program take so much that the disks are exhausted, for good.
func (d *smallDisks) squeeze() {
	d.wait(time.Second)
	least := smallDisk
	d.each(func(m *machine) { least = min(least, d.used[m]) })
	d.foreign = max(0, smallDisk-least-minFreeSpace*2/5)
	d.wait(time.Second)
}

// A filler sends requests of one tag, each with an ID.
type filler struct {
	*world
	send feedConnection
	tag  string
	seq  uint64
}

func (f *filler) key(i int) []byte { return fmt.Appendf(nil, "%sfiller-%d", f.tag, i) }

func (f *filler) put(i, size int, ttl time.Duration) kv.Op {
	return kv.Op{Kind: kv.Put, Key: f.key(i), Value: fmt.Appendf(nil, "%0*d", size, i), TTL: ttl}
}

// run sends some requests at once, and returns how many were refused for lack of space.
func (f *filler) run(now kv.Timestamp, ops ...kv.Op) (refused int) {
	waiting := len(ops)
	for _, op := range ops {
		f.seq++
		f.send(kv.Command{ID: kv.RequestID{Born: now, Session: 1, Seq: f.seq}, Ops: []kv.Op{op}}, func(result kv.Result) {
			if waiting--; result.Code == kv.DiskFull {
				refused++
			}
		})
	}
	for f.wait(20 * ms); waiting > 0; {
		f.wait(20 * ms)
	}
	return refused
}

// Each kind of record takes all the room that it can, and then its load ends. Nobody gives the disks more.
func TestStoryADiskThatAnyKindOfRecordHasFilledEmptiesUnaided(t *testing.T) {
	const life = 30 * time.Second
	type scene struct {
		*stage
		disks        *smallDisks
		*filler      // Its world is the stage's.
		untilRefused func(next func(i int) []kv.Op)
	}
	for kind, fill := range map[string]func(scene){
		"expiring rows": func(sc scene) {
			sc.untilRefused(func(i int) []kv.Op { return []kv.Op{sc.put(i, 8<<10, life)} })
			sc.disks.squeeze()
			sc.stage.must(sc.disks.worst == multiraft.Exhausted, "the disks were never exhausted")
		},
		"the records of deletes": func(sc scene) {
			sc.disks.foreign = smallDisk - minFreeSpace*9/8
			sc.untilRefused(func(i int) []kv.Op { return slices.Repeat([]kv.Op{{Kind: kv.Delete, Key: sc.key(i)}}, 50) })
		},
		"a feed": func(sc scene) {
			sc.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
				return core.AlterTable(now, adminapi.TableChange{Name: cell.DefaultTable, Feed: new(adminapi.MillisOf(time.Minute))})
			})
			sc.stage.wait(3 * time.Second)
			sc.untilRefused(func(int) []kv.Op { return []kv.Op{sc.put(0, 8<<10, 0)} })
			sc.disks.squeeze()
			sc.stage.wait(life)
		},
		"the answers of failed conditions": func(sc scene) {
			const rows, size = 50, 8 << 10
			for i := range rows {
				sc.run(sc.leader().process.time().Wall, sc.put(i, size, 0))
			}
			sc.stage.wait(time.Second)
			sc.untilRefused(func(i int) []kv.Op {
				return []kv.Op{{Kind: kv.Put, Key: sc.key(i % rows), If: kv.Condition{Test: kv.IfAbsent}}}
			})
			sc.stage.wait(time.Second)
			sc.stage.must(sc.disks.worst == multiraft.Roomy, "writes that changed nothing have filled the disks")
		},
	} {
		t.Run(kind, func(t *testing.T) {
			settings := threeNodes()
			settings.retryWindow, settings.policy.RangesPerNode, settings.policy.SplitSize = life, 0, 1<<30
			tellSeeds(t, *firstSeed, seedsToRun(3), settings, func(st *stage) {
				table, _ := st.latest.Table(cell.DefaultTable)
				f := &filler{world: st.world, send: st.sendToDefaultTable, tag: strings.TrimSuffix(st.family.Prefix, "/")}
				sc := scene{stage: st, disks: st.shrinkDisks(table.ID), filler: f}
				sc.untilRefused = func(next func(int) []kv.Op) {
					for i, end := 0, st.now+life; f.run(st.leader().process.time().Wall, next(i)...) == 0; i++ {
						st.must(st.now < end, "nothing was refused, and the disks have %d bytes", sc.disks.used[st.leader()])
					}
				}
				fill(sc)
				st.wait(2 * life)
				st.write()
				sc.disks.remove()
			})
		})
	}
}

// The cell has no other node to move the replica to.
func TestStoryOneFullDiskOfThreeEmptiesOnceItsRowsHaveExpired(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "full-follower-1", Symptom: `the disk still has \d+ bytes of rows that have expired`}) {
		return
	}
	const life, size = 20 * time.Second, 8 << 10
	settings := threeNodes()
	settings.logSize, settings.policy.RangesPerNode, settings.policy.SplitSize = 64<<20, 0, 1<<30
	tellSeeds(t, *firstSeed, seedsToRun(1), settings, func(st *stage) {
		table, _ := st.latest.Table(cell.DefaultTable)
		disks := st.shrinkDisks(table.ID)
		_, _, disks.only = st.cast()
		f := &filler{world: st.world, send: st.sendToDefaultTable, tag: strings.TrimSuffix(st.family.Prefix, "/")}
		for i := 0; disks.worst < multiraft.Exhausted; i++ {
			f.run(st.leader().process.time().Wall, f.put(i, size, life))
		}
		st.wait(3 * life)
		st.must(disks.only.space == multiraft.Roomy, "the disk still has %d bytes of rows that have expired", disks.used[disks.only])
		disks.remove()
	})
}

func TestStorySessionsBesideADeadStandbyNeverFillTheDisks(t *testing.T) {
	if !release.IsActive(release.Protocol15) {
		t.Skip("the delete log has no size before protocol 15")
	}
	settings := plainFleet()
	settings.padding, settings.cell.limits.backlog = 0, smallDisk/4
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(2), settings, func(sc *scene) {
		disks := sc.home.shrinkDisks(sc.span().Home.Table)
		f := &filler{world: sc.world, send: sc.connectToFeedFrom(sc.home), tag: strings.TrimSuffix(sc.list.Prefix, "/")}
		sc.isolate(sc.standby)
		const size = 8 << 10
		for i := range 2 * smallDisk / size {
			refused := f.run(sc.home.machines[0].process.time().Wall, f.put(i, size, time.Second))
			sc.must(refused == 0, "session %d was refused, for the disks are full", i)
			sc.wait(150 * ms)
		}
		sc.must(disks.worst == multiraft.Roomy && disks.used[sc.home.machines[0]] > 0, "the disks were full, or not measured")
		disks.remove()
		sc.heal()
	})
}
