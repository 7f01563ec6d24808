package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/jobs/image"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) jobCommand() *cobra.Command {
	return noun("job", "Run batch jobs and services",
		a.runJobCommand(), a.jobStatusCommand(), a.listJobsCommand(), a.logsCommand(),
		a.waitJobCommand(), a.stopJobCommand(), a.scaleJobCommand(), a.lookupCommand(),
		promoteJobCommand(a), rollBackJobCommand(a), jobHistoryCommand(a))
}

// askJobs makes a call that is safe to repeat until it has a definite answer, or
// --timeout has passed. Unlike insist, it has no need of the directory.
func (a *app) askJobs(ctx context.Context, changes bool, call func(context.Context, adminapi.Client) error) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	finder.Scope = adminapi.OwnCell
	ctx, cancel := a.within(ctx, defaultTimeout)
	defer cancel()
	ifSilent := exitRefused
	if changes {
		ifSilent = exitUnknown
	}
	tried := attempts{changes: changes}
	for ; ctx.Err() == nil; pause(ctx, insistEvery) {
		node, _, err := finder.Find(ctx)
		err = unanswered(exitRefused, err)
		if err == nil {
			err = probe.While(ctx, node, func(ctx context.Context) error { return call(ctx, node) })
			err = unanswered(ifSilent, err)
		}
		if !mayPass(err) {
			return tried.endWith(err)
		}
		tried.note(ctx, err)
		if tried.mustStop(ctx) {
			break
		}
	}
	return cmp.Or(tried.giveUp(), context.Cause(ctx))
}

func (a *app) runJobCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "run FILE.yaml | --name NAME [flags] -- COMMAND...", Short: "Submit a job, or update a service",
		Long: `Submit a job, and return once it is accepted: it then survives the loss of its cell.

Submitting the same job twice makes one job, even if it has succeeded or failed; --again
runs it once more. A changed service is updated, a few tasks at a time.`,
		Example: "  cellstone job run --name hello --count 3 -- echo hello\n  cellstone job run examples/jobs/web.yaml",
	}
	req, describing := adminapi.SubmitRequest{Spec: job.Defaults()}, pflag.NewFlagSet("", pflag.ContinueOnError)
	complete := addSpecFlags(describing, &req.Spec)
	cmd.Flags().AddFlagSet(describing)
	cmd.Flags().BoolVar(&req.Again, "again", false, "run it once more if the same job has succeeded or failed")
	cmd.Flags().StringVar(&req.RequestID, "request-id", "", "makes it safe to repeat even --again, or a job that is then stopped (default: a new one)")
	wait := cmd.Flags().Bool("wait", false, "then wait for it, as the command \"job wait\" does")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		complete()
		if req.Spec, err = a.specOf(cmd, describing, req.Spec, args); err != nil {
			return cannot("read the job", err)
		}
		return cannot("run job "+req.Spec.Name, a.runJob(cmd.Context(), req, *wait))
	}
	return cmd
}

// addSpecFlags returns a function that completes spec once the flags are parsed.
func addSpecFlags(flags *pflag.FlagSet, spec *job.Spec) (complete func()) {
	flags.StringVar(&spec.Name, "name", "", "the job's name")
	flags.StringVar(&spec.Team, "team", "", "the team whose job it is (default: your token's, if it has just one)")
	flags.StringVar(&spec.Image, "image", "", "run in this image: a registry's `reference`, or oci:FOLDER for an OCI layout on the nodes")
	flags.StringVar(&spec.ImageLogin, "image-login", "", "the `secret` that holds USER:PASSWORD for the registry")
	flags.StringArrayVar((*[]string)(&spec.Args), "arg", nil, "pass this `argument` to the image's entry point, in place of its own; repeat the flag for more")
	flags.StringVar(&spec.Pool, "pool", spec.Pool, "the pool that runs it: batch or checkout")
	flags.IntVar(&spec.Count, "count", spec.Count, "how many tasks")
	flags.Var(&spec.CPU, "cpu", "set this aside for each task, and hold it to that")
	flags.Var(&spec.Memory, "memory", "set this aside for each task, and hold it to that")
	flags.IntVar(&spec.Priority, "priority", spec.Priority, "from 0 to 100; the higher starts first")
	flags.BoolVar(&spec.Preemptible, "preemptible", false, "use idle room in any pool that is open, and give way to checkout and to higher priorities")
	flags.IntVar(&spec.Retries, "retries", spec.Retries, "how often each task may fail and be run again")
	flags.StringVar(&spec.Region, "region", "", "run only in this region")
	flags.Func("env", "set one variable, as `NAME=value`; repeat the flag for more", func(text string) error {
		name, value, ok := strings.Cut(text, "=")
		if !ok {
			return errors.New("write it as NAME=value")
		}
		if spec.Env == nil {
			spec.Env = map[string]string{}
		}
		spec.Env[name] = value
		return nil
	})
	flags.StringSliceVar((*[]string)(&spec.Ports), "port", nil, "assign each task a port with this `name`")
	flags.DurationVar((*time.Duration)(&spec.Grace), "grace", time.Duration(spec.Grace), "from SIGTERM to SIGKILL")
	service := flags.Bool("service", false, "keep --count copies running until the job is stopped")
	spread := flags.StringSlice("spread", nil, "spread the tasks evenly over domains, cells or both")
	var schedule job.Schedule
	flags.StringVar(&schedule.Cron, "schedule", "", "run it at the times of this `cron` expression, until it is stopped")
	flags.StringVar(&schedule.Zone, "zone", "", "the time `zone` of --schedule (default: UTC)")
	flags.StringSliceVar((*[]string)(&spec.After), "after", nil, "start only once these `jobs` have succeeded")
	flags.DurationVar((*time.Duration)(&spec.TimeLimit), "time-limit", 0, "fail the job if it has not ended after so long")
	var tables job.TableAccess
	flags.StringSliceVar((*[]string)(&tables.Read), "read", nil,
		"let the tasks read these `tables` (without --read or --write, they have your token's rights)")
	flags.StringSliceVar((*[]string)(&tables.Write), "write", nil, "let the tasks read and write these `tables`")
	return func() {
		if flags.Changed("read") || flags.Changed("write") {
			spec.Tables = &tables
		}
		if folder, isLayout := strings.CutPrefix(spec.Image, image.LayoutScheme); isLayout {
			folder, _ = filepath.Abs(folder)
			spec.Image = image.LayoutScheme + folder
		}
		if schedule != (job.Schedule{}) {
			spec.Schedule = &schedule
		}
		if *service {
			spec.Kind = job.Service
		}
		for _, over := range *spread {
			spec.Spread = append(spec.Spread, job.Spread(over))
		}
	}
}

