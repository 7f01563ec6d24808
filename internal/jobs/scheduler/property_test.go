package scheduler

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var seeds = flag.Uint64("seeds", 4, "how many random histories to run")

// A trial is a random history of faults and commands. All along, the machines check
// that no task runs twice at once or beside a permit, that epochs rise, and that no
// node works for two pools.
type trial struct {
	*world
	accepted map[string]int // Batch jobs, with their counts.
	jobs     int
}

func TestFaultsAndCommandsInAnyOrder(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(seed, t.Fatalf, func(string, ...any) {})
			defer tr.close()
			tr.run(60)
			tr.check()
		})
	}
}

func TestASeedRepeatsItsHistory(t *testing.T) {
	var histories [2]strings.Builder
	for i := range histories {
		var tr *trial
		tr = newTrial(7, t.Fatalf, func(format string, args ...any) { fmt.Fprintln(&histories[i], tr.now, fmt.Sprintf(format, args...)) })
		tr.run(25)
		tr.close()
	}
	if first := histories[0].String(); first == "" || first != histories[1].String() {
		t.Errorf("one run:\n%s\nand the other:\n%s", first, &histories[1])
	}
}

func newTrial(seed uint64, failf, tell func(string, ...any)) *trial {
	tr := &trial{world: newWorld(seed, failf, tell), accepted: map[string]int{}}
	tr.found([]string{"east", "west", "north"}, 3)
	for _, s := range tr.cells {
		for _, m := range s.machines {
			m.rate = 1 - tr.rand.Float64()/11 // A scheduler's runs up to 10% faster.
			m.boot()
		}
	}
	tr.loss = 0.03
	return tr
}

func pick[T any](w *world, items []T) T { return items[w.rand.IntN(len(items))] }

func (tr *trial) run(steps int) {
	for range steps {
		tr.command()
		tr.disturb()
		for _, s := range tr.cells {
			machineFaults["write"](pick(tr.world, s.machines))
		}
		tr.pass(time.Duration(tr.rand.ExpFloat64() * float64(2*time.Second)))
	}
}

func (tr *trial) command() {
	w, site := tr.world, pick(tr.world, tr.cells)
	switch w.rand.IntN(7) {
	case 0, 1:
		name, count := fmt.Sprint("job-", tr.jobs), 1+w.rand.IntN(10)
		wish := pick(w, []string{"", "", "spread: cells", "region: " + site.name})
		tr.jobs++
		if _, err := w.submit(fmt.Sprintf("{name: %s, count: %d, cpu: 0.5, retries: 0, command: [work, %ds], %s}", name, count, 1+w.rand.IntN(8), wish), adminapi.SubmitRequest{}); err == nil {
			tr.accepted[name] = count
		}
	case 2:
		w.submit(fmt.Sprintf("{name: web, kind: service, count: %d, cpu: 0.2, spread: cells, command: [serve, v%d]}", w.rand.IntN(6), w.rand.IntN(3)), adminapi.SubmitRequest{})
	case 3:
		w.submit("{name: often, count: 4, spread: cells, command: [work, 1s]}", adminapi.SubmitRequest{Again: true})
	case 4:
		name := pick(w, []string{"web", "often"})
		call[struct{}](w, w.homeOf(name), MethodStop, adminapi.JobRequest{Name: name})
	case 5:
		w.submit("{name: shop, kind: service, count: 2, pool: checkout, command: [serve]}", adminapi.SubmitRequest{})
	case 6:
		call[any](w, site.name, MethodLend, Lend{Loan: "sale", Nodes: []string{pick(w, site.machines).name}, Pool: "checkout", Return: w.rand.IntN(2) == 0})
	}
}

