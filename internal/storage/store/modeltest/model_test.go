package modeltest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	retryWindow = 30 * time.Second
	keysInATag  = 3
)

// A model is what clients must see: the whole table as a plain map. It shares no code with the evaluator.
type model struct {
	rows     map[string]modelRow
	requests []kv.Command // The writes that have run, so that they can be sent again.
	answers  map[kv.RequestID]answer
	values   int // How many have been made up. No two puts write the same one.
}

type modelRow struct {
	value   string
	expires kv.Timestamp // Zero for never.
}

type answer struct {
	result kv.Result
	at     kv.Timestamp
}

func (row modelRow) liveAt(now kv.Timestamp) bool { return row.expires == 0 || row.expires > now }

// live returns the rows that have not expired.
func (m *model) live(now kv.Timestamp) map[string]modelRow {
	rows := maps.Clone(m.rows)
	maps.DeleteFunc(rows, func(_ string, row modelRow) bool { return !row.liveAt(now) })
	return rows
}

// transact runs a command on the model. It returns the command's code, and a description of each item of its result.
func (m *model) transact(ops []kv.Op, now kv.Timestamp) (code kv.Code, items []string) {
	rows := m.live(now)
	for _, op := range ops {
		key := string(op.Key)
		row, found := rows[key]
		if op.If.Test == kv.IfAbsent && found || op.If.Test == kv.IfPresent && !found {
			return kv.ConditionFailed, nil
		}
		var expires kv.Timestamp
		if op.TTL != 0 {
			expires = now.Add(op.TTL)
		}
		switch op.Kind {
		case kv.Get:
			items = append(items, describeItem(found, row.value, row.expires))
		case kv.Put:
			rows[key] = modelRow{string(op.Value), expires}
			items = append(items, describeItem(true, "", expires))
		case kv.Delete:
			delete(rows, key)
			items = append(items, describeItem(found, "", 0))
		case kv.Expire:
			if found {
				rows[key] = modelRow{row.value, expires}
			}
			items = append(items, describeItem(found, "", row.expires))
		case kv.Add:
			number, err := strconv.ParseInt(row.value, 10, 64)
			if found && err != nil {
				return kv.NotANumber, nil
			}
			row.value = strconv.FormatInt(number+op.By, 10)
			if op.TTL != 0 {
				row.expires = expires
			}
			rows[key] = row
			items = append(items, describeItem(true, row.value, row.expires))
		}
	}
	m.rows = rows
	return kv.OK, items
}

func describeItem(found bool, value string, expires kv.Timestamp) string {
	if !found {
		return "absent"
	}
	return fmt.Sprintf("%.12s (%d bytes) until %d", value, len(value), expires)
}

func describeOps(ops []kv.Op) string {
	tests := map[kv.Test]string{kv.IfAbsent: " if absent", kv.IfPresent: " if present"}
	var texts []string
	for _, op := range ops {
		text := fmt.Sprintf("%s %s %.12q ttl %v", op.Kind, op.Key, op.Value, op.TTL)
		texts = append(texts, text+tests[op.If.Test])
	}
	return strings.Join(texts, ", ")
}

func keyOf(tag string, i int) []byte { return fmt.Appendf(nil, "%s%d", tag, i) }

func positionOf(key string) keyspace.Position { return keyspace.PositionOf([]byte(key)) }

func (r *run) randomOp(tag string) kv.Op {
	op := kv.Op{
		Key:  keyOf(tag, r.IntN(keysInATag)),
		Kind: pick(r, kv.Get, kv.Get, kv.Get, kv.Put, kv.Put, kv.Put, kv.Add, kv.Expire, kv.Expire, kv.Delete),
	}
	if r.IntN(8) == 0 {
		op.If.Test = pick(r, kv.IfAbsent, kv.IfPresent)
	}
	if op.Kind != kv.Get && op.Kind != kv.Delete {
		op.TTL = pick(r, 0, 0, 0, 0, time.Millisecond, time.Second, 3*time.Second, time.Hour)
	}
	switch op.Kind {
	case kv.Put:
		// Small values fit in the row cache, large ones go to Pebble's blob files, and the rest do neither.
		r.model.values++
		op.Value = []byte(strconv.Itoa(r.model.values) + strings.Repeat(".", pick(r, 0, 0, 0, 50, 300)))
	case kv.Add:
		op.By = 1 + r.Int64N(3)
	}
	return op
}

// randomCommand returns a new command for a tag, or an earlier write to be sent again.
func (r *run) randomCommand(tag string) kv.Command {
	if n := len(r.model.requests); n > 0 && r.IntN(4) == 0 {
		old := r.model.requests[n-1-r.IntN(1+r.IntN(n))]
		// An ID that does not say when it was made is protected only within the window.
		protected := old.ID.Dated() || r.now.Wall.Sub(r.model.answers[old.ID].at) < retryWindow
		if protected && old.Position() == positionOf(tag) {
			return old
		}
	}
	cmd := kv.Command{Table: r.table}
	for range pick(r, 1, 1, 1, 2, 4) {
		cmd.Ops = append(cmd.Ops, r.randomOp(tag))
	}
	if cmd.Writes() && r.IntN(4) > 0 {
		cmd.ID = kv.RequestID{Born: pick(r, r.now.Wall, r.now.Wall, 0), Session: 1 + r.Uint64N(2), Seq: r.Uint64()}
		if !cmd.ID.Dated() && cmd.ID.Session == 2 {
			cmd.ID.Session = cmd.ID.Seq // As random as the hash of a caller's string.
		}
	}
	return cmd
}

// judge checks a command's result against the model, and updates the model.
func (r *run) judge(cmd kv.Command, got kv.Result) {
	now := r.now.Wall
	if first, repeated := r.model.answers[cmd.ID]; repeated {
		first.result.Duplicate = true
		forgotten := got.Code == kv.TooOld && now.Sub(first.at) >= retryWindow
		if !forgotten && !slices.Equal(kv.AppendResult(nil, &got), kv.AppendResult(nil, &first.result)) {
			r.failf("a retry of %s got %+v, and not %+v", describeOps(cmd.Ops), got, first.result)
		}
		return
	}
	code, want := r.model.transact(cmd.Ops, now)
	var items []string
	for _, item := range got.Items {
		items = append(items, describeItem(item.Found, string(item.Value), item.Expires))
	}
	if got.Code != code || got.Duplicate || code == kv.OK && !slices.Equal(items, want) {
		r.failf("a wrong answer: %s got %v %q, and not %v %q", describeOps(cmd.Ops), got.Code, items, code, want)
	}
	if !cmd.ID.IsZero() {
		r.model.requests = append(r.model.requests, cmd)
		r.model.answers[cmd.ID] = answer{got, now}
	}
}

// listRows describes, in order, the rows that have not expired and whose keys pass a test.
func listRows(rows map[string]modelRow, now kv.Timestamp, wanted func(key string) bool) (list []string) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if row := rows[key]; row.liveAt(now) && wanted(key) {
			list = append(list, key+" "+describeItem(true, row.value, row.expires))
		}
	}
	return list
}
