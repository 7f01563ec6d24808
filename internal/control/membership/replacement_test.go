package membership_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A process that has been replaced is an old disk that has never been through package rejoin. Whatever has become of
// its successor, it must not go on.
func TestAReplacedProcessStopsWhenItWakes(t *testing.T) {
	for _, successor := range []string{"has the same address", "is down", "is silent"} {
		t.Run("its successor "+successor, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				replacement := f.nodes[1]
				old := replacement.process
				old.freeze(true)
				replacement.disk = vfs.NewCrashableMem()
				if successor != "has the same address" {
					replacement.Addr = "new:1"
				}
				f.start(replacement)
				time.Sleep(2 * time.Minute)
				f.settle(f.nodes[0])

				switch successor {
				case "is down":
					replacement.stop()
				case "is silent":
					replacement.freeze(true)
				}
				old.freeze(false)
				time.Sleep(time.Minute)
				if old.running() {
					t.Errorf("a minute after it woke, the replaced process is still running as node %d", old.id)
				}
			})
		})
	}
}

func TestAReplacedMachineThatIsSwitchedOnDoesNotDriveOutItsReplacement(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		replacement := f.nodes[1]
		time.Sleep(5 * time.Second)
		replacement.stop()
		old := &node{Config: replacement.Config, disk: replacement.disk}
		replacement.Addr, replacement.disk = "new:1", vfs.NewCrashableMem()
		f.start(replacement)
		time.Sleep(time.Minute)
		f.settle(f.nodes[0])

		f.start(old)
		time.Sleep(time.Minute)
		if old.running() || !replacement.running() {
			t.Errorf("a minute after the old machine was switched on: it runs: %v; its replacement runs: %v", old.running(), replacement.running())
		}
	})
}

func dayAhead() time.Time { return time.Now().Add(24 * time.Hour) }

func (f *fleet) copyOf(n *node, addr string) *node {
	twin := &node{Config: n.Config, disk: n.disk.CrashClone(vfs.CrashCloneCfg{})}
	twin.Addr = addr
	return twin
}

func TestAReplacedMachineStaysOutWhateverItsClockSaid(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		n.stop()
		n.Now = dayAhead
		f.start(n)
		time.Sleep(10 * time.Second)
		n.stop()
		old := f.copyOf(n, n.Addr)
		n.Addr, n.disk, n.Now = "new:1", vfs.NewCrashableMem(), nil
		f.start(n)
		f.settle(f.nodes[0])
		n.stop() // Its replacement need not be there to keep it out.
		f.start(old)
		if err := old.exit(); !errors.Is(err, membership.ErrReplaced) || old.id != 0 {
			t.Errorf("the old machine ended with %v, as node %d", err, old.id)
		}
	})
}

// A node that was started once with its disk not mounted must be able to have that disk back.
func TestAnEarlierDiskMayReturnAtTheAddressOfTheLaterOne(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		disk := n.disk
		f.wipe(n)
		f.start(n)
		time.Sleep(10 * time.Second)
		n.stop()
		emptyRun := n.member.Boot()
		n.disk = disk
		f.start(n)
		time.Sleep(time.Minute)
		if !n.running() || n.member.Boot() <= emptyRun {
			t.Errorf("it runs: %v, with Boot %d after %d", n.running(), n.member.Boot(), emptyRun)
		}
	})
}

func TestTwoCopiesOfADiskNeverShareABoot(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		n.stop()
		n.Now = dayAhead
		f.start(n)
		time.Sleep(10 * time.Second)
		f.cutPower(f.nodes...) // Neither copy has anybody to ask.
		n.Now = nil
		first, second := f.copyOf(n, "first:1"), f.copyOf(n, "second:1")
		f.start(first)
		f.start(second)
		time.Sleep(5 * time.Second)
		if a, b := first.member.Boot(), second.member.Boot(); a == b || min(a, b) <= n.member.Boot() {
			t.Errorf("after Boot %d, the copies have %d and %d", n.member.Boot(), a, b)
		}
		f.start(f.nodes[0])
		f.start(f.nodes[2])
		time.Sleep(2 * time.Minute)
		if first.running() == second.running() {
			t.Errorf("the first copy runs: %v; the second runs: %v", first.running(), second.running())
		}
	})
}

