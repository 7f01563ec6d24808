package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/multicell/backup"
)

const backupTimeout = 7 * 24 * time.Hour

func (a *app) backupCommand() *cobra.Command {
	return noun("backup", "Create, verify and restore backups", a.createBackupCommand(), a.verifyBackupCommand(), a.restoreBackupCommand(),
		a.abandonRestoreCommand())
}

// storeArgument makes a command open its argument as a backup's store, before it runs.
func storeArgument(cmd *cobra.Command) *backup.Store {
	store := new(backup.Store)
	cmd.PreRunE = func(_ *cobra.Command, args []string) (err error) {
		if strings.HasPrefix(args[0], backup.BucketScheme) {
			*store, err = backup.OpenBucket(args[0])
			return err
		}
		*store = backup.Folder(args[0])
		return checkLocalFolder("a backup that is not in "+backup.BucketScheme, args[0])
	}
	return store
}

func (a *app) createBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create DIR|s3://BUCKET/PATH", Short: "Copy every table, as it is at one moment, into a new folder", Args: cobra.ExactArgs(1),
		Long: `Copy every table, as it is at one moment, into a new or empty folder on this
machine, or into S3-compatible storage. Clients go on meanwhile. A backup that
fails leaves the folder empty.

For a bucket, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL
unless it is Amazon's. The nodes upload in parallel, so they must reach it too.`,
	}
	options := a.backupOptions(cmd)
	store := storeArgument(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot("back up into "+args[0], a.throughAnyNode(cmd.Context(), func(ctx context.Context, fleet backup.Fleet) error {
			m, err := backup.Create(ctx, fleet, *store, *options)
			if err != nil {
				return err
			}
			return a.say(backupFields(m), "Backup %s is in %s: %s.", m.ID, args[0], backupSummary(m))
		}))
	}
	return cmd
}

func (a *app) verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify DIR|s3://BUCKET/PATH", Short: "Check every byte of a backup; this needs no fleet", Args: cobra.ExactArgs(1)}
	store := storeArgument(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := a.within(cmd.Context(), backupTimeout)
		defer cancel()
		m, err := backup.Verify(ctx, *store, backup.Options{Progress: a.backupProgress, Notice: a.progress})
		if err != nil {
			failed := *classify(err)
			failed.exit = exitFailed // It is a check.
			return cannot("verify "+args[0], &failed)
		}
		return a.say(backupFields(m), "Backup %s is whole: %s.", m.ID, backupSummary(m))
	}
	return cmd
}

func (a *app) restoreBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore DIR|s3://BUCKET/PATH", Short: "Put a backup's tables into a fleet of any shape", Args: cobra.ExactArgs(1),
		Long: `Verify a backup, create its tables, and fill them. It is refused if the backup is
damaged, or if one of its tables has keys in the fleet. If it is interrupted, run
it again. Start the fleet's clients only afterwards.

With --table and --as, it restores one table under a new name, beside live data.`,
		Example: "  cellstone backup restore s3://backups/monday --table orders --as orders-monday",
	}
	options := a.backupOptions(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "only check the backup and the fleet")
	cmd.Flags().StringVar(&options.Table, "table", "", "restore only this table of the backup")
	cmd.Flags().StringVar(&options.As, "as", "", "give that table this `name`")
	store := storeArgument(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if options.As != "" && options.Table == "" {
			return badUsage("--as needs --table")
		}
		return cannot("restore "+args[0], a.throughAnyNode(cmd.Context(), func(ctx context.Context, fleet backup.Fleet) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			options.Inventories = restoredInventories{a, c}
			r, err := backup.Plan(ctx, fleet, *store, *options)
			if err != nil {
				return err
			}
			return a.restore(ctx, r, *dryRun)
		}))
	}
	return cmd
}

func (a *app) restore(ctx context.Context, r *backup.Restore, dryRun bool) error {
	m, object := r.Manifest, backupFields(r.Manifest)
	object["restored"], object["resumed"], object["created"] = !dryRun, r.Resumes, list(r.Creates)
	if dryRun {
		return a.say(object, "Nothing was changed. Backup %s can be restored: %s.", m.ID, backupSummary(m))
	}
	if err := r.Run(ctx); err != nil {
		return restoreFailure(err)
	}
	if object["kept"] = r.Kept; r.Kept > 0 {
		return a.say(object, "Backup %s is restored: %s. Clients had written %d of the keys meanwhile, and their values were kept.", m.ID, backupSummary(m), r.Kept)
	}
	return a.say(object, "Backup %s is restored: %s.", m.ID, backupSummary(m))
}

// restoreFailure leaves an error as a refusal only if the run has changed nothing.
func restoreFailure(err error) error {
	switch {
	case errors.Is(err, backup.ErrEndUnconfirmed):
		return fail(exitUnknown, "interrupted", "%v", err).
			advise("Run the same command again. If that is refused because a table has keys, the restore is complete.")
	case errors.Is(err, backup.ErrInterrupted):
		return fail(exitUnknown, "interrupted", "%v", err).advise("Some of its keys may be missing. Run the same command again.")
	case errors.Is(err, backup.ErrEnded):
		stopped := classify(err)
		stopped.exit = exitFailed
		return stopped
	}
	return err
}

func (a *app) abandonRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use: "abandon", Short: "Give up a restore that cannot be finished; the keys that it stored stay", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return cannot("abandon the restore", a.throughAnyNode(cmd.Context(), func(ctx context.Context, fleet backup.Fleet) error {
				name, err := backup.Abandon(ctx, fleet)
				if err != nil {
					return err
				}
				if name == "" {
					return a.say(fields{"abandoned": false}, "No restore is unfinished.")
				}
				return a.say(fields{"abandoned": true, "id": name}, "The restore of %s is abandoned, and its tables may lack keys.", name)
			}))
		},
	}
}

func (a *app) backupOptions(cmd *cobra.Command) *backup.Options {
	o := &backup.Options{Rate: backup.DefaultRate, Progress: a.backupProgress, Notice: a.progress}
	cmd.Flags().Var(&o.Rate, "rate", "the most keys and values to move in a second, for each cell")
	return o
}

func (a *app) backupProgress(p backup.Progress) {
	a.progress(fmt.Sprintf("%s: %.0f%%, %s, %s", p.Stage, 100*p.Share, count(p.Rows, "key"), size(uint64(p.Bytes))))
}

func backupFields(m *backup.Manifest) fields {
	keys, bytes := m.Totals()
	return fields{"id": m.ID, "cut": m.Time(), "cut_version": m.Cut, "tables": m.Tables, "keys": keys, "bytes": bytes}
}

func backupSummary(m *backup.Manifest) string {
	keys, bytes := m.Totals()
	return fmt.Sprintf("%s of %s in %s, as of %s", count(keys, "key"), count(len(m.Tables), "table"), size(uint64(bytes)), m.Time().Format("2006-01-02T15:04:05.000Z"))
}

// throughAnyNode runs work that outlasts the loss of the node that it talks to.
func (a *app) throughAnyNode(ctx context.Context, work func(context.Context, backup.Fleet) error) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	ctx, cancel := a.within(ctx, backupTimeout)
	defer cancel()
	r := backup.NewRelay(finder)
	if _, err := r.Node(ctx); err != nil {
		return unanswered(exitRefused, err)
	}
	if err = work(ctx, r); err != nil && ctx.Err() != nil && !hasCode(err, "interrupted") {
		return fail(exitRefused, "canceled", "%v", context.Cause(ctx))
	}
	return err
}
