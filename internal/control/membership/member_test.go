package membership_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/model/cell/celltest"
	fleetmodel "github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestCellForms(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.add(7)
		time.Sleep(time.Minute)
		_, err := f.admin(f.nodes[0]).Status(t.Context())
		f.wantCode(err, adminapi.Refused, adminapi.CodeNotJoined) // No node founds a cell by itself.

		f.must(f.admin(f.nodes[0]).Init(t.Context()))
		status := f.settle(f.nodes[6])
		f.must(f.admin(f.nodes[3]).Init(t.Context()))
		if got := status.Cells[0]; !got.Quorum || got.Ranges != 15 || got.CanLose != 1 || len(status.Problems) > 0 {
			t.Errorf("status is %+v", status)
		}
		if m := f.nodes[0].member.Map(); len(m.Group().Replicas) != 5 {
			t.Errorf("the metadata range is %v, want five voters", m.Group().Replicas)
		}
	})
}

func TestANodeThatIsRestartingAdvisesNoNewCell(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[0]
		n.stop()
		cfg := n.Config
		cfg.FS = n.disk
		starting, err := membership.Open(cfg, nil)
		f.must(err)
		_, err = starting.Status(t.Context())
		if f.wantCode(err, adminapi.Refused, adminapi.CodeNotJoined); strings.Contains(err.Error(), "cell init") {
			t.Errorf("it says: %v", err)
		}
	})
}

func TestACellKeepsOneClockSecret(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		secret := f.nodes[0].member.Map().Ledger.ClockSecret
		f.cutPower(f.nodes...)
		for _, n := range f.nodes {
			f.start(n)
		}
		f.settle(f.nodes[0])
		for i, n := range f.nodes {
			if got := n.member.Map().Ledger.ClockSecret; got == "" || got != secret {
				t.Errorf("node %d has the secret %q, and the cell had %q", i, got, secret)
			}
		}
	})
}

func TestCreateTable(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(6)
		operator, orders := f.admin(f.nodes[5]), adminapi.TableSpec{Name: "orders", Replicas: 5}
		f.must(operator.CreateTable(t.Context(), orders))
		for _, n := range f.nodes {
			m, err := n.member.Refresh(t.Context())
			f.must(err)
			if _, ok := m.Table("orders"); !ok || !m.Ranges[len(m.Ranges)-1].Started {
				t.Errorf("%s refreshed its map, and the table does not serve", n.Name)
			}
		}
		f.must(operator.CreateTable(t.Context(), orders))
		f.wantCode(operator.CreateTable(t.Context(), adminapi.TableSpec{Name: "orders", Replicas: 3}), adminapi.Refused, "table_exists")
		f.wantCode(operator.CreateTable(t.Context(), adminapi.TableSpec{Name: "x", Replicas: 4}), adminapi.Invalid, "bad_request")
		f.wantCode(operator.Call(t.Context(), "create-table", "nonsense", nil), adminapi.Invalid, "bad_request")
		f.wantCode(operator.Call(t.Context(), "nonsense", nil, nil), adminapi.Invalid, "unknown_method")
		tables, err := operator.Tables(t.Context())
		if want := []adminapi.TableSpec{{Name: "default", Replicas: 3}, orders}; err != nil || !reflect.DeepEqual(tables, want) {
			t.Errorf("tables are %v, %v; want %v", tables, err, want)
		}
	})
}

func TestPowerLossWhileForming(t *testing.T) {
	for after := time.Duration(0); after < 4*time.Second; after += 190 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.add(5)
				f.must(f.admin(f.nodes[0]).Init(t.Context()))
				founded := f.nodes[0].member.Map().CellID
				time.Sleep(after)
				f.cutPower(f.nodes...)
				for _, n := range f.nodes {
					f.start(n)
				}
				if status := f.settle(f.nodes[4]); len(status.Nodes) != 5 || f.nodes[4].member.Map().CellID != founded {
					t.Errorf("another cell came back: %+v", status)
				}
			})
		})
	}
}

func TestFoundingIsNotRepeatedOnceDone(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		f.cutPower(f.nodes[0])
		f.start(f.nodes[0])
		f.settle(f.nodes[0])
		if f.nodes[0].founder {
			t.Error("the plane was told to found a metadata range that had a history")
		}
	})
}

