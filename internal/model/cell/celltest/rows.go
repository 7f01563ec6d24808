package celltest

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Exec runs a command on the metadata range, if a node leads it. It knows Get, Scan
// and Put, and the conditions IfAbsent and IfValue.
func (c *Cell) Exec(node cell.NodeID, cmd kv.Command) kv.Result {
	if err := cmd.Validate(); err != nil {
		return kv.Failure(kv.BadRequest, "%v", err)
	}
	if group := c.Range(cell.GroupRange); group == nil || group.Leader != node || !c.up(node) || !group.HasQuorum(c.up) {
		return kv.Result{Code: kv.Moved}
	}
	if cmd.Ops[0].Kind == kv.Scan {
		return c.scan(cmd.Ops[0])
	}
	for i, op := range cmd.Ops {
		value, found := c.rows[string(op.Key)]
		if op.If.Test == kv.IfAbsent && found || op.If.Test == kv.IfValue && !bytes.Equal(value, op.If.Value) {
			return kv.Result{Code: kv.ConditionFailed, FailedOp: i}
		}
	}
	if c.rows == nil {
		c.rows = map[string][]byte{}
	}
	var res kv.Result
	for _, op := range cmd.Ops {
		if op.Kind == kv.Put {
			c.rows[string(op.Key)] = op.Value
		}
		value, found := c.rows[string(op.Key)]
		res.Items = append(res.Items, kv.Item{Found: found, Value: value})
	}
	return res
}

// scan returns short pages, so that even a small map needs several.
func (c *Cell) scan(op kv.Op) (res kv.Result) {
	const pageLimit = 3
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		if !strings.HasPrefix(key, string(op.Key)) || key <= string(op.After) {
			continue
		}
		if res.More = len(res.Items) == min(op.Limit, pageLimit); res.More {
			break
		}
		res.Items = append(res.Items, kv.Item{Found: true, Key: []byte(key), Value: c.rows[key]})
	}
	return res
}
