package check

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

var nodeFault = regexp.MustCompile(`dev (kill|pause|cut|wipe) `)

func (c *checker) checkJobs() {
	type task struct {
		job   string
		index int
	}
	runs := map[task][]history.Instance{}
	for _, in := range c.Instances {
		runs[task{in.Job, in.Task}] = append(runs[task{in.Job, in.Task}], in)
	}
	outcomes, reruns, writes := map[history.Outcome]int{}, map[string][]float64{}, 0
	for _, j := range c.Jobs {
		outcomes[j.Outcome]++
		for index := range j.Tasks {
			list := runs[task{j.Name, index}]
			slices.SortFunc(list, func(a, b history.Instance) int { return cmp.Compare(a.Lease, b.Lease) })
			if !c.expect("job-dropped", c.ranRightly(j, list)) {
				c.fail("job-dropped", "task %d of %+v ran as %+v", index, j, list)
			}
			for i, old := range list {
				writes += old.Writes
				c.checkFenced(old, list[i+1:])
				if i+1 < len(list) && !old.Done && !j.Checkout {
					from, gap := c.checkRerun(old, list[i+1])
					at := fmt.Sprintf("%.8s", from)
					reruns[at] = append(reruns[at], gap.Seconds())
				}
			}
		}
	}
	if len(c.Jobs) == 0 {
		return
	}
	c.checkLoans()
	text := ""
	for _, at := range slices.Sorted(maps.Keys(reruns)) {
		text += fmt.Sprintf(" %s=%d/%.1fs", at, len(reruns[at]), slices.Max(reruns[at]))
	}
	c.fact("jobs: %v; %d runs of tasks, with %d writes\ntasks that ran again (last heard=how many/longest gap):%s",
		outcomes, len(c.Instances), writes, text)
}

// ranRightly judges the runs of one task by what its job's submission was told.
func (c *checker) ranRightly(j history.Job, runs []history.Instance) bool {
	switch {
	case j.Outcome == history.Refused:
		return len(runs) == 0 && j.State == ""
	case j.Checkout || j.Outcome != history.OK:
		return true
	case j.Service:
		return j.State == "running" && len(runs) > 0 && runs[len(runs)-1].Last > c.End-history.Second
	}
	return j.State == "succeeded" && slices.ContainsFunc(runs, func(in history.Instance) bool { return in.Done })
}

// checkFenced demands that a run neither lives nor writes beside those with later leases.
func (c *checker) checkFenced(old history.Instance, later []history.Instance) {
	if old.Writes > 0 && !c.expect("task-write", old.Overwrote <= old.Lease) {
		c.fail("task-write", "%+v replaced a newer lease's write", old)
	}
	for _, next := range later {
		frozen := c.suffered(old.Node, next.First, old.Last, "dev pause --machine") // P11 excuses that.
		if !c.expect("two-instances", (old.Last < next.First || frozen) && old.Lease != next.Lease) {
			c.fail("two-instances", "%+v and %+v", old, next)
		}
		if old.Writes > 0 && !c.expect("task-write", old.LastWrite < next.First) {
			c.fail("task-write", "%+v wrote after %+v had begun", old, next)
		}
	}
}

// checkRerun returns when a run was lost, and how long the next took to begin.
func (c *checker) checkRerun(old, next history.Instance) (last, gap history.Time) {
	last = max(old.First, old.Last)
	for _, n := range c.Notes { // The 30 s count from the fault, which a task outlives by the rest of its lease.
		if n.End < last && n.End > last-12*history.Second && n.End > old.First && nodeFault.MatchString(n.Command) && c.hits(n, old.Node) {
			last = n.End
			break
		}
	}
	gap = next.First - last
	if !c.expect("rerun", gap <= 30*history.Second || c.suffered("", last, last+gap, "cells may stop")) {
		c.late("rerun", last, last+gap, "%.1fs from %+v to %+v", gap.Seconds(), old, next)
	}
	return last, gap
}

// checkLoans goes by where tasks were heard from, and not by what the loan's status says.
func (c *checker) checkLoans() {
	var lent, batch []history.Instance // Checkout's tasks on batch nodes, and the others.
	for _, in := range c.Instances {
		if !strings.HasSuffix(in.Job, "-checkout") {
			batch = append(batch, in)
		} else if slices.ContainsFunc(c.Nodes, func(n history.Node) bool { return n.Name == in.Node && n.Pool == "batch" }) {
			lent = append(lent, in)
		}
	}
	for _, a := range lent {
		for _, b := range batch {
			if a.Node == b.Node && !c.expect("both-pools", a.First > b.Last || b.First > a.Last ||
				c.suffered(a.Node, a.First, a.Last, "dev pause --machine")) {
				c.fail("both-pools", "%+v and %+v", a, b)
			}
		}
	}
	for i, n := range c.Notes {
		until := c.End
		for _, next := range c.Notes[i+1:] {
			if strings.Contains(next.Command, "loan create") && !strings.Contains(n.Command, "loan create") ||
				strings.Contains(next.Command, "loan return") && !strings.Contains(n.Command, "loan return") {
				until = next.Begin
				break
			}
		}
		nodes := map[string]bool{}
		for _, in := range lent {
			if in.Last > n.End && in.First < until && !c.suffered(in.Node, n.End, n.End, "dev pause --machine") {
				nodes[in.Node] = true
			}
		}
		if !strings.HasPrefix(n.Command, "must ") || n.Exit != 0 {
			continue
		}
		if _, rest, ok := strings.Cut(n.Command, " --nodes "); ok && strings.Contains(n.Command, "loan create") &&
			!c.suffered("", n.End, until, "dev pause --machine") {
			if asked, _ := strconv.Atoi(strings.Fields(rest)[0]); !c.expect("loan", len(nodes) >= asked) {
				c.fail("loan", "after %v %s, checkout's tasks ran only on %v", n.Begin, n.Command, nodes)
			}
		} else if strings.Contains(n.Command, "loan return") && !c.expect("loan", len(nodes) == 0) {
			c.fail("loan", "after %v %s, checkout's tasks still ran on %v", n.End, n.Command, nodes)
		}
	}
}
