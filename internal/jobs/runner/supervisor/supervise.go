package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/container"
	"github.com/cellstone/cellstone/internal/jobs/runner/output"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// drainPatience bounds the wait for output once the task is dead. Only a
// stranger to whom it passed its stdout can hold that up.
const drainPatience = 5 * time.Second

// shutdownPatience is how long the end of a task is held back, in case the machine is shutting down. Every process then
// gets SIGTERM, at which a task may exit with 0, and the supervisor may learn of that before its own signal arrives.
const shutdownPatience = 100 * time.Millisecond

var (
	errShutdown    = errors.New("its machine was shut down, or its supervisor was told to end")
	errGuardKilled = errors.New("its supervisor's guard was killed")
)

// A Plan is all that a supervisor needs to start a task. It holds the task's
// credential, so it is never on a disk or a command line.
type Plan struct {
	Sandbox    sandbox.Spec
	Group      cgroup.Group
	Limits     cgroup.Limits
	OutputSize int64

	Container *container.Spec // Nil for a plain task.
}

func (p Plan) start(stdout, stderr *os.File) (pid int, err error) {
	if p.Container != nil {
		return container.Start(*p.Container, p.Sandbox, p.Group, stdout, stderr)
	}
	return sandbox.Start(p.Sandbox, p.Group, stdout, stderr)
}

// A ward is a task, as its supervisor has it.
type ward struct {
	plan    Plan
	pid     int // In the supervisor's PID namespace.
	nodePID int // The same process, in the node's.
	family  *family
	copying sync.WaitGroup

	shutdown chan os.Signal
}

// readPlan leaves the descriptor's offset alone, because the guard and the supervisor share it.
func readPlan() (plan Plan, err error) {
	err = json.NewDecoder(io.NewSectionReader(os.Stdin, 0, math.MaxInt64)).Decode(&plan)
	if err != nil {
		return plan, fmt.Errorf("its supervisor got no plan: %w", err)
	}
	return plan, nil
}

// supervise runs one task, and returns once nothing is left of it.
func supervise(p post) Exit {
	plan, err := readPlan()
	if err != nil {
		return broken(err)
	}
	w := &ward{plan: plan, family: newFamily(plan.Sandbox.User, plan.Sandbox.PIDNamespace)}
	w.shutdown = make(chan os.Signal, 1)
	signal.Notify(w.shutdown, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGINT)
	defer w.plan.Group.Remove()
	if err := w.plan.Group.Create(w.plan.Limits); err != nil {
		return broken(fmt.Errorf("cannot set its limits: %w", err))
	}
	news := readTerms(p.terms)
	terms := <-news
	if terms.Cause != "" || Now() >= terms.Deadline() {
		return terms.Exit()
	}
	switch err := w.start(p.dir); {
	case errors.Is(err, sandbox.ErrProgram):
		return Exit{Cause: BadProgram, Detail: err.Error(), Code: NoCode}
	case err != nil && w.pid != 0:
		return w.end(broken(err))
	case err != nil:
		return broken(err)
	}
	wire, err := newTripwire(w.pid)
	if err != nil {
		return w.end(broken(fmt.Errorf("cannot tie it to its supervisor: %w", err)))
	}
	tell(Status{PID: w.nodePID})
	exit := w.watch(p.alarm, terms, news)
	wire.cut()
	return w.end(exit)
}

