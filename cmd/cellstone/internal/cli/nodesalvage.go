package cli

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A nodeSalvage is one run of `node salvage`.
type nodeSalvage struct {
	app     *app
	target  adminapi.Client
	request adminapi.CheckpointRequest

	only                    string
	all, forget, acceptLoss bool
}

func (a *app) nodeSalvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "salvage NODE", Short: "List the writes that a trust dropped from a node", Args: cobra.ExactArgs(1),
		Long: `Before a trust overwrites or discards a replica, its node saves a checkpoint of it.
This lists the rows in those checkpoints that their tables now lack, or have
with another value or version. A key that was written again since is listed too,
so check each one. A row with a ttl is listed with its expiry, even if that has
passed. Keys that the table has and a checkpoint lacks are listed apart, as maybe
deleted. Those include the keys that have been created since.

The node keeps its checkpoints until --forget. That deletes only what this run
has listed, and only once the list is written out.`,
		Example: "  cellstone node salvage n4 --json > dropped.json\n  cellstone node salvage n4 --json --forget > forgotten.json",
	}
	s := &nodeSalvage{app: a}
	cmd.Flags().StringVar(&s.only, "checkpoint", "", "take only the checkpoint with this `ID`, as status lists it in JSON")
	cmd.Flags().BoolVar(&s.all, "all", false, "list every row without comparing it, which works while the table does not serve")
	cmd.Flags().BoolVar(&s.forget, "forget", false, "list the rows one last time, and then delete the checkpoints")
	cmd.Flags().BoolVar(&s.acceptLoss, "accept-loss", false, "with --checkpoint and --forget, delete that checkpoint without reading it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if s.acceptLoss && (s.only == "" || !s.forget) {
			return fail(exitInvalid, "bad_usage", "--accept-loss needs --checkpoint and --forget")
		}
		err := a.askAbout(cmd.Context(), args[0], func(_ context.Context, via contact) (err error) {
			s.request = adminapi.CheckpointRequest{Node: via.ownName(args[0]), CellID: via.status.Cells[0].ID}
			s.target, err = via.clientOf(args[0])
			return err
		})
		if err == nil {
			ctx, cancel := a.within(cmd.Context(), salvageTimeout)
			defer cancel()
			err = s.run(ctx)
		}
		return cannot("salvage "+args[0], err)
	}
	return cmd
}

func (s *nodeSalvage) run(ctx context.Context) error {
	checkpoints, err := adminapi.MethodCheckpoints.Call(ctx, s.target, s.request)
	if err != nil {
		return err
	}
	if s.only != "" {
		checkpoints = slices.DeleteFunc(checkpoints, func(c adminapi.Checkpoint) bool { return c.ID != s.only })
		if len(checkpoints) == 0 {
			return fail(exitFailed, "unknown_checkpoint", "%s has no checkpoint %q", s.request.Node, s.only)
		}
	}
	if s.acceptLoss {
		if err := s.forgetAll(ctx, checkpoints); err != nil {
			return err
		}
		return s.app.say(fields{"node": s.request.Node, "checkpoints": checkpoints, "forgotten": true}, "Checkpoint %s is deleted.", s.only)
	}

	var listing adminapi.SalvagePage
	for _, c := range checkpoints {
		if s.forget && c.Pending && s.compares(c) {
			return fail(exitRefused, adminapi.CodeNotReady, "range %d may still be serving the rows of checkpoint %s, "+
				"so a list would leave out what a trust is about to drop; nothing was changed", c.Range, c.ID).
				advise("Run this again once the range has gone on, or add --all.")
		}
		if err := s.addDropped(ctx, c, &listing); err != nil {
			return err
		}
	}
	if len(listing.MaybeDeleted) > 0 {
		s.app.progress("The keys that are listed as maybe deleted are in their tables, and not in a checkpoint. " +
			"Either their deletes were dropped, or they are newer than that replica. So check each one.")
	}
	listing.Partial, listing.Uncertain = len(checkpoints) > 0, len(checkpoints) > 0
	if err := s.app.printDropped(listing, fields{"node": s.request.Node, "checkpoints": list(checkpoints)}); err != nil || !s.forget {
		return err
	}
	// The list is about to be the only copy of these writes.
	if err := s.app.stdout.Sync(); err != nil {
		return err
	}
	return afterChange("the list above is complete", s.forgetAll(ctx, checkpoints))
}

