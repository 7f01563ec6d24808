package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// PlantMain plants one fault in a record for each rule, and fails unless that rule then finds more violations.
// It tries each record in turn, until one has what the rule looks at.
func PlantMain(dirs []string) error {
	var missed []string
	before := map[string]*checker{}
	for _, r := range rules {
		noticed := 0
		for _, dir := range dirs {
			h, err := history.Load(dir)
			if err != nil {
				return err
			}
			if h.Pauses, h.SlowSyncs = nil, nil; before[dir] == nil {
				before[dir] = check(h)
			}
			if plant(h, r[0]) {
				noticed = len(check(h).broken[r[0]]) - len(before[dir].broken[r[0]])
			}
			if noticed > 0 {
				break
			}
		}
		if fmt.Printf("%-16s noticed %d times\n", r[0], noticed); noticed <= 0 {
			missed = append(missed, r[0])
		}
	}
	if len(missed) > 0 {
		return fmt.Errorf("BROKEN: these checks noticed nothing: %v", missed)
	}
	fmt.Printf("all %d checks noticed a planted fault: ok\n", len(rules))
	return nil
}

// plant returns false if the record has no place for the fault. The search for one then panics.
func plant(h *history.History, rule string) (ok bool) {
	defer func() { ok = recover() == nil }()
	faults[rule](h)
	return true
}

func cartWith(h *history.History, f func(*history.Cart, history.CartCall) bool) (*history.Cart, int) {
	for _, cart := range h.Carts {
		if i := slices.IndexFunc(cart.Calls, func(c history.CartCall) bool { return f(cart, c) }); i >= 0 && !cart.After {
			return cart, i
		}
	}
	panic("no such cart")
}

// counterChange returns an early change of a hot ledger's count.
func counterChange(h *history.History) (*history.Consumer, int) {
	c := h.Consumers[slices.IndexFunc(h.Consumers, func(c *history.Consumer) bool { return !c.Inventory })]
	return c, slices.IndexFunc(c.Changes, func(ch history.Change) bool { return ch.Key == h.Tag(0)+"count" && ch.Number == 3 })
}

func is(kind history.Kind) func(*history.Call) bool {
	return func(c *history.Call) bool { return c.Kind == kind && c.Outcome == history.OK }
}

func find(h *history.History, f func(*history.Call) bool) *history.Call {
	return &h.Calls[slices.IndexFunc(h.Calls, func(c history.Call) bool { return f(&c) })]
}

func findLast(h *history.History, f func(*history.Call) bool) *history.Call {
	for i := len(h.Calls) - 1; ; i-- {
		if f(&h.Calls[i]) {
			return &h.Calls[i]
		}
	}
}

// lateStep returns a step of a slot that was written after any failover, and on which every outcome is known.
func lateStep(h *history.History, f func(*history.Step) bool) *history.Step {
	doubtful, late := map[int]bool{}, map[int]bool{}
	for _, s := range h.Steps {
		doubtful[s.Slot] = doubtful[s.Slot] || s.Outcome == history.Unknown
		late[s.Slot] = late[s.Slot] || s.From == "" && s.Outcome == history.OK && s.Begin > h.End-10*history.Second
	}
	return &h.Steps[slices.IndexFunc(h.Steps, func(s history.Step) bool { return !doubtful[s.Slot] && late[s.Slot] && f(&s) })]
}

// calledOK reports whether an earlier call of the same request was acknowledged.
func calledOK(h *history.History, c *history.Call) bool {
	first := find(h, func(first *history.Call) bool { return first.ID == c.ID && first.Outcome == history.OK })
	return first != c && first.Epoch == c.Epoch
}

// rewind makes a read return what one of the same ledger did three seconds before.
func rewind(h *history.History, kind history.Kind) *history.Call {
	old := find(h, func(c *history.Call) bool {
		return is(kind)(c) && c.Count > 10 && (c.Protocol == history.Go || c.Protocol == history.Redis)
	})
	same := func(after history.Time) *history.Call {
		return find(h, func(c *history.Call) bool {
			return is(kind)(c) && c.Key == old.Key && c.Client == old.Client && c.Begin > after
		})
	}
	c := same(same(old.End + 3*history.Second).End)
	c.Version, c.Count, c.Stock, c.Watermark = old.Version, old.Count, old.Stock, old.Watermark
	return c
}

func firstDropped(h *history.History) *history.Call {
	kept := map[history.Row]bool{}
	for _, l := range h.Ledgers {
		for _, row := range l.Rows {
			kept[row] = true
		}
	}
	return find(h, func(c *history.Call) bool {
		return is(history.Write)(c) && c.Protocol == history.Go && !c.Duplicate && !kept[history.Row{ID: c.ID, Version: c.Version}]
	})
}

// note returns the first such command that succeeded.
func note(h *history.History, command string) *history.Note {
	return &h.Notes[slices.IndexFunc(h.Notes, func(n history.Note) bool { return n.Exit == 0 && strings.Contains(n.Command, command) })]
}

// edit changes the JSON that a command printed.
func edit(h *history.History, command string, change func(map[string]any)) {
	n := note(h, command)
	var out map[string]any
	json.Unmarshal([]byte(n.Output), &out)
	change(out)
	text, _ := json.Marshal(out)
	n.Output = string(text)
}

// restate changes a field of each stream in what a failover stated.
func restate(h *history.History, field string, value any) {
	for i := range h.Statuses {
		h.Statuses[i].Failovers = nil
	}
	edit(h, "cell failover", func(out map[string]any) {
		for _, s := range out["records"].([]any)[0].(map[string]any)["streams"].([]any) {
			s.(map[string]any)[field] = value
		}
	})
}

// rerun returns two runs of a task that wrote.
func rerun(h *history.History) (old, next *history.Instance) {
	for i, a := range h.Instances {
		for j, b := range h.Instances {
			if a.Writes > 0 && a.Job == b.Job && a.Task == b.Task && a.Lease < b.Lease {
				return &h.Instances[i], &h.Instances[j]
			}
		}
	}
	panic("no task ran twice")
}

// lent returns the first run of a checkout task on a batch node.
func lent(h *history.History) *history.Instance {
	return &h.Instances[slices.IndexFunc(h.Instances, func(in history.Instance) bool {
		return strings.HasSuffix(in.Job, "-checkout") &&
			slices.ContainsFunc(h.Nodes, func(n history.Node) bool { return n.Name == in.Node && n.Pool == "batch" })
	})]
}
