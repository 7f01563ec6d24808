package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/multicell/backup"
)

const backupTimeout = 7 * 24 * time.Hour

func (a *app) backupCommand() *cobra.Command {
	return noun("backup", "Create, verify and restore backups", a.createBackupCommand(), a.verifyBackupCommand(), a.restoreBackupCommand())
}

func checkBackupFolder(_ *cobra.Command, args []string) error {
	return checkLocalFolder("a backup's folder", args[0])
}

func (a *app) createBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create DIR", Short: "Copy every table, as it is at one moment, into a new folder", Args: cobra.ExactArgs(1),
		Long: `Copy every table, as it is at one moment, into a new or empty folder on this
machine. Clients go on meanwhile. A backup that fails leaves the folder empty.`,
	}
	options := a.backupOptions(cmd)
	cmd.PreRunE = checkBackupFolder
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot("back up into "+args[0], a.throughAnyNode(cmd.Context(), func(ctx context.Context, fleet backup.Fleet) error {
			m, err := backup.Create(ctx, fleet, args[0], *options)
			if err != nil {
				return err
			}
			return a.say(backupFields(m), "Backup %s is in %s: %s.", m.ID, args[0], backupSummary(m))
		}))
	}
	return cmd
}

func (a *app) verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify DIR", Short: "Check every byte of a backup; this needs no fleet", Args: cobra.ExactArgs(1)}
	cmd.PreRunE = checkBackupFolder
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := a.within(cmd.Context(), backupTimeout)
		defer cancel()
		m, err := backup.Verify(ctx, args[0], backup.Options{Progress: a.backupProgress, Notice: a.progress})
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
		Use: "restore DIR", Short: "Put a backup's tables into a fleet of any shape", Args: cobra.ExactArgs(1),
		Long: `Verify a backup, create its tables, and fill them. It is refused if the backup is
damaged, or if one of its tables has keys in the fleet. If it is interrupted, run
it again. Start the fleet's clients only afterwards.`,
	}
	options := a.backupOptions(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "only check the backup and the fleet")
	cmd.PreRunE = checkBackupFolder
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot("restore "+args[0], a.throughAnyNode(cmd.Context(), func(ctx context.Context, fleet backup.Fleet) error {
			r, err := backup.Plan(ctx, fleet, args[0], *options)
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
