package node

import (
	"os"
	"testing"
	"time"
)

func TestTwoProcessesOfOneMachineShareItsClock(t *testing.T) {
	older := newUptime()
	older.started = older.started.Add(-time.Hour)
	apart, known := originOf(newUptime()).Since(originOf(older))
	_, unnamed := os.Stat(bootID)
	if known != (unnamed == nil) || known && apart.Round(time.Minute) != time.Hour {
		t.Errorf("processes that started an hour apart seem %v apart: %v", apart, known)
	}
}

func TestTheMonotonicClockCountsASuspensionAndNoStepOfTheWallClock(t *testing.T) {
	suspended := time.Hour // Before the node started.
	u := &uptime{machineSuspended: func() time.Duration { return suspended }, suspendedAtStart: suspended}
	if got := u.at(time.Second, time.Minute); got != time.Second {
		t.Errorf("after a second, and a step of the wall clock, it reads %v", got)
	}
	suspended += 20 * time.Second
	if got := u.at(2*time.Second, time.Minute+21*time.Second); got != 22*time.Second {
		t.Errorf("after two seconds awake and twenty suspended, it reads %v", got)
	}
}
