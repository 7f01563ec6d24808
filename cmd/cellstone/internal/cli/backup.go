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
fails leaves the folder empty, unless it exits with 4.

With --incremental it adds to the backups there, if there are any. It then copies
only the changes of each table or inventory that has a feed, and the others in full.

For a bucket, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL
unless it is Amazon's. The nodes upload in parallel, so they must reach it too.`,
	}
	options := a.backupOptions(cmd)
	cmd.Flags().BoolVar(&options.Incremental, "incremental", false, "add the changes since the last backup in that place")
	cmd.Flags().Var(&options.Reread, "reread", "with --incremental, check only so much of the earlier backups for damage, and the next part next time (default all)")
	store := storeArgument(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot("back up into "+args[0], a.throughAnyNode(cmd.Context(), func(ctx context.Context, fleet backup.Fleet) error {
			m, err := backup.Create(ctx, fleet, *store, *options)
			if errors.Is(err, backup.ErrUnconfirmed) {
				return fail(exitUnknown, "interrupted", "%v", err).advise("`cellstone backup verify` names the last one. Make another, with --incremental or in a new place.")
			} else if err != nil {
				return err
			}
			return a.say(linkFields(m), "Backup %s is in %s: %s.", m.ID, args[0], backupSummary(m))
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
		m, err := unlessStuck(ctx, func() (*backup.Manifest, error) {
			return backup.Verify(ctx, *store, backup.Options{Progress: a.backupProgress, Notice: a.progress})
		})
		if err != nil {
			failed := *classify(err)
			failed.exit = exitFailed // It is a check.
			return cannot("verify "+args[0], &failed)
		}
		object := linkFields(m)
		if object["first_cut"] = m.FirstCut(); m.Previous != nil {
			return a.say(object, "Every backup since %s is whole. The last, %s, has %s.", m.FirstCut().Format(cutLayout), m.ID, backupSummary(m))
		}
		return a.say(object, "Backup %s is whole: %s.", m.ID, backupSummary(m))
	}
	return cmd
}

func (a *app) restoreBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore DIR|s3://BUCKET/PATH", Short: "Put a backup's tables into a fleet of any shape", Args: cobra.ExactArgs(1),
		Long: `Verify a backup, create its tables, and fill them. It is refused if the backup is
damaged, or if one of its tables has keys in the fleet. If it is interrupted, run
it again. Start the fleet's clients only afterwards.

With --as, it restores one table or inventory under a new name, beside live data.
With --at, it restores any moment that incremental backups cover.`,
		Example: "  cellstone backup restore s3://backups/shop --table prices --as prices-before --at 2027-01-10T09:30:00Z\n" +
			"  cellstone backup restore s3://backups/shop --inventory default --as before --at 2h",
	}
	options := a.backupOptions(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "only check the backup and the fleet")
	cmd.Flags().StringVar(&options.Table, "table", "", "restore only this table of the backup")
	cmd.Flags().StringVar(&options.Inventory, "inventory", "", "restore only this inventory of the backup")
	cmd.Flags().StringVar(&options.As, "as", "", "give that table or inventory this `name`")
	cmd.Flags().Func("at", "restore this `time`, and not the last backup's: RFC 3339, or a duration before now", setMoment(&options.At))
	cmd.MarkFlagsMutuallyExclusive("table", "inventory")
	store := storeArgument(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if options.As != "" && options.Table == "" && options.Inventory == "" {
			return badUsage("--as needs --table or --inventory")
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
			defer r.Close()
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
		return restoreFailure(err, r.Manifest.Time())
	}
	if object["kept"] = r.Kept; r.Kept > 0 {
		return a.say(object, "Backup %s is restored: %s. Clients had written %d of the keys meanwhile, and their values were kept.", m.ID, backupSummary(m), r.Kept)
	}
	return a.say(object, "Backup %s is restored: %s.", m.ID, backupSummary(m))
}

// restoreFailure leaves an error as a refusal only if the run has changed nothing.
// A duration for --at, or no time, may stand for another moment in the next run, so the advice has the exact one.
func restoreFailure(err error, moment time.Time) error {
	again := "Run the same command again, with --at " + moment.Format(time.RFC3339Nano) + "."
	switch {
	case errors.Is(err, backup.ErrEndUnconfirmed):
		return fail(exitUnknown, "interrupted", "%v", err).
			advise("%s If that is refused because a table has keys, the restore is complete.", again)
	case errors.Is(err, backup.ErrInterrupted):
		return fail(exitUnknown, "interrupted", "%v", err).advise("Some of its keys may be missing. %s", again)
	case errors.Is(err, backup.ErrMayHaveClosed):
		return fail(exitUnknown, backup.CodeOvertaken, "%v", err).advise("If `cellstone inventory check` finds closed shards, add --repair.")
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
				name, err := backup.Abandon(ctx, fleet, backup.Options{Notice: a.progress})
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

// linkFields describes one backup of a chain.
func linkFields(m *backup.Manifest) fields {
	object := backupFields(m)
	object["incremental"], object["changes"], object["in_full"] = m.IsIncrement(), m.Changes(), list(m.InFull())
	return object
}

const cutLayout = "2006-01-02T15:04:05.000Z"

func backupSummary(m *backup.Manifest) string {
	keys, bytes := m.Totals()
	if m.IsIncrement() {
		return fmt.Sprintf("%s, and %s of %s copied in full, in %s, as of %s",
			count(m.Changes(), "change"), count(keys, "key"), count(len(m.InFull()), "table"), size(uint64(bytes)), m.Time().Format(cutLayout))
	}
	return fmt.Sprintf("%s of %s in %s, as of %s", count(keys, "key"), count(len(m.Tables), "table"), size(uint64(bytes)), m.Time().Format(cutLayout))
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
	_, err = unlessStuck(ctx, func() (none struct{}, _ error) { return none, work(ctx, r) })
	if err != nil && ctx.Err() != nil && !hasCode(err, "interrupted") {
		return fail(exitRefused, "canceled", "%v", context.Cause(ctx))
	}
	return err
}

// cleanUpPatience is more than a backup needs to release its cut and delete its files.
const cleanUpPatience = 30 * time.Second

// unlessStuck gives up on work that outlasts its context for long. Nothing interrupts a call to a folder whose disk or server hangs.
func unlessStuck[T any](ctx context.Context, work func() (T, error)) (none T, _ error) {
	var result T
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		ended <- err
	}()
	stuck, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanUpPatience, giveUp) })()
	select {
	case err := <-ended:
		return result, err
	case <-stuck.Done():
		return none, fail(exitUnknown, "interrupted", "%v, and the work has not stopped within %v", context.Cause(ctx), cleanUpPatience).
			advise("See whether a disk hangs, and run the command again.")
	}
}
