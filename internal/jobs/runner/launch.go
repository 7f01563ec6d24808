package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/container"
	"github.com/cellstone/cellstone/internal/jobs/runner/fetch"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

const defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// launch prepares the task, and hands it to a supervisor.
func (r *run) launch(ctx context.Context, order job.Assignment, earlier []*run) error {
	if err := r.succeed(ctx, earlier); err != nil {
		return err
	}
	r.record = record{runID: r.id, Grace: order.Grace, Memory: cmp.Or(order.Spec.Memory, r.site.Capacity.Memory), Ports: map[string]int{}}
	r.record.Origin, r.record.Addr = r.site.origin, r.site.Addr
	r.record.CPU, r.record.Class = order.Spec.CPU, order.Class
	r.record.SetAside = order.Spec.Needs().Memory
	r.record.Tables, r.record.Team = order.Spec.Delegation.Tables, order.Spec.Delegation.Team
	if check, ok := order.Spec.Check(); ok {
		r.record.Health = &check
	}
	if err := r.reserveThreads(order.Spec.Needs()); err != nil {
		return err
	}
	var tickets []*os.File
	for _, name := range order.Spec.Ports {
		port, ticket, err := r.site.Ports.reserve()
		if err != nil {
			return err
		}
		defer ticket.Close()
		r.record.Ports[name], tickets = port, append(tickets, ticket)
	}
	dir, err := r.prepare(ctx, order.Spec)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	token := order.Token()
	r.record.TokenDigest = job.DigestOfToken(token)
	if err := r.site.folders.save(r.record); err != nil {
		return explainFileError(err)
	}
	// The user is chosen last. Until the task has a process, a node in another network namespace could choose it too.
	user, ticket, err := r.site.reserveUser()
	if err != nil {
		return err
	}
	if ticket != nil {
		defer ticket.Close()
		tickets = append(tickets, ticket)
	}
	if err := user.Give(filepath.Join(dir, workDir)); err != nil {
		return explainFileError(err)
	}
	if r.record.SecretsDir != "" {
		if err := user.Give(r.record.SecretsDir); err != nil {
			return explainFileError(err)
		}
	}
	r.user = user
	r.update(func(report *job.Report) {
		report.Ports, report.TokenDigest, report.Reason = r.record.Ports, r.record.TokenDigest, ""
	})
	r.handle, err = supervisor.Launch(dir, r.plan(dir, order, token), r.currentTerms(), tickets)
	return err
}

// prepare makes the run's folder, with all that the task needs.
func (r *run) prepare(ctx context.Context, spec job.Template) (dir string, err error) {
	if slices.ContainsFunc(spec.Secrets, func(s job.Secret) bool { return s.File != "" }) {
		r.record.SecretsDir = filepath.Join(memoryFolder, "cellstone-"+rand.Text())
	}
	home := workDir
	if spec.Image != "" {
		if err := r.fetchImage(ctx, spec); err != nil {
			return "", err
		}
		home = filepath.Join(workDir, container.HomeDir)
	}
	if dir, err = r.site.folders.create(r.record); err != nil {
		return "", err
	}
	home = filepath.Join(dir, home)
	if err := cmp.Or(os.MkdirAll(home, 0o700), r.deliverAuthority(home), r.furnish(ctx, home, spec.Files)); err != nil {
		return "", err
	}
	r.secretEnv, err = r.deliverSecrets(ctx, home, spec)
	return dir, err
}

func (r *run) deliverAuthority(home string) error {
	const name = ".cellstone-ca.pem"
	if r.site.Authority == nil || r.site.Authority() == nil {
		return nil
	}
	r.homeFiles = map[string]string{job.EnvCA: name}
	return explainFileError(os.WriteFile(filepath.Join(home, name), r.site.Authority(), 0o644))
}