// specOf returns the job that a command line gives, in a file or in flags.
func (a *app) specOf(cmd *cobra.Command, describing *pflag.FlagSet, spec job.Spec, args []string) (_ job.Spec, err error) {
	described, source := false, ""
	describing.VisitAll(func(f *pflag.Flag) { described = described || f.Changed })
	switch {
	case cmd.ArgsLenAtDash() == 0 && len(args) > 0 && spec.Name != "", len(args) == 0 && spec.Name != "" && spec.Image != "":
		spec.Command = args
		err = spec.Validate()
	case cmd.ArgsLenAtDash() < 0 && len(args) == 1 && !described:
		var text []byte
		if text, err = a.readFile(args[0], job.MaxSize); err == nil {
			spec, err = job.Parse(text)
		}
		source = args[0] + ": "
	default:
		return spec, badUsage("give a file alone, or else --name NAME, any other flags, and then -- COMMAND").advise("See `cellstone job run --help`.")
	}
	if errors.Is(err, job.ErrInvalid) {
		return spec, fail(exitInvalid, "bad_job", "%s%v", source, err)
	}
	return spec, err
}

func (a *app) runJob(ctx context.Context, req adminapi.SubmitRequest, wait bool) error {
	if req.RequestID == "" {
		req.RequestID = rand.Text()
	}
	var accepted adminapi.Acceptance
	err := a.askJobs(ctx, true, func(ctx context.Context, node adminapi.Client) (err error) {
		accepted, err = node.SubmitJob(ctx, req)
		return err
	})
	switch {
	case err != nil && classify(err).exit == exitUnknown:
		return classify(err).advise("It is safe to run this again, with --request-id=%s.", req.RequestID)
	case err != nil:
		return err
	}
	if accepted.ScaledTo != nil {
		a.progress(fmt.Sprintf("The file's count has not changed, so the job keeps the %s that it was scaled to.", count(*accepted.ScaledTo, "task")))
	}
	if wait {
		a.progress(describeAcceptance(accepted))
		return afterChange("the job is accepted", a.waitForJob(ctx, accepted.Name, true))
	}
	return a.say(accepted, "%s", describeAcceptance(accepted))
}

func describeAcceptance(accepted adminapi.Acceptance) string {
	switch {
	case accepted.Change == adminapi.JobUnchanged:
		return fmt.Sprintf("Job %s was accepted already. Once it has ended, --again runs it once more.", accepted.Name)
	case accepted.Change == adminapi.JobUpdated:
		return fmt.Sprintf("Job %s is being updated. `cellstone job wait %[1]s` follows it.", accepted.Name)
	case accepted.Standby == "":
		return fmt.Sprintf("Job %s is accepted by %s, which has no standby.", accepted.Name, accepted.Home)
	}
	return fmt.Sprintf("Job %s is accepted by %s, and its standby %s.", accepted.Name, accepted.Home, accepted.Standby)
}

func (a *app) stopJobCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "stop NAME", Short: "Stop a job, and wait for its tasks to exit", Args: cobra.ExactArgs(1)}
	detach := cmd.Flags().Bool("detach", false, "return once the stop is on record")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name := args[0]
		if err := a.askJobs(cmd.Context(), true, func(ctx context.Context, node adminapi.Client) error { return node.StopJob(ctx, name) }); err != nil {
			return cannot("stop job "+brief(name), err)
		}
		if !*detach {
			ctx, cancel := a.within(cmd.Context(), time.Minute)
			defer cancel()
			if status, err := a.followJob(ctx, name, func(s adminapi.JobStatus) bool { return s.State.Ended() }); err == nil {
				return a.say(fields{"name": name, "state": status.State}, "Job %s has ended: %s.", name, status.State)
			}
		}
		return a.say(fields{"name": name}, "Job %s is stopping.", name)
	}
	return cmd
}

func (a *app) scaleJobCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "scale NAME COUNT", Short: "Set the number of a service's tasks", Args: cobra.ExactArgs(2)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, err := strconv.Atoi(args[1])
		if err != nil {
			return badUsage("the count %s is not a whole number", brief(args[1]))
		}
		req := adminapi.ScaleRequest{Name: args[0], Count: n}
		if err := a.askJobs(cmd.Context(), true, func(ctx context.Context, node adminapi.Client) error { return node.ScaleJob(ctx, req) }); err != nil {
			return cannot("scale job "+brief(req.Name), err)
		}
		return a.say(req, "Job %s is to have %s.", req.Name, count(n, "task"))
	}
	return cmd
}