func (s *nodeSalvage) forgetAll(ctx context.Context, checkpoints []adminapi.Checkpoint) error {
	req := s.request
	for _, c := range checkpoints {
		req.ID = c.ID
		if err := adminapi.MethodForgetCheckpoint.Do(ctx, s.target, req); err != nil {
			return err
		}
	}
	return nil
}

// compares reports whether the list leaves out the rows of a checkpoint that its table has.
func (s *nodeSalvage) compares(c adminapi.Checkpoint) bool {
	return !s.all && !c.Internal && !c.TableLost
}

// addDropped lists a checkpoint. It compares the rows as a client would, so it finds their home wherever that is now.
func (s *nodeSalvage) addDropped(ctx context.Context, c adminapi.Checkpoint, listing *adminapi.SalvagePage) error {
	store, err := s.app.connect()
	if err != nil {
		return err
	}
	defer store.Close()
	unreadable := func(err error) error {
		return classify(err).advise("Table %s could not be read. --all lists the rows without comparing them, and finds no deletes.", c.Table)
	}
	var tables map[string]uint32
	if s.compares(c) {
		if tables, err = s.tablesOf(ctx, c); err != nil {
			return unreadable(err)
		}
	}
	req, keys := s.request, checkpointKeys{}
	req.ID = c.ID
	var page adminapi.CheckpointPage
	for more := true; more; more, req.Cursor = page.Next != nil, page.Next {
		if page, err = adminapi.MethodReadCheckpoint.Call(ctx, s.target, req); err != nil {
			return err
		}
		if s.compares(c) {
			page.Rows = slices.DeleteFunc(page.Rows, func(row adminapi.DroppedWrite) bool { return row.Incarnation < tables[row.Table] })
			keys.add(page.Rows)
			if page.Rows, err = withoutKept(ctx, store, page.Rows); err != nil {
				return unreadable(err)
			}
		}
		listing.Writes = append(listing.Writes, page.Rows...)
	}
	if !s.compares(c) {
		return nil
	}
	deletes, err := keys.lacking(ctx, store, slices.Sorted(maps.Keys(tables)), kv.Segment{First: page.First, Last: page.Last})
	if err != nil {
		return unreadable(err)
	}
	listing.MaybeDeleted = append(listing.MaybeDeleted, deletes...)
	return nil
}

// tablesOf returns the names under which clients read a checkpoint's table, with their incarnations. A group of shared tables has many.
func (s *nodeSalvage) tablesOf(ctx context.Context, c adminapi.Checkpoint) (map[string]uint32, error) {
	if !sharedtable.IsGroup(c.Table) {
		return map[string]uint32{c.Table: 0}, nil
	}
	all, err := s.target.Tables(ctx)
	tables := map[string]uint32{}
	for _, table := range all {
		if table.Group == c.Table {
			tables[table.Name] = table.Incarnation
		}
	}
	return tables, err
}

// withoutKept returns the rows that their tables lack, or have otherwise.
func withoutKept(ctx context.Context, store *client.Client, rows []adminapi.DroppedWrite) (dropped []adminapi.DroppedWrite, _ error) {
	const readers = 32
	kept, failures := make([]bool, len(rows)), make([]error, readers)
	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			for i := reader; i < len(rows) && failures[reader] == nil; i += readers {
				kept[i], failures[reader] = isKept(ctx, store.Table(rows[i].Table), rows[i])
			}
		})
	}
	reading.Wait()
	for i, row := range rows {
		if !kept[i] {
			dropped = append(dropped, row)
		}
	}
	return dropped, cmp.Or(failures...)
}

func isKept(ctx context.Context, table *client.Table, row adminapi.DroppedWrite) (bool, error) {
	now, err := table.Get(ctx, string(row.Key))
	if err != nil {
		return false, err
	}
	if row.Deleted {
		return !now.Found, nil
	}
	return now.Found && int64(now.Version) == row.Version && bytes.Equal(now.Value, row.Value), nil
}
