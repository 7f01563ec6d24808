package kv

import (
	"fmt"
	"time"
)

// A Code says how one attempt at a command ended.
type Code uint8

// The values are part of the wire and disk formats.
const (
	OK              Code = iota
	ConditionFailed      // A condition or guard did not hold.

	BadRequest   // Command.Validate failed, or the command would read or store too much.
	UnknownTable // No table has that name.
	NotANumber   // Add met a value that is not a decimal integer.
	Overflow     // Add would leave 64 bits.
	IDReused     // The request ID was first used for a different request.

	Moved      // This node does not lead the key's range; ask for routes.
	NoQuorum   // The range cannot reach a majority.
	Overloaded // It waited too long for its turn, or there was no room to wait.
	DiskFull   // The range's disks are nearly full.
	ClockSkew  // The request ID was born in the future; see Result.Now.

	Interrupted // The command was proposed, and this node lost sight of it.
	TooOld      // The request ID's record, if it had one, is gone; see Result.Now. With Duplicate, it was applied and only its answer is gone.

	NotHome   // This copy does not serve that kind of request; ask for the spans again.
	NoLease   // The cell cannot be sure that it is still the home.
	Lagging   // The standby is further behind than the table or the reader allows.
	NoStandby // The write would wait for a standby, and there is none.

	Superseded // The sender is a task whose lease has ended.
	NoPermit   // The sender is a task, and its scheduler has not said that its lease lasts.

	Forbidden // The sender's token has no role for the table.

	codeCount
)

// Codes is how many there are.
const Codes = int(codeCount)

// An Outcome is what a Code tells a caller about the attempt.
type Outcome uint8

const (
	Answered Outcome = iota // The store ran the command, and this is its answer.
	Invalid                 // Nothing changed, and the same request would fail again.
	Refused                 // This attempt never takes effect; another might.
	Unknown                 // It may take effect, once. Retry with the same ID.
)

var codes = [codeCount]struct {
	name    string
	outcome Outcome
}{
	OK:              {"ok", Answered},
	ConditionFailed: {"condition_failed", Answered},
	BadRequest:      {"bad_request", Invalid},
	UnknownTable:    {"unknown_table", Invalid},
	NotANumber:      {"not_a_number", Invalid},
	Overflow:        {"overflow", Invalid},
	IDReused:        {"request_id_reused", Invalid},
	Moved:           {"moved", Refused},
	NoQuorum:        {"no_quorum", Refused},
	Overloaded:      {"overloaded", Refused},
	DiskFull:        {"disk_full", Refused},
	ClockSkew:       {"clock_skew", Refused},
	Interrupted:     {"interrupted", Unknown},
	TooOld:          {"request_id_too_old", Unknown},
	NotHome:         {"not_home", Refused},
	NoLease:         {"no_lease", Refused},
	Lagging:         {"lag_exceeds_limit", Refused},
	NoStandby:       {"no_standby", Refused},
	Superseded:      {"lease_superseded", Refused},
	NoPermit:        {"no_permit", Refused},
	Forbidden:       {"forbidden", Refused},
}

// String returns the name that programs match.
func (c Code) String() string { return codes[c].name }

// Outcome classifies the code.
func (c Code) Outcome() Outcome { return codes[c].outcome }

// An Item is what an operation found or left.
//
//	Get, Check  the key as found; Check leaves out the value
//	Watch       as Check, but a missing key has a version too
//	Expire      the key as found, without its value
//	Put         the new version
//	Add         the new version, and the sum as Value
//	Delete      whether the key was there
//	Scan        one Item, with its Key, for each key in the page; or, after
//	            many expired keys, one that is not Found; see ScanAgain
type Item struct {
	Found   bool
	Key     []byte
	Value   []byte
	Version Version
	Expires Timestamp // Zero for never.
}

// ScanAgain is the Version of the item with which a scan says how far it has got among expired or deleted keys. The same
// scan, sent again, goes on from there. A scan from After that key would not show the same moment as the part before it.
const ScanAgain Version = 1

// A Result answers a command.
type Result struct {
	Code Code

	// Items has one Item for each operation, or a scan's page. After
	// ConditionFailed it has only the key of the operation that failed, as
	// found, with its value.
	Items []Item

	FailedOp  int       // The index of the operation that failed.
	More      bool      // A scan has more keys after this page.
	Duplicate bool      // This is the first answer again; nothing ran this time.
	Now       Timestamp // After ClockSkew or TooOld: a birth time that would be accepted.
	Detail    string    // For people.

	RetryAfter time.Duration // After Overloaded: a retry any sooner would only add to the load.

	// DisksExhausted says, after a read, that the range's disks are too full even for deletes. Only the ranges that take
	// writes all the same say so, which are the metadata range and those of the table of jobs. The streams'
	// table says so after a write too.
	DisksExhausted bool

	// Cold says that the range may be on old disks, and has not been confirmed. Only the metadata range and those of the streams say so.
	Cold bool

	// Serving says that the range is a home with followers, is not frozen, and has its lease. No other cell had then become
	// the home when the command was sent. Only the answer to an internal command says so.
	Serving bool

	// Reopenings counts the times that the range has gone from cold to warm. Only the ranges of the jobs and the streams give it.
	Reopenings uint32

	// The rest are zero in a retry record, and in a cell that stands alone, but for
	// its Clock during a backup.
	Epoch uint64

	// Clock is, from a home, what to send as Command.Seen. From a standby it is
	// the position in the home's log up to which the read saw every write.
	Clock          Timestamp
	ClockSignature ClockSignature // From a home only.

	// Lag bounds how far the standby is behind. It is zero if there is no standby.
	Lag time.Duration
}

// LagUnknown is the Lag of a standby that cannot tell.
const LagUnknown time.Duration = -1

// NoRoomForAnswer is the Detail of a DiskFull that is only for the values in a write's answer. Whoever has joined several callers'
// operations in one request must part them then, since the others would be taken.
const NoRoomForAnswer = "the values in this write's answer would be kept for a retry, and its table has used its share of the disks " +
	"for those; read large values in requests that do not write, or try again in some minutes"

// Failure returns a result that carries only a code and an explanation.
func Failure(code Code, format string, args ...any) Result {
	return Result{Code: code, Detail: fmt.Sprintf(format, args...)}
}