func (w *ward) start(dir string) error {
	sink := output.NewWriter(dir, w.plan.OutputSize)
	pipes := map[output.Stream]*os.File{}
	for _, stream := range []output.Stream{output.Stdout, output.Stderr} {
		reader, writer, err := os.Pipe()
		if err != nil {
			return err
		}
		defer writer.Close()
		pipes[stream] = writer
		w.copying.Go(func() { sink.Copy(stream, reader) })
	}
	started := make(chan error)
	mayReap := make(chan struct{})
	defer close(mayReap)
	sandbox.OnOwnThread(func() {
		restore := preferForOOMKill()
		pid, err := w.plan.start(pipes[output.Stdout], pipes[output.Stderr])
		restore()
		w.pid = pid
		started <- err
		<-mayReap
		w.family.reap(pid)
	})
	if err := <-started; err != nil {
		return err
	}
	w.nodePID = w.pid
	if !w.plan.Sandbox.PIDNamespace {
		return nil
	}
	// Only the task's thread has a new /proc. This one still has the node's.
	var err error
	w.nodePID, err = proc.ShownPID(w.pid)
	return err
}

// preferForOOMKill makes this process the kernel's first choice when the machine runs out of memory, until restore is
// called. A child that is started in between inherits that from its first instruction, and passes it on. With the
// highest score, any task is killed before the node is, however large the node has grown.
func preferForOOMKill() (restore func()) {
	const path = "/proc/self/oom_score_adj"
	before, _ := os.ReadFile(path)
	os.WriteFile(path, []byte("1000"), 0)
	return func() { os.WriteFile(path, before, 0) }
}

// watch returns when the task has ended, or must be killed.
func (w *ward) watch(alarm *alarm, terms Terms, news <-chan Terms) Exit {
	// With cgroups v1 the kernel kills only one process of a task that is out of memory, and we have to end the rest.
	var oomChecks <-chan time.Time
	if w.plan.Group.Memory != "" {
		oomChecks = time.Tick(time.Second)
	}
	for ended := w.family.firstEnded; Now() < terms.Deadline(); {
		alarm.set(terms.Deadline())
		select {
		case <-alarm.rings:
		case <-w.shutdown:
			return broken(errShutdown)
		case <-oomChecks:
			if w.plan.Group.OutOfMemory() {
				return Exit{Cause: OutOfMemory}
			}
		case <-ended:
			if terms.Cause == "" && Now() < terms.Deadline() {
				return w.confirmFinished(min(shutdownPatience, terms.Deadline()-Now()), news)
			}
			return terms.Exit()
		case next, open := <-news:
			if !open {
				return broken(errGuardKilled)
			}
			was := terms
			if terms = terms.Amend(next, Now()); terms.Cause != was.Cause && Now() < terms.Deadline() {
				ended = w.family.allEnded // The grace period is for them all.
				w.giveNotice()
			}
		}
	}
	return terms.Exit()
}

func (w *ward) giveNotice() {
	if c := w.plan.Container; c != nil && c.StopSignal != 0 {
		syscall.Kill(w.pid, c.StopSignal) // A container has a PID namespace, so that ID is never a stranger's.
	} else {
		w.family.terminate(w.pid)
	}
}

// confirmFinished returns the end of a task that has exited unasked, unless it turns out to have been ended with its keepers.
func (w *ward) confirmFinished(patience time.Duration, news <-chan Terms) Exit {
	for timeout := time.After(patience); ; {
		select {
		case <-w.shutdown:
			return broken(errShutdown)
		case _, open := <-news:
			if !open {
				return broken(errGuardKilled)
			}
		case <-timeout:
			if signal.Stop(w.shutdown); len(w.shutdown) == 0 { // Stop waits for a signal that is being delivered.
				return Exit{Cause: Finished}
			}
		}
	}
}

// end kills what is left, and completes the Exit.
func (w *ward) end(exit Exit) Exit {
	w.plan.Group.Kill()
	w.plan.Group.Hasten(w.plan.Limits)
	w.family.kill()
	w.plan.Sandbox.User.FreeSharedMemory()
	if exit.Code = w.family.code; exit.Cause == Finished && w.plan.Group.OutOfMemory() {
		exit.Cause = OutOfMemory
	}
	drained := make(chan struct{})
	go func() { w.copying.Wait(); close(drained) }()
	select {
	case <-drained:
	case <-time.After(drainPatience):
	}
	return exit
}
