package kv

// A Fill counts the times that restores of a table have begun and ended, so the higher of two is the newer.
//
// A restore stores whichever of its keys are missing, as often as it is run, and cannot tell a key that was deleted from one that
// a failover dropped. So nothing is deleted until it has ended. See journal/9200-no-deletes-while-a-restore-loads.md.
type Fill uint64

// UnderWay reports whether the table is being loaded.
func (f Fill) UnderWay() bool { return f%2 == 1 }
