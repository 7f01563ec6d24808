package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// TestStories runs the scripts in testdata. Each block is a list of steps, one a
// line, and its output is what the steps print and what the directory logs.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{world: newWorld(1, t.Fatalf)}
		s.logger = slog.New(s)
		defer s.scheduler.Close()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			s.began, s.quiet = s.now, d.HasArg("quietly")
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				s.step(words[0], words[1:])
			}
			return cmp.Or(s.out.String(), "nothing happens")
		})
	})
}

type story struct {
	*world
	slog.Handler
	out       strings.Builder
	began     time.Duration
	quiet     bool
	backup    actortest.Rows
	failovers []*errand[adminapi.Failover]
}

func (s *story) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *story) Enabled(_ context.Context, level slog.Level) bool {
	return !s.quiet && level == slog.LevelInfo
}

func (s *story) Handle(_ context.Context, r slog.Record) error {
	line := fmt.Sprintf("%4.1fs %s", (s.now - s.began).Seconds(), r.Message)
	for attr := range r.Attrs {
		if text := attr.Value.String(); text != "" && slices.Contains([]string{"epoch", "home", "standby", "incoming", "keeper", "old_keeper"}, attr.Key) {
			line += " " + attr.Key + "=" + text
		}
	}
	s.printf("%s", line)
	return nil
}

func duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(err)
	}
	return d
}

var faults = map[string]func(*modelCell){
	"kill":               func(c *modelCell) { c.down = true },
	"cut":                func(c *modelCell) { c.cutFromCells, c.cutFromDirectory = true, true },
	"cut-from-cells":     func(c *modelCell) { c.cutFromCells = true },
	"cut-from-directory": func(c *modelCell) { c.cutFromDirectory = true },
	"never-drain":        func(c *modelCell) { c.neverDrains = true },
	"keep-restarting":    func(c *modelCell) { c.restless = true },
	"lag":                func(c *modelCell) { c.behind = 1500 * time.Millisecond },
	"new-span-manager": func(c *modelCell) { // It assumes that its predecessor renewed every home to the last.
		for _, home := range c.w.cells {
			c.renewed[home.name] = c.w.now
		}
	},
	"heal": func(c *modelCell) {
		c.down, c.cutFromCells, c.cutFromDirectory, c.neverDrains = false, false, false, false
		c.restless = false
	},
}

func (s *story) step(verb string, args []string) {
	switch verb {
	case "found":
		for _, name := range args {
			s.addCell(name, 6)
		}
	case "run":
		s.run(duration(args[0]))
	case "settle":
		if s.run(2 * time.Second); !s.until(10*time.Minute, s.settled) {
			s.printf("not settled")
		}
	case "break":
		s.cell(args[0]).breakStreams(args[1])
	case "directory":
		s.disturbDirectory(args[0])
	case "show":
		s.show(args[0])
	default:
		if faults[verb] == nil {
			s.command(verb, args)
			return
		}
		for _, name := range args {
			faults[verb](s.cell(name))
		}
	}
}

func (s *story) disturbDirectory(how string) {
	map[string]func(){
		"stop": s.halt, "elect": s.elect, "restart": s.restart,
		"back-up": func() { s.backup = s.rows },
		"restore": func() { s.restore(s.backup) },
		"wipe":    func() { s.restore(actortest.Rows{}) },
	}[how]()
}

func (s *story) command(verb string, args []string) {
	switch verb {
	case "create":
		spec := adminapi.TableSpec{Name: args[0], Replicas: 3, NoStandby: slices.Contains(args, "no-standby")}
		spec.Regions = slices.DeleteFunc(args[1:], func(arg string) bool { return arg == "no-standby" })
		progress, err := perform[adminapi.Progress](s.world, MethodCreateTable, spec)
		for end := s.now + time.Minute; err == nil && !spec.NoStandby && !progress.Done() && s.now < end; { // For the standbys.
			progress, err = perform[adminapi.Progress](s.world, MethodCreateTable, spec)
		}
		s.printError(err)
	case "begin-failover", "failover":
		req := adminapi.FailoverRequest{Cell: args[0], MaxLoss: duration(args[1]), DryRun: slices.Contains(args, "dry-run"), Partial: slices.Contains(args, "partial")}
		req.OthersStopped = slices.Contains(args, "others-stopped")
		if s.failovers = append(s.failovers, begin[adminapi.Failover](s.world, MethodFailover, req)); verb == "failover" {
			s.awaitFailovers()
		}
	case "await-failovers":
		s.awaitFailovers()
	case "forget":
		reply, err := perform[adminapi.Forgotten](s.world, MethodForget, adminapi.ForgetRequest{Cell: args[0], All: true})
		s.printError(err)
		for _, left := range reply.LeftBehind {
			s.printf("left behind: table=%s home=%s", left.Table, left.Home)
		}
	default:
		progress, err := perform[adminapi.Progress](s.world, verb, adminapi.CellRequest{Cell: args[0], Watch: slices.Contains(args, "watch")})
		if s.printError(err); err == nil && verb != MethodVouch {
			s.printf("%s: homes=%d standbys=%d %s", args[0], progress.Homes, progress.Standbys, cmp.Or(progress.WaitsFor, "done"))
		}
	}
}

func (s *story) printError(err error) {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		s.printf("%s: %v", failure.Kind, failure)
		if failure.Code == CodeUnconfirmed || failure.Code == CodeNoWitness {
			s.printf("  %s", failure.Advice)
		}
	}
}

func (s *story) awaitFailovers() {
	for _, e := range s.failovers {
		s.until(time.Minute, func() bool { return e.done })
		if s.printError(e.err); e.err == nil {
			s.printf("after %.1fs: spans=%d left-behind=%d", (s.now - s.began).Seconds(), e.reply.Spans, len(e.reply.LeftBehind))
			s.printStreams(e.reply.Streams)
		}
	}
	s.failovers = nil
}

func (s *story) printStreams(streams []adminapi.StreamStatus) {
	for _, stream := range streams {
		s.printf("  %s to %s: lag=%v loss=%v", stream.Home, stream.Standby, stream.Lag, stream.Loss)
	}
}

func (s *story) show(what string) {
	switch what {
	case "problems":
		o, _ := perform[Overview](s.world, MethodOverview, nil)
		for _, p := range o.Problems {
			s.printf("%s: %s", p.Code, p.Message)
		}
	case "serving":
		for _, c := range s.cells {
			s.printf("%s serves %d spans", c.name, len(slices.DeleteFunc(slices.Clone(c.homes), func(span fleet.Span) bool { return !c.serves(span) })))
		}
	case "cells":
		for _, c := range s.stored.Cells {
			held := 0
			for _, span := range s.stored.Spans {
				held += len(slices.DeleteFunc(span.Copies(), func(held fleet.Copy) bool { return held.Cell != c.Name }))
			}
			s.printf("%s is %s, joining=%v retired=%v copies=%d", c.Name, c.Duty, c.Joining, c.Retired, held)
		}
	case "warmth":
		s.printf("warm=%v, waits for %v", s.current.record.Value.warm(), s.current.record.Value.unheard())
	case "refusals":
		for _, c := range s.cells {
			s.printError(c.refusal)
		}
	default:
		for _, span := range (ledger{Map: s.stored}).spans(ofTable(what)) {
			d := describeSpan(span)
			s.printf("%s", strings.TrimSpace(fmt.Sprintf("%4.1f%% epoch=%d home=%s standby=%s %s", 100*d.Share, d.Epoch, d.Home, d.Standby, strings.Join(d.RetiredCopies, " "))))
		}
	}
}