func (tr *trial) disturb() {
	at := pick(tr.world, tr.cells)
	m := pick(tr.world, at.machines)
	switch fault := pick(tr.world, strings.Fields("kill restart restart wipe pause kill-leader pause-leader move lose heal heal rest")); {
	case fault == "lose" && !slices.ContainsFunc(tr.cells, func(s *site) bool { return s.cut }):
		at.cut = true
		cellFaults["failover"](at)
		tr.after(time.Duration(tr.rand.IntN(30))*time.Second, func() { cellFaults["heal"](at) })
	case fault == "move" && at.cut, fault == "pause" && m.process == nil:
	case cellFaults[fault] != nil:
		cellFaults[fault](at)
	case machineFaults[fault] != nil:
		machineFaults[fault](m)
	}
}

// check mends everything, and expects every job that was accepted to succeed.
func (tr *trial) check() {
	tr.loss = 0
	tr.pass(45 * time.Second)
	for i, s := range tr.cells {
		var names []string
		for _, m := range s.machines {
			names = append(names, m.name)
			m.boot()
		}
		call[any](tr.world, s.name, MethodLend, Lend{Loan: "sale", Nodes: names, Return: true})
		if sp := tr.spans[i]; sp.Home.Cell != s.name { // A failback, for the jobs that ask for a region.
			sp.Standby.Cell = s.name
			sp.promote(tr.world, false)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tr.accepted)) {
		tr.await(name, func(s adminapi.JobStatus) bool { return s.State == adminapi.Succeeded })
		for i := range tr.accepted[name] {
			if !slices.ContainsFunc(tr.runs[job.TaskID{Job: name, Index: i}], func(r *run) bool { return r.Outcome == job.Succeeded }) {
				tr.failf("%s has succeeded, though task %d never did", name, i)
			}
		}
	}
	tr.await("web", func(s adminapi.JobStatus) bool {
		return s.Name == "" || s.State.Ended() || !s.Updating && s.Counts.Healthy == s.Count
	})
}

func (tr *trial) await(name string, done func(adminapi.JobStatus) bool) {
	for giveUp := tr.now + 5*time.Minute; ; tr.pass(time.Second) {
		status, err := tr.status(name)
		if done(status) {
			return
		} else if tr.now > giveUp {
			tr.failf("%s is stuck: %+v, %v", name, status, err)
		}
	}
}

// With a surge, no change leaves fewer tasks healthy than the lowest count since the service was last whole.
// Its tasks overflow into other cells. It is not spread, since a move has no surge.
func TestReleasesScalingsAndRollbacksInAnyOrder(t *testing.T) {
	for seed := range *seeds * 5 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 0))
			release := func(command string, canary int) string {
				return web(fmt.Sprintf("count: %d, cpu: 0.2, update: {surge: %d, canary: %d}, command: [%s, v%d]",
					1+dice.IntN(6), 1+dice.IntN(3), canary, command, dice.IntN(4)))
			}
			steps := []string{"found 1 east west north", release("warm", 0), "pass 10s"}
			s, floor := newStory(t, steps...), job.MaxCount
			isUnsettled := func(task adminapi.TaskStatus) bool { return task.HealthyFor.Duration() < 2*time.Second }
			look := func() {
				if status, err := s.status("web"); err == nil {
					if floor = min(floor, status.Spec.Count); !status.Updating && !slices.ContainsFunc(status.Tasks, isUnsettled) {
						floor = status.Count
					}
				}
			}
			for range 25 {
				look()
				steps = append(steps, []string{
					release("warm", 0), release("warm", dice.IntN(3)), release("fail", dice.IntN(2)), release("ail", 0),
					fmt.Sprint("scale web ", 1+dice.IntN(6)), "rollback web", "promote web", "kill-leader " + s.homeOf("web"),
				}[dice.IntN(8)])
				s.play(steps[len(steps)-1])
				look()
				wait := time.Duration(dice.ExpFloat64() * float64(5*time.Second))
				before, least := floor, s.leastHealthy(wait)
				if look(); least < min(before, floor) {
					t.Fatalf("%d tasks were healthy, and not %d, after\n%s", least, min(before, floor), strings.Join(steps, "\n"))
				}
				steps = append(steps, fmt.Sprint("pass ", wait))
			}
			s.play("pass 1m", release("serve", 0), "pass 1m")
			s.expectUpdated(t)
		})
	}
}
