package eval

import "github.com/cellstone/cellstone/internal/model/kv"

// Thrift says how hard a range must try to make no entries, because they would use up its nodes' reserve of disk space.
// It concerns the entries that no client's write asks for. See journal/bugs/1311.
type Thrift int

// The degrees of Thrift.
const (
	Free Thrift = iota

	// Sparing makes no entry for a read of an expired key if an earlier entry already shows that the key has expired.
	// The sweep may be far behind, and every read of such a key would otherwise make an entry.
	Sparing

	// Stalled also sweeps no rows, as when the disks lack room for the flush and the compaction that would free them.
	// The chores that free much by one small entry go on.
	Stalled

	// Refusing also refuses the reads that still need an entry, and the parts of streams that do.
	Refusing
)

// SetThrift applies to the commands that are run from now on.
func (e *Evaluator) SetThrift(thrift Thrift) { e.thrift = thrift }

// maySweepRows reports whether the sweep may delete rows one by one.
func (e *Evaluator) maySweepRows() bool { return e.thrift < Stalled && e.mayDeleteRows() }

func noRoomForEntry() kv.Result {
	return kv.Failure(kv.DiskFull, "this needs an entry in the range's log, and its disks are full")
}

// expiryIsLogged reports whether every later leader will agree that a row has expired. A follower's time may go back.
func (e *Evaluator) expiryIsLogged(row Row) bool {
	return row.expiredAt(e.sealedTime) && !e.Following()
}

// refusesPull reports whether a pull must be refused. While the home's other ranges are busy, one like it comes many
// times a second, and makes an entry each time. A frozen home has only so much left to send.
func (e *Evaluator) refusesPull(p Pull) bool {
	return e.thrift == Refusing && !p.Needed && !p.CompareOnly && e.mustClose(p) && e.batch.Meta.Span.Role.Mode == Home
}
