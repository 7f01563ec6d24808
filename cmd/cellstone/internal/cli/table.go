package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// fleetTableTimeout outlasts the minute for which a node waits for a fleet's new table, so that the node's own answer
// says what holds the table up.
const fleetTableTimeout = time.Minute + defaultTimeout

func (a *app) tableCommand() *cobra.Command {
	return noun("table", "Create, alter, drop and list tables", a.createTableCommand(), a.alterTableCommand(), a.dropTableCommand(),
		a.askCommand("list", "List the tables", "list the tables", a.listTables))
}

func (a *app) createTableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME", Short: "Create a table, unless the same one exists", Args: cobra.ExactArgs(1),
		Example: "  cellstone table create orders --regions east,west --lag-limit 5s\n  cellstone table create profiles --per-cell",
	}
	var spec adminapi.TableSpec
	policyFlags(cmd, &spec, defaultReplicas)
	cmd.Flags().StringVar(&spec.Spans, "spans", "", "in a fleet, `own` spans and ranges, or shared with other tables (default: own for the first 16 tables)")
	cmd.Flags().BoolVar(&spec.PerCell, "per-cell", false, "make a table NAME@CELL for every present and future cell, at home in that cell")
	cmd.MarkFlagsMutuallyExclusive("no-standby", "lag-limit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		spec.Name = args[0]
		err := a.createTables(cmd.Context(), func(ctx context.Context, node contact) error { return node.CreateTable(ctx, spec) })
		if err != nil {
			return cannot("create table "+brief(spec.Name), err)
		}
		if spec.PerCell {
			return a.say(spec, "Each cell has a table %s, with %d replicas.", percell.Part(spec.Name, "CELL"), spec.Replicas)
		}
		return a.say(spec, "Table %s is ready, with %d replicas.", spec.Name, spec.Replicas)
	}
	return cmd
}

func policyFlags(cmd *cobra.Command, spec *adminapi.TableSpec, replicas int) {
	flags := cmd.Flags()
	flags.IntVar(&spec.Replicas, "replicas", replicas, "copies of each key in a cell, 3 or 5, with no majority in one domain")
	flags.StringSliceVar(&spec.Regions, "regions", nil, "keep homes and standbys in these `regions`")
	flags.StringVar(&spec.Home, "home", "", "keep the homes in this `region or cell`, and the standbys in other regions")
	flags.BoolVar(&spec.NoStandby, "no-standby", false, "keep no copy in a second cell; losing a cell then loses its part of the table")
	flags.Var((*millisFlag)(&spec.LagLimit), "lag-limit", "slow writes as the standby's lag nears this, and refuse them beyond it; 0 is no limit")
	flags.BoolVar(&spec.WaitRemote, "wait-remote", false, "acknowledge every write only once the standby or a keeper has it")
	flags.BoolVar(&spec.Keeper, "keeper", false, "log the latest writes in a third cell, so that those which wait outlast a lost standby; --wait-remote implies it")
	feedFlag(cmd, &spec.Feed)
}

// createTables is ask with time enough for a fleet to make new tables.
func (a *app) createTables(command context.Context, create func(context.Context, contact) error) error {
	return a.ask(command, func(ctx context.Context, node contact) error {
		if node.status.Directory != nil {
			longer, cancel := a.within(command, fleetTableTimeout)
			defer cancel()
			ctx = longer
		}
		return create(ctx, node)
	})
}

// listTables leaves out the tables of inventories, which have a list of their own.
func (a *app) listTables(ctx context.Context, node contact) error {
	tables, err := node.Tables(ctx)
	if err != nil {
		return err
	}
	tables = slices.DeleteFunc(tables, func(t adminapi.TableSpec) bool {
		_, _, ofInventory := inventory.SplitTableName(t.Name)
		return ofInventory
	})
	return a.print(fields{"tables": list(tables)}, func(w io.Writer) {
		if node.status.Directory == nil {
			columns(w, "TABLE REPLICAS FEED", tables, func(t adminapi.TableSpec) []any { return []any{t.Name, t.Replicas, feedCell(t.Feed)} })
		} else {
			columns(w, "TABLE REPLICAS REGIONS STANDBY SPANS FEED", tables, policyRow)
		}
	})
}

func policyRow(t adminapi.TableSpec) []any {
	standby := "yes"
	switch {
	case t.NoStandby:
		standby = "no"
	case t.LagLimit > 0:
		standby = fmt.Sprintf("at most %v behind", t.LagLimit.Duration())
	}
	if t.WaitRemote {
		standby += ", and writes wait"
	} else if t.Keeper {
		standby += ", and a keeper"
	}
	regions := cmp.Or(strings.Join(t.Regions, ","), anyRegion)
	if _, own, _ := percell.Split(t.Name); t.Home+own != "" {
		regions += ", homes in " + t.Home + own
	}
	return []any{t.Name, t.Replicas, regions, standby, cmp.Or(t.Group, adminapi.SpansOwn), feedCell(t.Feed)}
}

