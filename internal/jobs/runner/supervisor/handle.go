package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

// A Handle is a node's hold on one task's supervisor.
type Handle struct {
	dir   string
	guard proc.Process
	terms *os.File
	news  *os.File

	vacant bool // A search has already found no process.
}

// Launch starts a task. Its status and output go in dir, which must be a path
// without symbolic links that no other run has. Held stay open while it runs.
func Launch(dir string, plan Plan, terms Terms, held []*os.File) (*Handle, error) {
	plan.Sandbox.Env = maps.Clone(plan.Sandbox.Env)
	plan.Sandbox.Env[mark] = dir
	h := &Handle{dir: dir}
	var given descriptors
	defer given.close()
	err := given.open(h, plan)
	if err == nil {
		h.Amend(terms)
		var pid int
		pid, err = spawn(guardName, dir, given.numbers(held), &syscall.SysProcAttr{Setsid: true})
		h.guard = proc.Of(pid)
	}
	if err != nil {
		h.Close()
		return nil, fmt.Errorf("cannot start its supervisor: %w", err)
	}
	return h, nil
}

// descriptors are what a guard starts with.
type descriptors struct{ plan, log, terms, news, status *os.File }

func (d *descriptors) open(h *Handle, plan Plan) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL | os.O_APPEND
	var errs [5]error
	d.plan, errs[0] = inMemory(plan)
	d.log, errs[1] = os.OpenFile(filepath.Join(h.dir, logFile), flags, 0o600)
	d.terms, h.terms, errs[2] = os.Pipe()
	h.news, d.news, errs[3] = os.Pipe()
	d.status, errs[4] = os.OpenFile(filepath.Join(h.dir, statusFile), flags, 0o600)
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	return errors.Join(lock(d.status), json.NewEncoder(d.status).Encode(Status{Group: plan.Group}))
}

func (d *descriptors) numbers(held []*os.File) (fds []uintptr) {
	for _, file := range append([]*os.File{planFD: d.plan, d.log, d.log, termsFD: d.terms, newsFD: d.news, statusFD: d.status}, held...) {
		fds = append(fds, file.Fd())
	}
	return fds
}

func (d *descriptors) close() {
	for _, file := range []*os.File{d.plan, d.log, d.terms, d.news, d.status} {
		file.Close()
	}
}

func inMemory(plan Plan) (*os.File, error) {
	fd, err := unix.MemfdCreate("plan", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "plan")
	text, _ := json.Marshal(plan)
	_, err = file.WriteAt(text, 0)
	return file, err
}

// Adopt takes hold of what was found of a run that an earlier node launched. If its
// guard has ended, or cannot be reached, the Handle only tells how the task ended.
func Adopt(found Tree) *Handle {
	guard := found.Guard
	h := &Handle{dir: found.Dir, guard: guard, vacant: len(found.Processes()) == 0 && !statusIsHeld(found.Dir)}
	reopen := func(fd, mode int) *os.File {
		file, _ := os.OpenFile(guard.Path(fmt.Sprint("fd/", fd)), mode|syscall.O_NONBLOCK, 0)
		return file
	}
	if !guard.Exited() {
		h.terms, h.news = reopen(termsFD, os.O_WRONLY), reopen(newsFD, os.O_RDONLY)
	}
	if h.terms == nil || guard.Exited() { // Its ID may have passed to a stranger.
		h.Close()
	}
	return h
}

// Amend passes news on. It may be lost if the supervisor is paused, or has ended.
func (h *Handle) Amend(news Terms) {
	h.terms.SetWriteDeadline(time.Now().Add(time.Second))
	json.NewEncoder(h.terms).Encode(news)
}

// Status returns what is on record so far.
func (h *Handle) Status() Status { return readStatus(h.dir) }

// Processes returns the task's own processes, without the guard and the supervisor.
func (h *Handle) Processes() []proc.Process {
	below := h.guard.Descendants()
	return below[min(1, len(below)):] // The first is the supervisor, which is the guard's only child.
}

// Wait returns once no process of the task is left, or else ctx's error. It calls
// started when the task has.
func (h *Handle) Wait(ctx context.Context, started func(pid int)) (Exit, error) {
	defer context.AfterFunc(ctx, func() { h.news.Close() })()
	for err := error(nil); err == nil; _, err = h.news.Read(make([]byte, 8)) {
		if s := h.Status(); s.PID != 0 && s.Exit == nil {
			started(s.PID)
		}
	}
	if ctx.Err() != nil {
		return Exit{}, ctx.Err()
	}
	exit := h.Status().Exit
	if exit == nil {
		if err := h.Kill(ctx); err != nil {
			return Exit{}, err
		}
		exit = cmp.Or(h.Status().Exit, new(broken(errors.New("its supervisor was killed, or its machine restarted"))))
	}
	if h.guard.Parent() == os.Getpid() {
		syscall.Wait4(h.guard.PID, nil, 0, nil)
	}
	return *exit, nil
}

// Kill ends a supervisor that is not doing its job, and its task.
func (h *Handle) Kill(ctx context.Context) error {
	if h.vacant && groupOf(h.dir, h.Status()).Remove() == nil {
		return nil
	}
	// A guard is not found by its name until its exec, but holds the lock from its fork.
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		held := statusIsHeld(h.dir)
		if err := Sweep(ctx, h.dir); err != nil || !held {
			return err
		}
	}
	return ctx.Err()
}

// Close lets go. The task runs on until its lease ends.
func (h *Handle) Close() {
	h.terms.Close()
	h.news.Close()
}