func TestADiskDoesNotStartWhileItsCopyRunsElsewhere(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		time.Sleep(5 * time.Second)
		n.stop()
		original := f.copyOf(n, n.Addr)
		n.Addr = "new:1"
		f.start(n)
		f.settle(f.nodes[0])
		f.start(original)
		if err := original.exit(); !errors.Is(err, membership.ErrNameInUse) || !n.running() {
			t.Errorf("the original ended with %v; its copy runs: %v", err, n.running())
		}
	})
}

// The map never records the run whose clock was ahead. Only the node's own disk and one peer know of it.
func TestANodeWhoseClockWasPutRightOutranksItsLastRun(t *testing.T) {
	for _, disk := range []string{"kept", "restored", "restored while the peer is silent"} {
		t.Run(disk, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				peer, n := f.nodes[0], f.nodes[1]
				f.cutPower(n, f.nodes[2])
				peer.freeze(true)
				snapshot := f.copyOf(n, n.Addr).disk
				n.Now = dayAhead
				f.start(n)
				time.Sleep(5 * time.Second)
				f.cutPower(n)
				ahead := cell.Process{Boot: n.member.Boot(), Addr: n.Addr}
				peer.member.NoteProcess(n.id, ahead)

				n.Now = nil
				if disk != "kept" {
					n.disk = snapshot
				}
				peer.freeze(disk != "restored")
				f.start(n)
				time.Sleep(5 * time.Second)
				if disk == "restored while the peer is silent" {
					n.member.NoteProcess(n.id, ahead) // As the peer's rejection does.
					if err := n.exit(); !errors.Is(err, membership.ErrSuperseded) || errors.Is(err, membership.ErrMisconfigured) {
						t.Fatalf("it ended with %v, and its supervisor would not start it again", err)
					}
					f.start(n)
					time.Sleep(5 * time.Second)
				}
				if !n.running() || n.member.Boot() <= ahead.Boot {
					t.Errorf("it runs: %v, with Boot %d after %d", n.running(), n.member.Boot(), ahead.Boot)
				}
			})
		})
	}
}

func TestAPeerRemembersAReplacementAfterAPowerCut(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		peer, replacement := f.nodes[0], cell.Process{Boot: cell.NewBoot(1, time.Now()), Addr: "new:1"}
		f.cutPower(f.nodes[1:]...)
		peer.member.NoteProcess(2, replacement)
		time.Sleep(time.Second)
		f.cutPower(peer)
		f.start(peer)
		if got := peer.member.Processes()[2]; got != replacement {
			t.Errorf("it knows of %+v", got)
		}
	})
}

// The node's address is a host name. It now leads to the replacement, but the old machine still resolves it to itself.
func TestAReplacedMachineThatResolvesItsNameToItselfStaysOut(t *testing.T) {
	for _, successor := range []string{"runs", "is down"} {
		t.Run("its successor "+successor, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				n := f.nodes[1]
				old := &node{Config: n.Config, disk: n.disk, lostAddress: true}
				f.wipe(n)
				f.start(n)
				time.Sleep(10 * time.Second)
				if successor == "is down" {
					n.stop()
				}
				f.start(old)
				time.Sleep(time.Minute)
				if successor == "is down" {
					f.start(n)
				}
				if err := old.exit(); !errors.Is(err, membership.ErrReplaced) || old.id != 0 || !n.running() {
					t.Errorf("the old machine ended with %v, as node %d; its replacement runs: %v", err, old.id, n.running())
				}
			})
		})
	}
}

// An error that its supervisor answers with a restart would have it take the node back, again and again.
func TestACopyOfADiskThatPeersDoNotReachEndsForGood(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[1]
		n.stop()
		twin := f.copyOf(n, n.Addr)
		twin.lostAddress = true
		f.start(twin)
		time.Sleep(5 * time.Second)
		f.start(n)
		if err := twin.exit(); !errors.Is(err, membership.ErrNameInUse) || !n.running() {
			t.Errorf("the copy ended with %v; the original runs: %v", err, n.running())
		}
	})
}