// succeed ends this node's earlier runs of the task. One can be alive after the
// whole machine was frozen, clock and all.
func (r *run) succeed(ctx context.Context, earlier []*run) error {
	for _, old := range earlier {
		old.amend(supervisor.Terms{Cause: supervisor.Revoked, KillAt: supervisor.Now()})
		r.update(func(report *job.Report) { report.Reason = "waiting for its last run to end" })
		select {
		case <-old.exited:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *run) furnish(ctx context.Context, dir string, files []job.File) error {
	work, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer work.Close()
	for _, file := range files {
		r.update(func(report *job.Report) { report.Reason = brief("fetching " + file.Destination()) })
		if err := r.site.cache.Place(ctx, file, work, &r.fetched); err != nil {
			return explainFileError(err)
		}
	}
	return nil
}

// explainFileError blames the job for a path that no node could create. From an error of the node's own it removes the
// path, because such an error becomes the node's problem, and so appears in the reasons of other jobs.
func explainFileError(err error) error {
	var cause error
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		cause = pathError.Err
	} else if linkError, ok := errors.AsType[*os.LinkError](err); ok {
		cause = linkError.Err
	}
	if cause == nil || fetch.IsSources(err) {
		return err
	}
	switch cause {
	case syscall.ENAMETOOLONG, syscall.ENOTDIR, syscall.EISDIR, syscall.EEXIST:
		return &fetch.SourceError{Source: "its files", Err: err}
	}
	return fmt.Errorf("cannot write a task's files: %w", cause)
}

func (r *run) plan(dir string, order job.Assignment, token string) supervisor.Plan {
	s := r.site
	plan := supervisor.Plan{
		Sandbox: sandbox.Spec{
			Command: order.Spec.Command, Env: r.environment(order, token), Dir: filepath.Join(dir, workDir), SecretsDir: r.record.SecretsDir,
			User: r.user, Hide: s.Secrets, PIDNamespace: s.pidNamespace, Threads: r.threadLimit, Memory: int64(r.record.Memory),
			HomeFiles: r.homeFiles,
		},
		Group:      r.group(),
		Limits:     r.limits(),
		OutputSize: int64(s.OutputSize),
	}
	if r.image != nil {
		r.contain(&plan, order.Spec)
	}
	return plan
}

func (r *run) group() cgroup.Group {
	parent := r.site.cgroups
	if r.record.Class == job.BesideStore {
		parent = r.site.confinement.cgroups
	}
	return parent.Child(supervisor.GroupName(r.site.folders.path(r.id)))
}

func (r *run) limits() cgroup.Limits {
	return cgroup.Limits{MilliCores: int64(r.record.CPU), Bytes: int64(r.record.Memory), IO: r.ioLimits(), Idle: r.record.Class != ""}
}

// restoreLimits is for an adopted run. A service manager may turn a unit's controllers off before it starts the node again.
func (r *run) restoreLimits() {
	if err := r.group().SetLimits(r.limits()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.site.Logger.Warn("cannot set a task's limits again", "task", r.id.Task, "epoch", r.id.Epoch, "error", err)
	}
}

// environment takes nothing from the node's own but its PATH.
func (r *run) environment(order job.Assignment, token string) map[string]string {
	env := map[string]string{"PATH": cmp.Or(os.Getenv("PATH"), defaultPath)}
	if r.image != nil {
		env = r.imageEnvironment()
	}
	env[job.EnvAddr], env[job.EnvAddrs] = r.site.Addr, r.site.Addr
	if r.site.Neighbors != nil {
		env[job.EnvAddrs] = strings.Join(append([]string{r.site.Addr}, r.site.Neighbors()...), ",")
	}
	maps.Copy(env, r.secretEnv)
	maps.Copy(env, order.Spec.Env)
	env[job.EnvToken] = token
	env[job.EnvJob], env[job.EnvTask], env[job.EnvLeaseEpoch] = r.id.Task.Job, strconv.Itoa(r.id.Task.Index), fmt.Sprint(r.id.Epoch)
	env[job.EnvNode], env[job.EnvHost] = r.site.Node, r.site.host
	for name, port := range r.record.Ports {
		env[job.EnvPort(name)] = strconv.Itoa(port)
	}
	return env
}
