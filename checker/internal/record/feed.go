package record

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// A follower is a consumer at work.
type follower struct {
	*history.Consumer
	request map[string]any // The next one, with its cursor.
}

// poll asks one node for a batch, and reports whether the consumer has reached the end of the feed.
func (r *recorder) poll(c follower, cell string) (caughtUp bool, err error) {
	var out struct {
		Dropped []history.Notice
		Changes []struct {
			Key, Value, Position, State string
			Bytes                       []byte `json:"value_bytes"`
			Deleted, Expired, Scanned   bool
			Expires                     time.Time
			Version, Epoch              history.WireInt
			Lines                       []history.WireLine
		}
		Cursor string
		More   bool
	}
	if outcome, code := r.gatewayIn(cell).post("FeedService/Changes", c.request, &out, 3*time.Second); outcome != history.OK {
		if code == "cursor_too_old" || outcome == history.Invalid {
			c.Error = fmt.Sprint(code, " at ", history.Now())
		}
		return false, fmt.Errorf("%s %s", outcome, code)
	}
	for _, n := range out.Dropped {
		n.Before = len(c.Changes)
		c.Notices = append(c.Notices, n)
	}
	for _, w := range out.Changes {
		ch, value := history.Change{Key: w.Key, Position: w.Position, Epoch: uint64(w.Epoch), Version: int64(w.Version), Deleted: w.Deleted,
			Expired: w.Expired,
			Scanned: w.Scanned, Expires: history.FromTime(w.Expires), State: w.State, Lines: history.LinesText(w.Lines), At: history.Now()}, append([]byte(w.Value), w.Bytes...)
		if _, row, ok := strings.Cut(w.Key, "}row/"); ok {
			if ch.Number, _ = strconv.ParseInt(row, 10, 64); string(value) != string(noise(ch.Number, r.h.RowSize)) {
				ch.Number = -1
			}
		} else if c.Inventory {
			ch.Order = w.Value
		} else if !w.Deleted {
			ch.Number = slotNumber(value)
		}
		c.Changes = append(c.Changes, ch)
	}
	if c.Began == 0 {
		c.Began = history.Now()
	}
	c.request["cursor"], c.request["wait"] = out.Cursor, "0.2s"
	delete(c.request, "scan_first")
	return !out.More && len(out.Changes) == 0, nil
}

// startFeeds must come before the load. It starts a consumer that asks any node, one that asks only the first cell, two that share
// the table, one that keeps its first cursor until the end, and one that begins later with a scan. With carts, two follow the inventory.
func (r *recorder) startFeeds(carts bool) error {
	first := r.cells()[0]
	type plan struct {
		name, cell string
		request    map[string]any
	}
	plans := []plan{{"roaming", "", map[string]any{"table": r.h.Table}}, {"local", first, map[string]any{"table": r.h.Table}},
		{"shares", "", map[string]any{"table": r.h.Table, "share": 0, "shares": 2}}, {"shares", "",
			map[string]any{"table": r.h.Table, "share": 1, "shares": 2}},
		{"asleep", "", map[string]any{"table": r.h.Table}}, {"scan", "", map[string]any{"table": r.h.Table, "scan_first": true}}}
	if carts {
		plans = []plan{{"carts", "", map[string]any{"inventory": "default"}}, {"local carts", first, map[string]any{"inventory": "default"}}}
	}
	for _, p := range plans {
		c := follower{&history.Consumer{Name: p.name, Inventory: carts, Scan: p.name == "scan"}, p.request}
		r.followers, r.h.Consumers = append(r.followers, c), append(r.h.Consumers, c.Consumer)
		if !c.Scan {
			if _, err := r.poll(c, p.cell); err != nil {
				return fmt.Errorf("the feed gives no cursor: %w", err)
			}
		}
		r.wg.Go(func() {
			if p.name == "asleep" || c.Scan && !r.sleep(10*time.Second+rand.N(30*time.Second)) {
				return
			}
			for c.Error == "" && r.sleep(rand.N(200*time.Millisecond)) {
				r.poll(c, p.cell)
			}
		})
	}
	return nil
}

// finishFeeds reads each feed to its end, once nothing more is written.
func (r *recorder) finishFeeds() {
	var wg sync.WaitGroup
	for _, c := range r.followers {
		wg.Go(func() {
			for end := history.Now() + history.FromDuration(r.settle); c.Error == ""; {
				c.End = history.Now()
				if caughtUp, err := r.poll(c, ""); caughtUp {
					return
				} else if history.Now() > end {
					c.Error = fmt.Sprint("it never says that there is no more: ", err)
				} else if err != nil {
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	wg.Wait()
}
