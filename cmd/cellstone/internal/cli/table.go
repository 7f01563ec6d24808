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

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// fleetTableTimeout outlasts the minute for which a node waits for a fleet's new table, so that the node's own answer
// says what holds the table up.
const fleetTableTimeout = time.Minute + defaultTimeout

func (a *app) tableCommand() *cobra.Command {
	return noun("table", "Create and list tables", a.createTableCommand(), a.askCommand("list", "List the tables", "list the tables", a.listTables))
}

func (a *app) createTableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME", Short: "Create a table, unless the same one exists", Args: cobra.ExactArgs(1),
		Example: "  cellstone table create orders --regions east,west --lag-limit 5s",
	}
	var spec adminapi.TableSpec
	cmd.Flags().IntVar(&spec.Replicas, "replicas", defaultReplicas, "copies of each key in a cell, 3 or 5, with no majority in one domain")
	cmd.Flags().StringSliceVar(&spec.Regions, "regions", nil, "keep homes and standbys in these `regions` (default: any)")
	cmd.Flags().BoolVar(&spec.NoStandby, "no-standby", false, "keep no copy in a second cell; losing a cell then loses its part of the table")
	lagLimit := cmd.Flags().Duration("lag-limit", 0, "slow writes as the standby's lag nears this, and refuse them beyond it (default: none)")
	cmd.MarkFlagsMutuallyExclusive("no-standby", "lag-limit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *lagLimit < 0 {
			return badUsage("--lag-limit cannot be %v", *lagLimit)
		}
		spec.Name, spec.LagLimit = args[0], adminapi.MillisOf(*lagLimit)
		err := a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			if node.status.Directory != nil {
				longer, cancel := a.within(cmd.Context(), fleetTableTimeout)
				defer cancel()
				ctx = longer
			}
			return node.CreateTable(ctx, spec)
		})
		if err != nil {
			return cannot("create table "+brief(spec.Name), err)
		}
		return a.say(spec, "Table %s is ready, with %d replicas.", spec.Name, spec.Replicas)
	}
	return cmd
}

func (a *app) listTables(ctx context.Context, node contact) error {
	tables, err := node.Tables(ctx)
	if err != nil {
		return err
	}
	return a.print(fields{"tables": list(tables)}, func(w io.Writer) {
		if node.status.Directory == nil {
			columns(w, "TABLE REPLICAS", tables, func(t adminapi.TableSpec) []any { return []any{t.Name, t.Replicas} })
		} else {
			columns(w, "TABLE REPLICAS REGIONS STANDBY", tables, policyRow)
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
	return []any{t.Name, t.Replicas, cmp.Or(strings.Join(t.Regions, ","), "any"), standby}
}

func (a *app) spansCommand() *cobra.Command {
	var table string
	cmd := a.askCommand("spans", "List the spans and the cells that hold them", "list the spans", func(ctx context.Context, node contact) error {
		spans, err := node.Spans(ctx)
		if err != nil {
			return err
		}
		if table != "" {
			if spans = slices.DeleteFunc(spans, func(s adminapi.SpanStatus) bool { return s.Table != table }); len(spans) == 0 {
				return node.unknownTable(table)
			}
		}
		return a.print(fields{"spans": list(spans)}, func(w io.Writer) { writeSpans(w, spans) })
	})
	cmd.Flags().StringVar(&table, "table", "", "only the spans of the table with this `name`")
	return cmd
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

// seconds rounds a bound up, to a tenth of a second.
func seconds(m adminapi.Millis) string {
	const tenth = 100 * time.Millisecond
	return (m.Duration() + tenth - 1).Truncate(tenth).String()
}