func TestFounderWithACopyOfItsFirstDiskIsNotVouchedFor(t *testing.T) {
	for name, join := range map[string][]string{"no join address": nil, "a join address": {"host1:1", "host2:1"}} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.add(1)
				founder := f.nodes[0]
				f.must(f.admin(founder).Init(t.Context()))
				old := founder.disk.CrashClone(vfs.CrashCloneCfg{})
				f.add(2)
				f.settle(founder)
				f.cutPower(f.nodes...)
				founder.disk, founder.Join = old, join
				f.start(founder)
				if join != nil {
					f.add(1) // A newcomer knows nothing, and cannot stand in for a silent node.
				}
				time.Sleep(time.Minute)
				f.start(f.nodes[1])
				f.start(f.nodes[2])
				f.settle(founder)
				if founder.stop(); founder.vouched {
					t.Error("it was allowed to lead alone")
				}
			})
		})
	}
}

func TestInitRefusesASecondCell(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		founder := f.nodes[0]
		f.nodes[1].freeze(true)
		f.nodes[2].freeze(true)
		f.wipe(founder)
		f.start(founder)
		founder.member.Suggest(f.nodes[1].Addr)
		f.wantCode(f.admin(founder).Init(t.Context()), adminapi.Refused, "cell_exists")

		// A join address that is in a cell is proof too, even if it cannot admit anyone.
		f.nodes[1].freeze(false)
		founder.stop()
		late := &node{disk: vfs.NewCrashableMem(), Config: f.nodes[2].Config}
		late.Name, late.Addr, late.Join = "late", "late:1", []string{f.nodes[1].Addr}
		f.start(late)
		f.wantCode(f.admin(late).Init(t.Context()), adminapi.Refused, "cell_exists")
	})
}

func TestTwoInitsFoundOneCell(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.add(3)
		for _, n := range f.nodes {
			n.stop()
			n.Join = []string{"host1:1", "host2:1", "host3:1"}
			f.start(n)
		}
		var operators sync.WaitGroup
		for _, n := range f.nodes {
			operators.Go(func() { f.admin(n).Init(t.Context()) })
		}
		operators.Wait()
		time.Sleep(5 * time.Second)
		f.must(f.admin(f.nodes[0]).Init(t.Context())) // They may all have given way.
		f.settle(f.nodes[0])
	})
}

func TestWipedNodeFindsItsIDWithoutAQuorum(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		wiped, id := f.nodes[1], f.nodes[1].id
		f.nodes[2].stop()
		f.wipe(wiped)
		f.await(f.nodes[0], "no quorum", func(s adminapi.Status) bool { return !s.Cells[0].Quorum })
		f.start(wiped)
		f.await(wiped, "a quorum", func(s adminapi.Status) bool { return s.Cells[0].Quorum })
		if wiped.id != id {
			t.Errorf("it came back as node %d, not %d", wiped.id, id)
		}
	})
}

func TestWipedFounderIsFetchedBack(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(6)
		founder := f.nodes[0] // It has no join address.
		f.wipe(founder)
		time.Sleep(5 * time.Second)
		f.start(founder)
		f.settle(founder)
		if founder.id != 1 || founder.founder {
			t.Errorf("it came back as node %d, founder=%v", founder.id, founder.founder)
		}
	})
}

func TestEveryNodeMayChangeItsAddress(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(6)
		f.cutPower(f.nodes...)
		for i, n := range f.nodes {
			n.Addr, n.Join = fmt.Sprint("host", i+1, ":2"), []string{"host6:2"}
			f.start(n)
		}
		f.settle(f.nodes[0])
	})
}

func TestTwoProcessesCannotShareAName(t *testing.T) {
	for name, copyDisk := range map[string]bool{"empty disk": false, "copied disk": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				twin := &node{disk: vfs.NewCrashableMem(), Config: f.nodes[1].Config}
				if twin.Addr = "twin:1"; copyDisk {
					twin.disk = f.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
				}
				f.start(twin)
				if err := twin.exit(); !errors.Is(err, membership.ErrNameInUse) || twin.id != 0 {
					t.Errorf("the twin ended with %v, as node %d", err, twin.id)
				}
				f.settle(f.nodes[0])
			})
		})
	}
}

