package actortest

import (
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Rows know as much of the store as an actor's records need, with the real limits on a command. A copy of the value is a
// snapshot, which later commands do not change.
type Rows struct {
	Written int // The bytes of all the commands that have written.

	items   map[string]kv.Item
	version kv.Version
}

// Len returns the number of rows.
func (r *Rows) Len() int { return len(r.items) }

// Exec runs a command at a time of day.
func (r *Rows) Exec(cmd kv.Command, now kv.Timestamp) (result kv.Result) {
	if err := cmd.Validate(); err != nil {
		return kv.Failure(kv.BadRequest, "%v", err)
	}
	if cmd.Ops[0].Kind == kv.Scan {
		return r.scan(cmd.Ops[0])
	}
	for _, op := range cmd.Ops {
		if op.If.Test != kv.Always && op.If.Version != r.items[string(op.Key)].Version {
			return kv.Result{Code: kv.ConditionFailed}
		}
	}
	if cmd.Writes() {
		r.items = maps.Collect(maps.All(r.items))
		r.version = max(r.version+1, now)
		r.Written += cmd.Size()
	}
	for _, op := range cmd.Ops {
		switch op.Kind {
		case kv.Put:
			r.items[string(op.Key)] = kv.Item{Found: true, Key: op.Key, Value: op.Value, Version: r.version}
		case kv.Delete:
			delete(r.items, string(op.Key))
		}
		result.Items = append(result.Items, r.items[string(op.Key)])
	}
	return result
}

func (r *Rows) scan(op kv.Op) (page kv.Result) {
	size := 0
	for _, key := range slices.Sorted(maps.Keys(r.items)) {
		if !strings.HasPrefix(key, string(op.Key)) || key <= string(op.After) {
			continue
		}
		size += len(key) + len(r.items[key].Value)
		if page.More = len(page.Items) == op.Limit || size > kv.MaxCommandSize; page.More {
			break
		}
		page.Items = append(page.Items, r.items[key])
	}
	return page
}
