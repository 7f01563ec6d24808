package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

const progressEvery = 30 * time.Second

// A run starts the jobs of a queue, and hands what they report to a report.
type run struct {
	queue    *queue
	recorded times
	report   *report
	scratch  string // It holds the programs, and the output of the running jobs.
	began    time.Time
	deadline float64 // For optional jobs, in seconds since the run began.

	pace      pace
	queued    map[jobKey]bool
	processes map[*job]*process
}

// A process is a job that has started.
type process struct {
	job       *job
	cmd       *exec.Cmd
	output    *os.File
	started   float64
	memoryMiB int // The most that was seen.
	exit      error
}

func (r *run) now() float64 { return time.Since(r.began).Seconds() }

func (r *run) add(j *job) {
	if !r.queued[j.key()] {
		r.queued[j.key()] = true
		r.report.expect(j)
		r.queue.add(j)
	}
}

// play returns when every job has ended. If ctx ends first, it stops the running jobs and starts no more.
func (r *run) play(ctx context.Context) {
	ended := make(chan *process)
	sample, progress := time.Tick(time.Second), time.Tick(progressEvery)
	for interrupted := ctx.Done(); ; {
		r.report.leaveOut(r.queue.remove(func(j *job) bool { return j.optional && r.now()+j.seconds() > r.deadline }))
		for ctx.Err() == nil {
			j := r.queue.start(r.now())
			if j == nil {
				break
			}
			r.launch(j, ended)
		}
		if len(r.processes) == 0 {
			return
		}
		select {
		case p := <-ended:
			r.collect(p, ctx.Err() != nil)
		case <-sample:
			r.watch()
			cores, _ := r.queue.reserved()
			r.measurePace(cores[realTime] + cores[alone])
		case <-progress:
			r.report.progress(r.now(), r.queue, r.estimate(), &r.pace)
		case <-interrupted:
			interrupted = nil
			for _, p := range r.processes {
				p.stop()
			}
		}
	}
}

// measurePace fits the budget to the machine's speed. Since the last call, some cores were reserved for urgent work.
func (r *run) measurePace(reservedCores float64) {
	r.pace.observe(proc.OwnProcessors(), reservedCores/r.queue.budget.cores)
	r.queue.budget = r.queue.budget.atSpeed(r.pace.speed())
}

func (r *run) estimate() float64 {
	seconds := r.queue.estimate(r.now())
	if r.deadline > 0 {
		return max(min(seconds, r.deadline-r.now()), 0)
	}
	return seconds
}

func (r *run) launch(j *job, ended chan<- *process) {
	p := &process{job: j, cmd: r.command(j), started: r.now()}
	r.processes[j] = p
	if p.output, p.exit = os.CreateTemp(r.scratch, "output-"); p.exit == nil {
		p.cmd.Stdout, p.cmd.Stderr = p.output, p.output
		p.exit = p.cmd.Start()
	}
	go func() {
		if p.exit == nil {
			p.exit = p.cmd.Wait()
		}
		ended <- p
	}()
}

func (r *run) command(j *job) *exec.Cmd {
	s := j.suite
	// The variables go in the arguments, because they are for the test and not for its supervisor.
	args := []string{"env", testjob.NameVariable + "=" + j.test, knownbug.ReportVariable + "=" + r.report.knownBugsFile()}
	if s.fleets {
		args = append(args, fleettest.ProgramsVariable+"="+r.scratch)
	}
	if s.raceNodes {
		args = append(args, "CELLSTONE_RACE_NODES=1")
	}
	if j.threads > 0 {
		args = append(args, fmt.Sprint("GOMAXPROCS=", j.threads))
	}
	if j.class == alone {
		args = append(args, testjob.AloneVariable+"=1")
	}
	args = append(args, s.program, "-test.run="+j.pattern(), "-test.v=test2json", "-test.paniconexit0",
		fmt.Sprint("-test.timeout=", timeout), fmt.Sprint("-test.short=", s.short), fmt.Sprint("-test.parallel=", int(r.queue.budget.cores)/4+1))
	cmd := supervised(j.class == idle, args...)
	cmd.Dir = s.Dir
	return cmd
}

// watch notes each job's memory, and stops a job that has outlived even its own timeout.
func (r *run) watch() {
	table := proc.List()
	for _, p := range r.processes {
		if p.cmd.Process == nil {
			continue
		}
		resident := 0
		for _, member := range table.Below(p.cmd.Process.Pid) {
			resident += member.Usage().Resident
		}
		p.memoryMiB = max(p.memoryMiB, resident>>20)
		if r.now()-p.started > (timeout + time.Minute).Seconds() {
			p.stop()
		}
	}
}

func (p *process) stop() {
	if p.cmd.Process != nil {
		p.cmd.Process.Signal(syscall.SIGTERM)
	}
}

func (r *run) collect(p *process, interrupted bool) {
	j := p.job
	delete(r.processes, j)
	r.queue.finish(j)
	var text []byte
	if p.output != nil {
		text, _ = os.ReadFile(p.output.Name()) // Without it, the job has reported nothing.
		p.output.Close()
		os.Remove(p.output.Name())
	}
	if interrupted {
		return
	}
	used := cost{wall: r.now() - p.started, memoryMiB: p.memoryMiB}
	if state := p.cmd.ProcessState; state != nil {
		used.cpu = (state.UserTime() + state.SystemTime()).Seconds()
		used.memoryMiB = max(used.memoryMiB, int(state.SysUsage().(*syscall.Rusage).Maxrss>>10))
	}
	o := readOutcome(j.test, text, p.exit)
	r.report.add(j, p.started, used, o, text)
	for _, q := range o.requests {
		next := newJob(j.suite, q.test, q.alone, r.recorded, r.queue.budget)
		next.optional = j.optional
		if q.test == j.test {
			next.below = j.below
		}
		r.add(next)
	}
}

// fileName turns the name of a job into that of a file.
func fileName(j *job) string {
	name := strings.NewReplacer("/", "_", " ", "_").Replace(filepath.Base(j.suite.Dir) + "_" + j.suite.kind() + "_" + j.test)
	return name[:min(len(name), 200)] + ".txt"
}