func TestSilentNodeIsReplacedOnlyOnceDead(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		old := f.nodes[1].process
		old.freeze(true)
		replacement := f.nodes[1]
		replacement.disk, replacement.Addr = vfs.NewCrashableMem(), "new:1"
		f.start(replacement)
		time.Sleep(50 * time.Second)
		if replacement.member.Map() != nil {
			t.Fatal("it took the name of a node that might only be paused")
		}
		f.settle(f.nodes[0])
		old.freeze(false)
		if err := old.exit(); !errors.Is(err, membership.ErrNameInUse) {
			t.Errorf("the old process woke, and ended with %v", err)
		}
	})
}

func TestFolderOfAnotherNode(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		f.nodes[1].stop()
		for want, change := range map[string]func(*node){
			"name":   func(n *node) { n.Name = "other" },
			"cell":   func(n *node) { n.Cell = "west-1" },
			"domain": func(n *node) { n.Domain = "elsewhere" },
		} {
			other := *f.nodes[1]
			change(&other)
			err := f.tryStart(&other)
			if !errors.Is(err, membership.ErrMisconfigured) || errors.Is(err, membership.ErrForeignFolder) == (want == "domain") {
				t.Errorf("with another %s: %v", want, err)
			}
		}
	})
}

func TestDamagedFiles(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		damage := func(name string) {
			n.stop()
			file, err := n.disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
			f.must(err)
			_, err = file.WriteAt([]byte("~"), 62)
			f.must(errors.Join(err, file.Close()))
		}
		damage("/map.json") // It is only a copy.
		f.start(n)
		f.settle(n)
		damage("/identity.json")
		if err := f.tryStart(n); !errors.Is(err, membership.ErrMisconfigured) {
			t.Errorf("with a damaged identity: %v", err)
		}
	})
}

func TestTheFleetMapOutlastsAPowerCutButNotDamage(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		n.member.SaveFleetMap(&fleetmodel.Map{Era: 1})
		n.member.SaveFleetMap(&fleetmodel.Map{Era: 2})
		time.Sleep(time.Minute)
		f.cutPower(n)
		f.start(n)
		if saved := n.member.SavedFleetMap(); saved == nil || saved.Era != 2 {
			t.Errorf("after a power cut, the saved map is %+v", saved)
		}

		file, err := n.disk.OpenReadWrite("/fleet-map.json", vfs.WriteCategoryUnspecified)
		f.must(err)
		_, err = file.WriteAt([]byte("~"), 62)
		f.must(errors.Join(err, file.Close()))
		if saved := n.member.SavedFleetMap(); saved != nil {
			t.Errorf("a damaged map was read as %+v", saved)
		}
	})
}

func TestRemovedNodeStopsAndItsNameIsFree(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(7)
		leaver := f.cellController()
		operator, id := f.admin(f.nodes[1]), leaver.id
		f.wantCode(operator.Remove(t.Context(), adminapi.RemoveRequest{Node: leaver.Name}), adminapi.Refused, "node_has_replicas")
		f.wantCode(operator.Drain(t.Context(), adminapi.DrainRequest{Node: "nobody"}), adminapi.NotFound, "unknown_node")
		f.must(operator.Drain(t.Context(), adminapi.DrainRequest{Node: leaver.Name}))
		f.settle(f.nodes[1])
		f.must(operator.Remove(t.Context(), adminapi.RemoveRequest{Node: leaver.Name}))
		for range 2 {
			if err := leaver.exit(); !errors.Is(err, membership.ErrRemoved) {
				t.Fatalf("it ended with %v", err)
			}
			f.start(leaver)
		}
		f.wipe(leaver)
		leaver.Join = []string{f.nodes[1].Addr}
		f.start(leaver)
		if status := f.settle(leaver); leaver.id == id || nodeIn(status, leaver.Name).Replicas == 0 {
			t.Errorf("it came back as node %d: %+v", leaver.id, nodeIn(status, leaver.Name))
		}
	})
}

func TestAChangeWhoseAnswerWasLostIsNeverDenied(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(7)
		operator, leaver := f.admin(f.nodes[1]), f.nodes[6]
		remove := func() error {
			f.unanswered.Store(new("controller/remove"))
			return operator.Remove(t.Context(), adminapi.RemoveRequest{Node: leaver.Name})
		}
		f.wantCode(remove(), adminapi.Unknown, "node_has_replicas")
		f.must(operator.Drain(t.Context(), adminapi.DrainRequest{Node: leaver.Name}))
		f.settle(f.nodes[1])
		f.must(remove())
		f.wantCode(operator.Remove(t.Context(), adminapi.RemoveRequest{Node: leaver.Name}), adminapi.NotFound, "unknown_node")
	})
}

