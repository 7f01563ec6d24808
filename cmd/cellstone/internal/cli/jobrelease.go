package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func promoteJobCommand(a *app) *cobra.Command {
	return releaseCommand(a, adminapi.MethodPromoteJob, "promote", "Let an update go on past its canaries", "Job %s is promoted.")
}

func rollBackJobCommand(a *app) *cobra.Command {
	return releaseCommand(a, adminapi.MethodRollBackJob, "rollback", "Undo a service's last update, whether or not that has finished", "Job %s is going back to its last version.")
}

func releaseCommand(a *app, method adminapi.Method[adminapi.JobRequest, adminapi.None], verb, short, done string) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NAME", Short: short, Args: cobra.ExactArgs(1)}
	wait := cmd.Flags().Bool("wait", false, "then wait for it, as the command \"job wait\" does")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name := args[0]
		err := a.askJobs(cmd.Context(), true, func(ctx context.Context, node adminapi.Client) error {
			return method.Do(ctx, node, adminapi.JobRequest{Name: name})
		})
		switch {
		case err != nil:
		case *wait:
			err = afterChange("the "+verb+" is on record", a.waitForJob(cmd.Context(), name, verb == "promote"))
		default:
			err = a.say(fields{"name": name}, done+" `cellstone job wait %[1]s` follows it.", name)
		}
		return cannot(verb+" job "+brief(name), err)
	}
	return cmd
}

func jobHistoryCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "history NAME", Short: "List the versions that a job has had, and the runs of its schedule", Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		status, err := a.jobStatus(cmd.Context(), args[0], false)
		if err != nil {
			return cannot("show job "+brief(args[0]), err)
		}
		return a.print(fields{"name": status.Name, "versions": status.Versions, "runs": status.Runs}, func(w io.Writer) {
			columns(w, "NUMBER VERSION TIME CHANGE SUBMITTER", status.Versions, func(v adminapi.JobVersion) []any {
				return []any{v.Number, v.Version, v.Time.Format(time.RFC3339), v.Change, cmp.Or(v.Submitter, "-")}
			})
			if len(status.Runs) > 0 {
				fmt.Fprintln(w)
				columns(w, "SCHEDULED STATE", status.Runs, func(r adminapi.JobRun) []any { return []any{r.Scheduled.Format(time.RFC3339), r.State} })
			}
		})
	}
	return cmd
}
