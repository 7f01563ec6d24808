package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// copying says whether a fleet has two cells, and whether they copy to each other.
type copying uint8

const (
	oneCell copying = iota
	streamsOff
	streamsOn
)

const (
	ownTable    = "bench" // In a fleet of two cells.
	statusEvery = 50 * time.Millisecond
	statusLimit = time.Minute
)

// A fleet is one build's servers at one site, for one trial.
type fleet struct {
	*build
	ctx    context.Context
	site   rig.Site
	nodes  []node
	groups map[string]cgroup.Group // By node, if their memory is limited.
}

type node struct {
	Name    string `json:"name"`
	PID     int    `json:"pid"`
	DataDir string `json:"data_dir"`
}

// command reaches this fleet, whatever fleet the environment names.
func (f *fleet) command(ctx context.Context, cores rig.Cores, args ...string) *exec.Cmd {
	cmd := cores.Command(ctx, f.program, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CELLSTONE_") })
	cmd.Env = append(cmd.Env, "CELLSTONE_DIR="+f.site.Dir)
	return cmd
}

// ask runs a command on the load's cores, and decodes what it prints.
func (f *fleet) ask(answer any, args ...string) error {
	text, err := output(f.command(f.ctx, f.load, append(args, "--json")...))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

// start runs a command that starts nodes, and learns their processes.
func (f *fleet) start(args ...string) error {
	if _, err := output(f.command(f.ctx, f.site.Cores, args...)); err != nil {
		return err
	}
	var list struct{ Nodes []node }
	err := f.ask(&list, "dev", "list")
	f.nodes = list.Nodes
	return err
}

func (f *fleet) up(t trial) error {
	cells, domains := 1, 3
	if t.copying != oneCell {
		cells = 2
	}
	if t.nodes > domains {
		domains = 5
	}
	args := strings.Fields(fmt.Sprintf("dev up --cells %d --nodes %d --domains %d --batch 0 --detach", cells, cmp.Or(t.nodes, 3), domains))
	if t.memory > 0 && f.hasMemoryFlag() {
		args = append(args, fmt.Sprintf("--node-flag=--memory=%d", t.memory))
	}
	if f.tls {
		args = append(args, "--tls")
	}
	for _, flag := range f.nodeFlags {
		args = append(args, "--node-flag="+flag)
	}
	if err := f.start(args...); err != nil || t.copying == oneCell {
		return err
	}
	if err := f.ask(new(any), "table", "create", ownTable, fmt.Sprint("--no-standby=", t.copying == streamsOff)); err != nil {
		return err
	}
	return f.await("the table to settle", func(s *adminapi.Status) bool { return s.Settled })
}

func (f *fleet) down() error {
	_, err := output(f.command(context.WithoutCancel(f.ctx), f.load, "dev", "down"))
	return cmp.Or(err, f.removeGroups())
}

func (f *fleet) await(what string, ready func(*adminapi.Status) bool) (err error) {
	for deadline := time.Now().Add(statusLimit); time.Now().Before(deadline) && f.ctx.Err() == nil; time.Sleep(statusEvery) {
		var status adminapi.Status
		if err = f.ask(&status, "status"); err == nil && len(status.Cells) > 0 && ready(&status) {
			return nil
		}
	}
	return fmt.Errorf("waited %v for %s (%v)", statusLimit, what, err)
}

// busiest names the node that leads the most ranges of the load's table. A node may lead other ranges, and none of those.
func (f *fleet) busiest() (name string, _ error) {
	var list struct{ Ranges []adminapi.RangeStatus }
	if err := f.ask(&list, "ranges", "--table=default"); err != nil {
		return "", err
	}
	leads := map[string]int{}
	for _, r := range list.Ranges {
		if leads[r.Leader]++; r.Leader != "" && (name == "" || leads[r.Leader] > leads[name]) {
			name = r.Leader
		}
	}
	if name == "" {
		return "", fmt.Errorf("none of the %d ranges of the load's table has a leader", len(list.Ranges))
	}
	return name, nil
}

// hitLeader does a fault to the hot item's leader, or else to the busiest node.
func (f *fleet) hitLeader(t trial) (at time.Time, err error) {
	var victim struct{ Leader string }
	if t.Hot {
		err = f.ask(&victim, "locate", t.FlashKey())
	} else {
		victim.Leader, err = f.busiest()
	}
	if err != nil {
		return at, err
	}
	return time.Now(), f.ask(new(any), "dev", string(t.fault), victim.Leader)
}

// A comeback is timed from when a killed node was started again.
type comeback struct {
	VotesS float64 `json:"votes_s"` // Until it counts toward every range's majority.
	LeadsS float64 `json:"leads_s"` // Until it has been given a range to lead; zero if it never was.
}

// timeReturn lets the cell notice the kill first, so that no status from before
// it is taken for the return.
func (f *fleet) timeReturn() (*comeback, error) {
	name, err := f.busiest()
	if err != nil {
		return nil, err
	}
	if err := f.ask(new(any), "dev", "kill", name); err != nil {
		return nil, err
	}
	leads := func(s *adminapi.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n adminapi.NodeStatus) bool { return n.Name == name && n.Leaders > 0 })
	}
	if err := f.await("the kill to be noticed", func(s *adminapi.Status) bool { return s.Cells[0].CanLose == 0 && !leads(s) }); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := cmp.Or(f.start("dev", "restart", name), f.confine()); err != nil {
		return nil, err
	}
	if err := f.await(name+" to vote", func(s *adminapi.Status) bool { return s.Cells[0].Quorum && s.Cells[0].CanLose > 0 }); err != nil {
		return nil, err
	}
	back := &comeback{VotesS: time.Since(began).Seconds()}
	if f.await(name+" to lead", leads) == nil {
		back.LeadsS = time.Since(began).Seconds()
	}
	return back, nil
}
