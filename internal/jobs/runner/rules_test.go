package runner

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

func TestVitals(t *testing.T) {
	// A check a second passes (+) or fails (-). The task is healthy (h), not (.), or hopeless (x).
	for checks, want := range map[string]string{
		"----+-+":  "....hhh",
		"------":   ".....x",
		"+--+---":  "hh.hh.x",
		"+-+-+-+-": "hhhhhhhh",
	} {
		v, got := vitals{check: job.Health{Startup: job.Duration(5 * time.Second), Failures: 3}}, ""
		for i, result := range checks {
			healthy, hopeless := v.note(result == '+', time.Duration(i)*time.Second)
			got += map[[2]bool]string{{true, false}: "h", {false, false}: ".", {false, true}: "x"}[[2]bool{healthy, hopeless}]
		}
		if got != want {
			t.Errorf("%s gave %s, want %s", checks, got, want)
		}
	}
}

func TestWhatOutputIsKept(t *testing.T) {
	now := time.Now()
	many := func(count int, size int64, age time.Duration) (all []folder) {
		for i := range count {
			all = append(all, folder{id: runID{Epoch: job.LeaseEpoch(i)}, size: size, retired: now.Add(-age - time.Duration(i))})
		}
		return append(all, folder{size: 2 * keepBytes}) // Still running.
	}
	for name, c := range map[string]struct {
		all       []folder
		full      bool
		firstGone int
	}{
		"too many":  {many(keepRuns+5, 1, 0), false, keepRuns},
		"too large": {many(6, keepBytes/4, 0), false, 4},
		"too old":   {many(3, 1, keepFor), false, 1},
		"full disk": {many(3, keepBytesWhenFull/2, 0), true, 2},
	} {
		want := len(c.all) - 1 - c.firstGone
		if old := expendable(c.all, now, c.full); len(old) != want || int(old[0].id.Epoch) != c.firstGone {
			t.Errorf("%s: %+v would go", name, old)
		}
	}
}

func TestForgettingTakesANewBoot(t *testing.T) {
	r := &Runner{latest: map[job.TaskID]job.LeaseEpoch{}}
	for i := range maxRemembered + 1 {
		r.remember(runID{Task: job.TaskID{Index: i}})
		if _, first := r.latest[job.TaskID{}]; first != (r.boot == 0) {
			t.Fatalf("after %d tasks, the boot is %d", i, r.boot)
		}
	}
	if len(r.latest) > maxRemembered {
		t.Errorf("it remembers %d", len(r.latest))
	}
}

func TestTasksAreOfferedTheMemoryThatTheNodeDoesNotNeed(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct{ machine, node, want job.Bytes }{
		{64 * gib, 2 * gib, 48 * gib},
		{64 * gib, 32 * gib, 24 * gib},
		{4 * gib, 2 * gib, 3 * gib / 2},
		{2 * gib, 2 * gib, gib / 4},
	} {
		if got := memoryForTasks(c.machine, c.node); got != c.want {
			t.Errorf("with %v, of which the node keeps %v: got %v, want %v", c.machine, c.node, got, c.want)
		}
	}
}

func TestTasksGetUserIDsThatTheNodesUserNamespaceHas(t *testing.T) {
	for mapping, want := range map[string]idRange{
		"         0          0 4294967295\n": taskUserIDs[0],
		"0 1000 1\n1 100000 65536\n":         taskUserIDs[1],
		"0 1000 1\n":                         {},
	} {
		if got := usableUserIDs(mapping, func(int) bool { return false }); got != want {
			t.Errorf("%q: got %v, want %v", mapping, got, want)
		}
	}
}

func TestNoRangeOfUserIDsIsUsedThatBeginsWithAnAccount(t *testing.T) {
	hasAccount := func(uid int) bool { return uid == taskUserIDs[0].first }
	if got := usableUserIDs("0 0 4294967295", hasAccount); got != taskUserIDs[1] {
		t.Errorf("got %v, want %v", got, taskUserIDs[1])
	}
}

func TestADiskHangsOnlyWhileAWriteIsLongOverdue(t *testing.T) {
	var probe diskProbe
	before := supervisor.Now()
	probe.measure(func() {
		if probe.hangs(before + 4*time.Second) {
			t.Error("a pause of 4 s is taken for a hung disk")
		}
		if !probe.hangs(supervisor.Now() + 2*diskHungAfter) {
			t.Error("a write that never returns goes unnoticed")
		}
	})
	if probe.hangs(supervisor.Now() + 2*diskHungAfter) {
		t.Error("the write has returned, and the disk is still said to hang")
	}
}
