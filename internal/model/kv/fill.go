package kv

// A Fill counts the times that restores have begun and ceased to load a table, so the higher of two is the newer.
//
// A restore stores whichever of its keys are missing, as often as it is run, and cannot tell a key that was deleted from one that
// a failover dropped. So nothing is deleted while it loads. See journal/9200-no-deletes-while-a-restore-loads.md.
type Fill uint64

// UnderWay reports whether the table is being loaded.
func (f Fill) UnderWay() bool { return f%2 == 1 }

// MayRemoveKeys reports whether the command deletes a key, or has one expire.
func (c *Command) MayRemoveKeys() bool {
	for i := range c.Ops {
		if op := &c.Ops[i]; op.Kind == Delete || op.TTL != 0 || op.Until != 0 {
			return true
		}
	}
	return false
}
