package redis

import (
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// snapshot reads keys of several tags as they were at one moment, though no request
// can span them. It watches them all before the read and after it. If at most one unit's
// keys changed, then all had their values at the moment when that unit was read.
func (c *conn) snapshot(p plan, due *deadline) (reply resp.Reply, held int) {
	watches := plan{steps: make([]step, len(p.steps)), divisible: true}
	for i, s := range p.steps {
		watches.steps[i] = step{kind: watch, key: s.key}
	}
	contended := false
	before := c.run(watches, due)
	for before.err() == nil {
		values := c.run(p, due)
		if values.err() != nil {
			return snapshotFailure(values.err(), contended), values.held
		}
		after := c.run(watches, due)
		if after.err() == nil && changedUnits(before, after) <= 1 {
			return values.reply(), values.held
		}
		c.account.charge(-values.held)
		contended = contended || after.err() == nil
		if after.err() == nil && time.Now().After(due.lastStart) { // A lane would never refuse a bulk load's next try.
			return failure(errContended, false), 0
		}
		before = after
	}
	return snapshotFailure(before.err(), contended), 0
}

// snapshotFailure blames other clients if the command ran out of time after their writes had spoiled a try.
func snapshotFailure(err error, contended bool) resp.Reply {
	if contended && errors.Is(err, errWaitedTooLong) {
		err = errContended
	}
	return failure(err, false)
}

func changedUnits(before, after *call) (n int) {
	for i := range before.units {
		for place := range before.units[i].all {
			if before.marks[place] != after.marks[place] {
				n++
				break
			}
		}
	}
	return n
}
