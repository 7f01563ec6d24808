package stream

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

var handOverSeeds = flag.Uint64("seeds", 6, "how many seeds TestNoChangeOfWorkerOrReceiverLosesAWrite plays")

func TestASuccessorKeepsTheWorkersAndWhatTheyHaveReceived(t *testing.T) {
	for name, isLast := range map[string]func(kv.Command) bool{
		"as they prepare":      func(cmd kv.Command) bool { return asksWorker(cmd, "prepare") },
		"as the head is saved": storesHead,
		"as they commit":       func(cmd kv.Command) bool { return asksWorker(cmd, "commit") },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelOfFourWorkers(t)
			m.valueSize, m.connecting = 2000, time.Second
			before, written := m.workers(), m.written
			m.linkBytes = 0
			m.refuses = func(cmd kv.Command) bool {
				if isLast(cmd) {
					m.refuses = nil
					m.moveReceiver(0)
				}
				return false
			}
			lags := slices.DeleteFunc(m.run(2*time.Second, 5*busyRate), func(lag time.Duration) bool { return lag > time.Hour })
			if worst := slices.Max(lags); worst > 600*time.Millisecond || !slices.Equal(m.workers(), before) {
				t.Errorf("the lag reached %v, and the workers %v have become %v", worst, before, m.workers())
			}
			if needed := (m.written - written) * m.valueSize; m.linkBytes > needed*11/10 {
				t.Errorf("%d bytes crossed the link, for %d of values", m.linkBytes, needed)
			}
			m.mustCatchUp(t)
		})
	}
}

// A receiver that has been replaced may go on for a while. So may a worker fail at any step, and any command be lost.
func TestNoChangeOfWorkerOrReceiverLosesAWrite(t *testing.T) {
	for seed := range *handOverSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m, dice := newModel(4), rand.New(rand.NewPCG(seed, 0))
			defer m.close()
			m.thresholds = Thresholds{PartitionRanges: 1, StageFrom: 1}
			m.receiver.set.config.PartitionRanges = 1
			m.machines = newMachines(time.Duration(1+dice.IntN(30)) * time.Millisecond)
			m.run(divideAfter+time.Second, busyRate)
			m.refuses = func(cmd kv.Command) bool { return dice.IntN(500) == 0 }
			m.delays = func() time.Duration { return time.Duration(dice.IntN(20)/19*dice.IntN(400)) * time.Millisecond }
			for range 30 {
				if dice.IntN(3) == 0 {
					m.moveLeader(dice.IntN(len(m.standby)))
				} else {
					m.moveReceiver(time.Duration(dice.IntN(2)*dice.IntN(1000)) * time.Millisecond)
				}
				m.runAndCheck(t, time.Duration(dice.IntN(1500))*time.Millisecond)
			}
			m.refuses, m.delays = nil, nil
			m.runAndCheck(t, 2*stuckAfter)
			m.mustCatchUp(t)
		})
	}
}

// runAndCheck writes for a time. The standby must always have every write from before the receiver's lag, and no loss.
func (m *model) runAndCheck(t *testing.T, lasts time.Duration) {
	const step = 5 * time.Millisecond
	for range lasts / step {
		m.run(step, busyRate)
		r, running := m.receiver.set.posts[1].Agent()
		if !running {
			continue
		}
		if len(r.applied.Losses) > 0 {
			t.Fatalf("at %v, the receiver has found the losses %v", m.now, r.applied.Losses)
		}
		promised := r.applied.Watermark
		if r.fresh.known {
			promised = max(promised, modelStart.Add(r.fresh.at)-1)
		}
		for i, home := range m.home {
			if next := m.standbyWrites[i]; next < len(home.clocks) && home.clocks[next] <= promised {
				t.Fatalf("at %v, range %d lacks a write that is %v older than the receiver says", m.now, i, promised.Sub(home.clocks[next]))
			}
		}
	}
}