func TestAnAlterationWhoseAnswerWasLostIsNeverDenied(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		operator := f.admin(f.nodes[1])
		f.must(operator.CreateTable(t.Context(), adminapi.TableSpec{Name: "orders", Replicas: 3}))
		f.unanswered.Store(new("controller/" + adminapi.MethodAlterTable.Name))
		_, err := operator.AlterTable(t.Context(), adminapi.TableChange{Name: "orders", Replicas: new(5)})
		f.wantCode(err, adminapi.Unknown, "too_few_domains")
	})
}

func TestCallsFindTheNextController(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(9)
		f.cellController().freeze(true)
		for _, n := range f.nodes[1:] {
			f.must(f.admin(n).Maintain(t.Context(), adminapi.MaintenanceRequest{Domain: "rack2", For: time.Minute}))
		}
	})
}

func TestStatusWithoutAQuorum(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		f.nodes[0].freeze(true)
		f.nodes[1].stop()
		asked := time.Now()
		status, err := f.admin(f.nodes[2]).Status(t.Context())
		f.must(err)
		if took := time.Since(asked); took > 3*time.Second {
			t.Errorf("status waited %v of fake time for a silent node", took)
		}
		states := []adminapi.NodeState{status.Nodes[0].State, status.Nodes[1].State, status.Nodes[2].State}
		if status.Cells[0].Quorum || status.Settled || status.Cells[0].CanLose != -1 ||
			!slices.Equal(states, []adminapi.NodeState{adminapi.Suspect, adminapi.Suspect, adminapi.Live}) ||
			!slices.Equal(status.Problems[0].WaitsFor, []string{"n1", "n2"}) && !slices.Equal(status.Problems[0].WaitsFor, []string{"n2", "n1"}) {
			t.Errorf("status is %+v", status)
		}
		f.wantCode(f.admin(f.nodes[2]).Drain(t.Context(), adminapi.DrainRequest{Node: "n1"}), adminapi.Refused, adminapi.CodeNoController)
	})
}

func TestANodeWhoseStatusReportsAreSlowIsNotDead(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(6)
		slow := f.nodes[5]
		slow.model(func(*celltest.Cell) { slow.slowness = 3 * time.Second })
		time.Sleep(2 * time.Minute)
		status, err := f.admin(f.nodes[0]).Status(t.Context())
		if f.must(err); nodeIn(status, slow.Name).State == adminapi.Dead || status.RepairBytes > 0 {
			t.Errorf("it was given up: %+v", status)
		}
	})
}

func TestAControllerThatIsSlowToDescribeItsCellIsNotCalledALostMajority(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		for i := range 50 {
			defer time.AfterFunc(time.Duration(i)*100*time.Millisecond, func() { f.unanswered.Store(new("controller/status")) }).Stop()
		}
		time.Sleep(time.Millisecond)
		status, err := f.admin(f.nodes[1]).Status(t.Context())
		f.must(err)
		if !status.HasQuorum() || status.Settled || len(status.Problems) != 1 || status.Problems[0].Code != "controller_busy" {
			t.Errorf("status is %+v", status)
		}
	})
}

// A node that is short of CPU is slow to answer anything.
func TestAControllerThatMissesOneQuestionAboutItsMajorityIsAskedAgain(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		for at := time.Duration(0); at < 2500*time.Millisecond; at += 100 * time.Millisecond {
			question := "controller/status"
			if at > 1500*time.Millisecond {
				question = "controller/majority"
			}
			defer time.AfterFunc(at, func() { f.unanswered.Store(&question) }).Stop()
		}
		time.Sleep(time.Millisecond)
		defer time.AfterFunc(2500*time.Millisecond, func() { f.unanswered.Store(nil) }).Stop()
		status, err := f.admin(f.nodes[1]).Status(t.Context())
		f.must(err)
		if !status.HasQuorum() || len(status.Problems) != 1 || status.Problems[0].Code != "controller_busy" {
			t.Errorf("status is %+v", status)
		}
	})
}