func feedCell(retention adminapi.Millis) string {
	if retention == 0 {
		return "no"
	}
	return retention.Duration().String()
}

func (a *app) spansCommand() *cobra.Command {
	var table string
	cmd := a.askCommand("spans", "List the spans and the cells that hold them", "list the spans", func(ctx context.Context, node contact) error {
		spans, err := node.Spans(ctx)
		if err != nil {
			return err
		}
		if table != "" {
			if spans, err = onlyOfTable(ctx, node, table, spans, func(s *adminapi.SpanStatus) *string { return &s.Table }); err != nil {
				return err
			}
		}
		return a.print(fields{"spans": list(spans)}, func(w io.Writer) { writeSpans(w, spans) })
	})
	cmd.Flags().StringVar(&table, "table", "", "only the spans of the table with this `name`")
	return cmd
}

// onlyOfTable returns the spans or ranges that hold a table's keys. It gives those of a shared table that table's name.
func onlyOfTable[T any](ctx context.Context, node contact, name string, all []T, tableOf func(*T) *string) (own []T, _ error) {
	stored := name
	if slices.ContainsFunc(all, func(item T) bool { return sharedtable.IsGroup(*tableOf(&item)) }) {
		tables, err := node.Tables(ctx)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(tables, func(t adminapi.TableSpec) bool { return t.Name == name }); i >= 0 {
			stored = tables[i].StoredIn()
		}
	}
	for _, item := range all {
		if table := tableOf(&item); percell.Covers(stored, *table) {
			*table = name + strings.TrimPrefix(*table, stored)
			own = append(own, item)
		}
	}
	if len(own) == 0 {
		return nil, node.unknownTable(name)
	}
	return own, nil
}

// unknownTable explains why a table was not found. In a fleet, only the directory can tell that there is none.
func (c contact) unknownTable(name string) error {
	if c.status.Directory != nil && !c.status.Directory.Quorum {
		return fail(exitRefused, adminapi.CodeNoDirectory, "%s knows no table %q, and the directory does not answer", c.cell(), name)
	}
	return fail(exitInvalid, "unknown_table", "there is no table %q", name)
}

func writeSpans(w io.Writer, spans []adminapi.SpanStatus) {
	columns(w, "SPAN TABLE FIRST SHARE EPOCH HOME STANDBY STATE", spans, func(s adminapi.SpanStatus) []any {
		state := s.Phase
		if s.Incoming != "" {
			state += ", backfilling " + s.Incoming
		}
		if s.Keeper != "" {
			state += ", keeper in " + s.Keeper
		}
		if s.OldKeeper != "" {
			state += ", old keeper in " + s.OldKeeper
		}
		if len(s.RetiredCopies) > 0 {
			state += ", retired copy in " + strings.Join(s.RetiredCopies, " and ")
		}
		return []any{s.ID, s.Table, s.First, fmt.Sprintf("%.1f%%", 100*s.Share), s.Epoch, s.Home, cmp.Or(s.Standby, "none"), state}
	})
}

func writeStreams(w io.Writer, streams []adminapi.StreamStatus) {
	columns(w, "HOME STANDBY SPANS STREAM LAG CUT-OFF FAILOVER-COULD-LOSE", streams, func(s adminapi.StreamStatus) []any {
		lag, cutOff, loss := "unknown", "unknown", "unknown"
		if s.Lag != nil {
			lag = s.Lag.String()
		}
		if !s.CutOff.IsZero() {
			cutOff = s.CutOff.Format("2006-01-02T15:04:05.000Z")
		}
		if s.Loss != nil {
			loss = "up to " + seconds(*s.Loss)
		}
		if s.OfJobs() {
			return []any{s.Home, s.Standby, "jobs", s.State, lag, cutOff, loss}
		}
		return []any{s.Home, s.Standby, s.Spans, s.State, lag, cutOff, loss}
	})
}

func writeBackfills(w io.Writer, backfills []adminapi.BackfillStatus) {
	columns(w, "SPAN TABLE HOME NEW-STANDBY BACKFILLED TIME-LEFT", backfills, func(b adminapi.BackfillStatus) []any {
		done, left := "unknown", "unknown"
		if b.Done != nil {
			done = fmt.Sprintf("%d%%", int(100**b.Done))
		}
		if b.TimeLeft != nil {
			left = b.TimeLeft.Duration().Round(time.Second).String()
		}
		return []any{b.Span, b.Table, b.Home, b.Standby, done, left}
	})
}

// seconds rounds a bound up, to a tenth of a second.
func seconds(m adminapi.Millis) string {
	const tenth = 100 * time.Millisecond
	return (m.Duration() + tenth - 1).Truncate(tenth).String()
}
