package check

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// hits reports whether a note names a node, or its domain, cell or region.
func (c *checker) hits(n history.Note, name string) bool {
	i := slices.IndexFunc(c.Nodes, func(n history.Node) bool { return n.Name == name })
	if i < 0 {
		return true // It was added later.
	}
	node := c.Nodes[i]
	region, _, _ := strings.Cut(node.Cell, "-")
	if node.Cell == "directory" {
		region = node.Domain
	}
	return slices.ContainsFunc(strings.Fields(n.Command), func(word string) bool {
		return word == name || word == node.Cell || word == region || word == node.Cell+"/"+node.Domain || strings.Contains(word, "/"+name+"=")
	})
}

// suffered reports whether one of these faults may have been on a node, or with "" on any, at some time from begin to end.
// A fault is taken to last until the next `dev up`.
func (c *checker) suffered(node string, begin, end history.Time, faults ...string) bool {
	on := false
	for _, n := range c.Notes {
		if n.Begin > end {
			break
		}
		if n.End < begin && strings.Contains(n.Command, "dev up") {
			on = false
		}
		on = on || slices.ContainsFunc(faults, func(f string) bool { return strings.Contains(n.Command, f) }) && (node == "" || c.hits(n, node))
	}
	return on
}

func (c *checker) lostDisk(node string, at history.Time) bool {
	return c.suffered(node, at, at, "dev wipe", "dev restore-disk") || c.suffered("", at, at, "fault: replaced") || c.damaged(node, at)
}

// damaged reports whether a node's files have ever been damaged. It may find that out at any later time.
func (c *checker) damaged(node string, at history.Time) bool {
	return slices.ContainsFunc(c.Notes, func(n history.Note) bool {
		return n.Begin < at && strings.HasPrefix(n.Command, "checker flip ") && strings.Contains(n.Command, "/"+node+"/")
	})
}

// checkHealth looks at all that is not an answer about a key: crashes, hangs, and what status says of streams.
func (c *checker) checkHealth() {
	c.checkLogs()
	c.checkNotes()
	c.checkLastWrites()
	c.checkTimeouts()
	c.checkCalm()
	c.checkAlarms()
	c.checkFlowing()
}

func (c *checker) checkLogs() {
	c.expect("logs", true)
	for _, line := range c.Logs {
		// A node that a trust gave up does differ from its range when it returns.
		if !strings.Contains(line, "differs from a majority") ||
			!slices.ContainsFunc(c.setbacks, func(s *setback) bool { return s.survives && strings.HasPrefix(line, s.cell) }) {
			c.fail("logs", "%s", line)
		}
	}
}

// checkNotes judges the commands that a scene ran, and what it demanded meanwhile.
func (c *checker) checkNotes() {
	for _, n := range c.Notes {
		var list struct{ Nodes []history.Node }
		switch {
		case strings.Contains(n.Command, "dev up") || strings.HasPrefix(n.Command, "must "):
			if !c.expect("recovers", n.Exit == 0) {
				c.late("recovers", n.Begin, n.End, "%v %s: exit %d after %.0fs: %.500s",
					n.Begin, n.Command, n.Exit, (n.End - n.Begin).Seconds(), n.Output)
			}
		case strings.HasPrefix(n.Command, "env SERVING="):
			c.checkServing(n)
		case strings.HasPrefix(n.Command, "env CLAIM="): // The scene has judged this itself.
			if rule, text, _ := strings.Cut(strings.TrimPrefix(n.Command, "env CLAIM="), ":"); !c.expect(rule, n.Exit == 0) {
				if text = strings.TrimSuffix(text, " false"); rule == "recovers" {
					c.late(rule, n.Begin-30*history.Second, n.End, "at %v it was not so that %s", n.Begin, text)
				} else {
					c.fail(rule, "at %v it was not so that %s", n.Begin, text)
				}
			}
		case strings.Contains(n.Command, "dev list") && json.Unmarshal([]byte(n.Output), &list) == nil:
			for _, node := range list.Nodes {
				if !c.expect("exits", node.Process != "exited" || c.damaged(node.Name, n.End) ||
					c.suffered(node.Name, n.Begin, n.End, "dev kill", "dev stop", "--fail-syncs", "node remove")) {
					c.fail("exits", "%s had exited by %v, though nobody had ended it", node.Name, n.Begin)
				}
			}
		}
	}
}

func (c *checker) checkLastWrites() {
	for k, l := range c.Ledgers {
		if !c.expect("recovers", l.Unwritable == "") {
			c.fail("recovers", "at the end, ledger %d takes no write: %s", k, l.Unwritable)
		}
		if l.Standby != "" {
			c.fail("standby-copy", "ledger %d: %s", k, l.Standby)
		}
	}
}

func (c *checker) checkTimeouts() {
	for i := range c.Calls {
		call := &c.Calls[i]
		rule, late := "timeout", call.End-call.Begin-call.Limit
		if call.Protocol == history.Redis {
			rule = "redis-timeout"
		}
		if !c.expect(rule, late <= 2*history.Second ||
			call.Protocol != history.Go && c.suffered(call.Node, call.Begin, call.End, "dev pause", "dev slow", "power-cut", "fault: frozen")) {
			c.late(rule, call.Begin, call.End, "%v had %.1fs", call, call.Limit.Seconds())
		}
	}
}

func (c *checker) checkAlarms() {
	for _, s := range c.Statuses {
		for _, p := range s.Problems {
			_, rest, gone := strings.Cut(p.Message, "gone from the disks of ")
			if !c.expect("false-alarm", !gone || c.lostDisk(strings.Fields(rest)[0], s.End) &&
				c.lostDisk(strings.Trim(strings.Fields(rest)[2], ","), s.End)) {
				c.fail("false-alarm", "status at %v: %s (%s)", s.Begin, p.Message, p.Code)
			}
		}
	}
}

func (c *checker) checkFlowing() {
	type stand struct {
		cutOff history.Time
		since  history.Time
	}
	stands := map[stream]stand{}
	for _, s := range c.Statuses {
		next := map[stream]stand{}
		for _, st := range s.Streams {
			key, at := stream{st.Home, st.Standby}, history.Time(st.CutOff.UnixMicro())
			if st.State != "flowing" || st.Lag == nil || *st.Lag < 6000 {
				continue
			}
			if next[key] = stands[key]; next[key].cutOff != at {
				next[key] = stand{at, s.End}
			}
			if !c.expect("flowing", s.Begin-next[key].since < 15*history.Second) {
				c.late("flowing", next[key].since, s.End, "at %v, %s to %s is %.0fs behind and has had the cut-off %v since %v",
					s.Begin, st.Home, st.Standby, history.Millis(*st.Lag).Seconds(), at, next[key].since)
			}
		}
		stands = next
	}
}
