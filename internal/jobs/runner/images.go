package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/jobs/image"
	"github.com/cellstone/cellstone/internal/jobs/runner/container"
	"github.com/cellstone/cellstone/internal/jobs/runner/fetch"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// Images returns the node's cache of images.
func (r *Runner) Images() *image.Store { return r.site.images }

// PinImage returns an image's reference with its digest.
func (r *Runner) PinImage(ctx context.Context, source image.Source) (string, error) {
	return image.Pin(ctx, source, r.site.openSource)
}

// findRuntime returns the path of the program that starts containers. It notes what the node lacks, for the scheduler.
func (s *site) findRuntime() (string, error) {
	path, err := container.FindRuntime(s.user != nil && s.user.UID != 0 && s.pidNamespace)
	lack := ""
	if err != nil {
		lack, err = err.Error(), fmt.Errorf("%s runs no images: %w", s.Node, err)
	}
	s.noImages.Store(&lack)
	return path, err
}

// fetchImage sets r.image. Any failure is the job's, so that one job's image never makes the node unfit for others.
func (r *run) fetchImage(ctx context.Context, spec job.Template) (err error) {
	source := image.Source{Ref: spec.Image}
	if spec.ImageLogin != "" {
		login, err := r.secret(ctx, spec.ImageLogin, spec.Delegation)
		if err != nil {
			return err
		}
		source.Login = string(login)
	}
	name, _, _ := strings.Cut(spec.Image, "@")
	r.update(func(report *job.Report) { report.Reason = brief("fetching " + name) })
	if r.runtime, err = r.site.findRuntime(); err == nil {
		r.image, r.releaseImage, err = r.site.images.Fetch(ctx, source)
	}
	if err == nil {
		err = checkImage(r.image, spec)
	}
	if err != nil {
		return &fetch.SourceError{Source: name, Err: err}
	}
	r.record.Image = r.image.Entry
	return nil
}

// checkImage refuses an image that could not run as it says.
func checkImage(i *image.Image, spec job.Template) error {
	if len(commandIn(i, spec)) == 0 {
		return errors.New("it names no program, so the job needs a command")
	}
	if _, err := os.Lstat(i.Root + container.Home); err == nil {
		return fmt.Errorf("it has a %s, which is where the task's own folder goes", container.Home)
	}
	_, err := container.ParseSignal(i.Config.StopSignal)
	return err
}

// commandIn returns what a job runs in its image.
func commandIn(i *image.Image, spec job.Template) []string {
	switch {
	case len(spec.Command) > 0:
		return spec.Command
	case len(spec.Args) > 0:
		return slices.Concat(i.Config.Entrypoint, spec.Args)
	}
	return slices.Concat(i.Config.Entrypoint, i.Config.Cmd)
}

// contain changes a plan to run in the image.
func (r *run) contain(plan *supervisor.Plan, spec job.Template) {
	config := r.image.Config
	plan.Container = &container.Spec{Runtime: r.runtime, Root: r.image.Root, WorkingDir: config.WorkingDir}
	plan.Container.StopSignal, _ = container.ParseSignal(config.StopSignal) // It has been checked.
	plan.Sandbox.Command = commandIn(r.image, spec)
}

// imageEnvironment is what a job's variables are added to.
func (r *run) imageEnvironment() map[string]string {
	env := map[string]string{"PATH": defaultPath}
	for _, setting := range r.image.Config.Env {
		name, value, _ := strings.Cut(setting, "=")
		env[name] = value
	}
	return env
}
