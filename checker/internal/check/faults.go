package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// faults has a way to break each rule.
var faults = map[string]func(*history.History){
	"lost": func(h *history.History) { // The last write vanishes, and leaves the books balanced.
		for k := range h.Ledgers {
			l := &h.Ledgers[k]
			row := l.Rows[len(l.Rows)-1]
			if w := find(h, func(c *history.Call) bool { return c.ID == row.ID }); is(history.Write)(w) {
				l.Rows, l.Count, l.Stock = l.Rows[:len(l.Rows)-1], l.Count-1, l.Stock-w.Arg
				return
			}
		}
	},
	"unreadable": func(h *history.History) { h.Ledgers[0].Unreadable = "planted" },
	"stale":      func(h *history.History) { rewind(h, history.Read) },
	"linearizable": func(h *history.History) { // A get returns the value that was there some time ago.
		old := find(h, func(c *history.Call) bool { return c.Kind == history.Get && c.Count != 0 })
		find(h, func(c *history.Call) bool {
			return c.Kind == history.Get && c.Key == old.Key && c.Outcome == history.OK && c.Begin > old.End+2*history.Second
		}).Count = old.Count
	},
	"order": func(h *history.History) { find(h, is(history.Read)).Count++ },
	"books": func(h *history.History) { h.Ledgers[0].Count++ },
	"retry": func(h *history.History) {
		findLast(h, func(c *history.Call) bool { return is(history.Write)(c) && c.Duplicate && calledOK(h, c) }).Stock++
	},
	"refused": func(h *history.History) {
		find(h, func(c *history.Call) bool { return is(history.RedisWrite)(c) }).Outcome = history.Refused
	},
	"redis": func(h *history.History) { rewind(h, history.RedisRead) },
	"keys": func(h *history.History) { // A key with no ttl vanishes.
		s := lateStep(h, func(s *history.Step) bool { return s.From == "home" && s.Found && s.Expires == 0 })
		s.Found, s.Got = false, 0
	},
	"ttl": func(h *history.History) { // A key expires an hour early.
		s := lateStep(h, func(s *history.Step) bool { return s.From == "home" && s.Expires > s.End+1000*history.Second })
		s.Found, s.Got, s.Expires = false, 0, -1
	},
	"versions": func(h *history.History) {
		for i := range h.Steps {
			if s := &h.Steps[i]; s.Op == "put" && s.Version != 0 {
				s.Version = 1
			}
		}
	},
	"limits": func(h *history.History) {
		lateStep(h, func(s *history.Step) bool { return s.Oversize == "always" && s.Outcome == history.Invalid }).Outcome = history.OK
	},
	"clock":   func(h *history.History) { h.Calls[0].Code = "clock_skew" },
	"invalid": func(h *history.History) { h.Calls[0].Outcome = history.Invalid },

	"backward":  func(h *history.History) { rewind(h, history.Remote) },
	"watermark": func(h *history.History) { rewind(h, history.Remote).Watermark += int64(2 * history.Second) },
	"prefix":    func(h *history.History) { rewind(h, history.Remote).Lag = -1 },
	"lag":       func(h *history.History) { rewind(h, history.Remote) },
	"max-lag": func(h *history.History) {
		c := find(h, func(c *history.Call) bool { return is(history.Remote)(c) && c.Arg > 0 })
		c.Lag = history.Time(c.Arg + 1)
	},
	"lag-limit": func(h *history.History) { h.LagLimit = history.Second },
	"standby-copy": func(h *history.History) {
		lateStep(h, func(s *history.Step) bool { return s.From == "standby" && s.Found }).Got += 7
	},
	"standby-ttl": func(h *history.History) { // A standby shows a key that expired a little longer ago than its lag.
		s := &h.Steps[slices.IndexFunc(h.Steps, func(s history.Step) bool { return s.From == "fading" && s.Lag >= 0 })]
		s.Begin = s.Expires + s.Lag + history.Millis(20)
	},
	"flowing": func(h *history.History) {
		lag, st := int64(60000), h.Statuses[0].Streams[0]
		st.State, st.Lag = "flowing", &lag
		for i := range h.Statuses {
			h.Statuses[i].Streams = []history.Stream{st}
		}
	},
	"fence": func(h *history.History) {
		findLast(h, func(c *history.Call) bool { return is(history.Read)(c) && c.Epoch > 1 }).Epoch = 1
	},

	"dropped-safe": func(h *history.History) { firstDropped(h).Wait = true },
	"dropped-more": func(h *history.History) { restate(h, "possible_loss_ms", 100) },
	"cut-off":      func(h *history.History) { restate(h, "cut_off", "2200-01-01T00:00:00Z") },
	"dropped-hole": func(h *history.History) {
		d := firstDropped(h)
		d.Begin, d.End = d.Begin-3*history.Second, d.End-3*history.Second
	},
	"figures": func(h *history.History) { // The repeat of a failover says that nothing was lost.
		edit(h, "--max-loss 1s", func(out map[string]any) { out["records"].([]any)[0].(map[string]any)["possible_loss_ms"] = 0 })
	},
	"salvage": func(h *history.History) {
		key := history.RowKey(firstDropped(h).ID)
		edit(h, "cell salvage", func(out map[string]any) {
			out["writes"] = slices.DeleteFunc(out["writes"].([]any), func(w any) bool {
				return strings.HasSuffix(fmt.Sprint(w.(map[string]any)["key"]), key)
			})
		})
	},

	"salvage-extra": func(h *history.History) {
		h.Slots = append(h.Slots, history.Slot{})
		edit(h, "cell salvage", func(out map[string]any) {
			out["writes"] = append(out["writes"].([]any), map[string]any{"key": h.SlotKey(len(h.Slots)-1, history.Slot{}), "deleted": true})
		})
	},

	"salvage-deletes": func(h *history.History) { // It lists no delete.
		edit(h, "cell salvage", func(out map[string]any) {
			out["writes"] = slices.DeleteFunc(out["writes"].([]any), func(w any) bool { return w.(map[string]any)["deleted"] == true })
		})
	},

	"lag-moved": func(h *history.History) { // A standby lacks the old epoch's writes, and states a short lag.
		late := findLast(h, func(c *history.Call) bool { return is(history.Remote)(c) && c.Epoch > 1 && c.Lag >= 0 })
		old := find(h, func(c *history.Call) bool { return is(history.Remote)(c) && c.Key == late.Key })
		late.Version, late.Count, late.Stock = old.Version, old.Count, old.Stock
	},
	"wait-alone": func(h *history.History) {
		n := note(h, "one cell is alone")
		find(h, func(c *history.Call) bool { return is(history.Write)(c) && !c.Wait && c.Made > n.End }).Wait = true
	},
	"wait-served": func(h *history.History) {
		n := note(h, "SERVING=waits")
		for i := range h.Calls {
			if c := &h.Calls[i]; c.Wait && c.Key%8 == 0 && c.Begin > n.Begin && c.End < n.End {
				c.Outcome = history.Unknown
			}
		}
	},
	"back-safe": func(h *history.History) { // The home was adopted unasked.
		h.Notes = slices.DeleteFunc(h.Notes, func(n history.Note) bool { return strings.Contains(n.Command, "cell adopt") })
	},
	"back-told": func(h *history.History) { // The adoption names another span than those that lost writes.
		note(h, "cell adopt")
		for i, n := range h.Notes {
			if strings.Contains(n.Command, "cell adopt") {
				h.Notes[i].Output = `{"spans": [{"table": "default", "first": "0000000000000000", "last": "0000000000000001"}]}`
			}
		}
	},
	"back-listed": func(h *history.History) { // Each salvage lacks one write that had waited for the standby.
		kept := map[int64]bool{}
		for _, l := range h.Ledgers {
			for _, row := range l.Rows {
				kept[row.ID] = true
			}
		}
		key := history.RowKey(find(h, func(c *history.Call) bool { return is(history.Write)(c) && c.Wait && !kept[c.ID] }).ID)
		for i, n := range h.Notes {
			h.Notes[i].Output = strings.ReplaceAll(n.Output, key+`"`, `other"`)
		}
	},
	"back-deletes": func(h *history.History) { note(h, "CLAIM=back-deletes").Exit = 1 },
	"unaided":      func(h *history.History) { note(h, "CLAIM=unaided").Exit = 1 },
	"advice":       func(h *history.History) { note(h, "CLAIM=advice").Exit = 1 },

	"cart-units": func(h *history.History) { h.Counts[0].Available++ },
	"cart-oversold": func(h *history.History) { // An order gets a unit of an item that is sold out for good.
		cart, i := cartWith(h, func(cart *history.Cart, c history.CartCall) bool {
			return c.Op == "place" && c.Code == "sold_out" && strings.HasPrefix(c.Item, "flash") && len(cart.Calls) == 2 &&
				slices.ContainsFunc(h.Counts, func(n *history.Count) bool { return n.Item == c.Item && n.Available == 0 })
		})
		c := &cart.Calls[i]
		c.Outcome, c.Code, c.State, c.GotLines, c.GotOrder = history.OK, "", "placed", c.Lines, "order "+cart.ID
		c.Wait = true
	},
	"cart-whole": func(h *history.History) { // An order lacks a line.
		cart, i := cartWith(h, func(_ *history.Cart, c history.CartCall) bool {
			return c.Final && c.State == "placed" && strings.Contains(c.GotLines, ",")
		})
		_, cart.Calls[i].GotLines, _ = strings.Cut(cart.Calls[i].GotLines, ",")
	},
	"cart-once": func(h *history.History) { // A repeat places the order again.
		cart, i := cartWith(h, func(cart *history.Cart, c history.CartCall) bool {
			first := cart.Calls[0]
			return c.Op == "place" && c.Duplicate && cart.Cell() != "east-1" && first.State == "placed" && first.End < c.Begin
		})
		cart.Calls[i].Duplicate = false
	},
	"cart-lost": func(h *history.History) { // An order that had waited for its standby is gone.
		cart, _ := cartWith(h, func(cart *history.Cart, c history.CartCall) bool {
			return c.Wait && c.State == "placed" && len(cart.Calls) == 2
		})
		cart.Calls[1] = history.CartCall{Op: "get", Final: true, Begin: h.End, End: h.End + 1, Outcome: history.Failed, Code: "cart_not_found"}
	},
	"cart-cancel": func(h *history.History) { // A refunded order comes back.
		cart, i := cartWith(h, func(cart *history.Cart, c history.CartCall) bool {
			first := cart.Calls[0]
			return c.Final && c.State == "canceled" && first.Wait && first.State == "placed" && cart.Calls[1].Op == "cancel" &&
				cart.Calls[1].Outcome == history.OK
		})
		cart.Calls[i].State = "placed"
	},
	"cart-durable": func(h *history.History) { // A canceled cart is forgotten.
		cart, i := cartWith(h, func(cart *history.Cart, c history.CartCall) bool {
			return c.Final && c.State == "canceled" && cart.Calls[0].State != ""
		})
		h.Waits, cart.Calls[i].State = true, ""
	},
	"cart-keys": func(h *history.History) { h.Tallies[0].Orders++ },
	"cart-expiry": func(h *history.History) {
		cart, i := cartWith(h, func(_ *history.Cart, c history.CartCall) bool { return c.Final && c.State == "expired" })
		cart.Calls[i].State = "held"
	},
	"sold-out": func(h *history.History) { // Each scarce item had 30 units more.
		for i := range history.ScarceItems {
			h.Restocks = append(h.Restocks, &history.Restock{Item: fmt.Sprint("scarce-", i), By: 30})
		}
	},
	"cart-serves": func(h *history.History) { // A fifth of one cell's carts are refused.
		n := note(h, "SERVING=carts")
		for i, cart := range h.Carts {
			if c := &cart.Calls[0]; cart.Deep && cart.From == "west-1" && c.Begin > n.Begin && c.End < n.End && i%5 == 0 {
				c.Outcome = history.Unknown
			}
		}
	},
	"feed-gap": func(h *history.History) { // One change of a counter never comes.
		c, i := counterChange(h)
		c.Changes[i].Key = "another"
	},
	"feed-pipeline": func(h *history.History) { // The slots' changes never come.
		c, _ := counterChange(h)
		for i, ch := range c.Changes {
			if strings.HasPrefix(ch.Key, "{"+h.Name+"-s") {
				c.Changes[i].Key = "another"
			}
		}
	},
	"feed-order": func(h *history.History) {
		c, i := counterChange(h)
		j := i + 1 + slices.IndexFunc(c.Changes[i+1:], func(ch history.Change) bool { return ch.Key == c.Changes[i].Key })
		c.Changes[i], c.Changes[j] = c.Changes[j], c.Changes[i]
	},
	"feed-phantom": func(h *history.History) { c, i := counterChange(h); c.Changes[i].Number++ },
	"feed-dropped": func(h *history.History) { // No notice comes.
		counterChange(h)
		for _, c := range h.Consumers {
			c.Notices = nil
		}
	},
	"order-pause": func(h *history.History) { // A paused cell's ledger goes on in another epoch.
		n := note(h, "SERVING=paused")
		findLast(h, func(c *history.Call) bool { return is(history.Write)(c) && !c.Duplicate && c.End < n.End }).Epoch++
	},
	"order-limit": func(h *history.History) { // The order allowed less than its failover stated.
		note(h, "cell policy --failover-after")
		for i, n := range h.Notes {
			h.Notes[i].Command = strings.Replace(n.Command, "--max-loss 15s", "--max-loss 5s", 1)
		}
	},

	"two-instances": func(h *history.History) { old, next := rerun(h); old.Last = next.First + 1 },
	"task-write":    func(h *history.History) { old, next := rerun(h); old.LastWrite = next.First + 1 },
	"rerun": func(h *history.History) {
		old, next := rerun(h)
		next.First = old.Last + 31*history.Second
		h.Notes = slices.DeleteFunc(h.Notes, func(n history.Note) bool { return strings.Contains(n.Command, "cells may stop") })
	},
	"job-dropped": func(h *history.History) {
		j := h.Jobs[slices.IndexFunc(h.Jobs, func(j history.Job) bool { return !j.Service && j.Outcome == history.OK })]
		h.Instances = slices.DeleteFunc(h.Instances, func(in history.Instance) bool { return in.Job == j.Name && in.Task == 1 })
	},
	"both-pools": func(h *history.History) { lent(h).First = h.Begin },
	"loan":       func(h *history.History) { lent(h).Last = h.End },

	"restore": func(h *history.History) { h.Restores = h.Restores[1:] },
	"backup-rows": func(h *history.History) { // It lacks a ledger.
		h.Restores[0].Ledgers[0] = history.Ledger{}
	},
	"backup-order": func(h *history.History) { // It has one ledger as it was a second later.
		h.Restores[0].Ledgers[0].Rows = h.Ledgers[0].Rows[:len(h.Restores[0].Ledgers[0].Rows)+100]
	},
	"backup-keys": func(h *history.History) { // The restored keys have lost their ttls.
		for i := range h.Restores[0].Steps {
			s := &h.Restores[0].Steps[i]
			s.Expires = min(s.Expires, 0)
		}
	},
	"backup-ids": func(h *history.History) { // A repeat is applied again.
		repeats := h.Restores[0].Repeats
		repeats[slices.IndexFunc(repeats, func(c history.Call) bool { return c.Wrote() && c.Duplicate })].Duplicate = false
	},
	"table-gone": func(h *history.History) { // Each read finds its key.
		for i := range h.Probes {
			h.Probes[i].Found = h.Probes[i].Kind != history.Put
		}
	},
	"table-kept": func(h *history.History) {
		for i := range h.Probes {
			h.Probes[i].Found = false
		}
	},

	"serves": func(h *history.History) {
		n := h.Notes[slices.IndexFunc(h.Notes, func(n history.Note) bool { return strings.Contains(n.Command, "SERVING=write") })]
		for i := range h.Calls {
			if c := &h.Calls[i]; c.Kind == history.Write && c.Key == 50 && c.End > n.Begin && c.End < n.End {
				c.Outcome = history.Unknown
			}
		}
	},
	"gateways": func(h *history.History) { // One node fails as a gateway.
		n := note(h, "SERVING=gateways")
		for i := range h.Calls {
			if c := &h.Calls[i]; c.Node == h.Nodes[0].Name && c.End > n.Begin && c.End < n.End {
				c.Outcome, c.Code = history.Unknown, "timeout"
			}
		}
	},
	"streams": func(h *history.History) {
		n := note(h, "SERVING=streams")
		for i := range h.Calls {
			if c := &h.Calls[i]; c.Wait && c.End > n.Begin && c.End < n.End {
				c.Outcome = history.Unknown
			}
		}
	},
	"not-dead": func(h *history.History) { // A service's task ends during the pauses.
		n := note(h, "SERVING=undisturbed")
		h.Instances[slices.IndexFunc(h.Instances,
			func(in history.Instance) bool { return in.First < n.Begin && in.Last > n.End })].Last = n.Begin + history.Second
	},
	"false-calm": func(h *history.History) { // One ledger fails while the fleet is settled.
		n := note(h, "SERVING=gateways")
		for i := range h.Calls {
			if c := &h.Calls[i]; c.Key == 50 && c.End > n.Begin-5*history.Second && c.End < n.End+5*history.Second {
				c.Outcome = history.Unknown
			}
		}
	},
	"reports": func(h *history.History) { note(h, "CLAIM=reports").Exit = 1 },
	"tokens":  func(h *history.History) { note(h, "CLAIM=tokens").Exit = 1 },
	"recovers": func(h *history.History) {
		h.Notes[slices.IndexFunc(h.Notes, func(n history.Note) bool { return strings.Contains(n.Command, "dev up") })].Exit = 4
	},
	"timeout": func(h *history.History) {
		find(h, func(c *history.Call) bool { return c.Protocol == history.Go }).Begin -= 5 * history.Second
	},
	"redis-timeout": func(h *history.History) { find(h, is(history.RedisRead)).Begin -= 5 * history.Second },
	"false-alarm": func(h *history.History) {
		h.Statuses[0].Problems = []history.Problem{{Code: "no_quorum",
			Message: "range 9 is gone from the disks of east-1-n1 and east-1-n2, and the rest may lack writes"}}
	},
	"exits": func(h *history.History) {
		edit(h, "dev list", func(out map[string]any) { out["nodes"].([]any)[0].(map[string]any)["process"] = "exited" })
	},
	"logs": func(h *history.History) {
		h.Logs = append(h.Logs, history.AlarmingIn("east-1-n1.log", "panic: runtime error: index out of range\n")...)
	},
}
