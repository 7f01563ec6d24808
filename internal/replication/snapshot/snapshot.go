// Package snapshot copies a replica's state from one node to another.
//
// The receiver pulls one chunk at a time and writes it to disk, so memory is
// bounded whatever the range's size, and a chunk delays a heartbeat on the same
// connection by little. A transfer that stalls is dropped, and Raft asks for
// another.
//
// A large range is copied in pieces. An entry in its log has every replica keep
// its data as it is at that entry, and the receiver fetches each piece from
// whichever of them answers. So the copy has several sources, and outlives the
// loss of one, or a change of leader. See journal/3351.
//
// The package runs on its owner's goroutine and reads no clock.
package snapshot

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

const (
	chunkSize = 256 << 10
	maxActive = 2 // Transfers out of a node, and into it.
	yielding  = 4 // How many times slower a pressed node sends.

	// A copy of a large replica can take an hour, so a far smaller one may run beside maxActive of those.
	largeReplica = 2 * DefaultPieceSize
	farSmaller   = 16 // Times.

	stallLimit = 10 * time.Second       // Without a word from the other side.
	catchUp    = 30 * time.Second       // For a receiver to install, and read the log since.
	coolDown   = 200 * time.Millisecond // Between a failure and another try.
)

// StallLimit is how long a transfer may go without a message.
const StallLimit = stallLimit

// A receiver hears from its sender well within stallLimit, however slow the disk or low the rate. A chunk ends once it has been
// read for longestRead, and an empty one goes to a transfer that has waited longestTurn for the rate to allow its next.
const (
	longestRead = stallLimit / 10
	longestTurn = stallLimit / 2
)

// MaxChunkSize bounds the data of one Message. A chunk ends with the first value that takes it past chunkSize, and the
// largest value in a store is an entry in a range's backlog. The last term is for that value's key.
const MaxChunkSize = chunkSize + eval.MaxEntrySize + 1<<10

// A Step is a turn in the conversation: the sender offers, then answers each
// pull with a chunk, until the receiver says how it ended. The transfer of a
// piece begins with the receiver's Fetch instead.
type Step uint8

// The values are part of the wire format.
const (
	Offer Step = iota + 1
	Pull
	Chunk
	LastChunk
	Installed
	Declined
	Unwanted // As Declined, but the receiver would not take it even if it were idle.
	Fetch
	Busy   // It answers a Fetch.
	Absent // It answers a Fetch: the node has no such frozen replica.

	LastStep = Absent
)

// ForReceiver reports whether a Receiver takes messages with this step. A Sender takes the others.
func (s Step) ForReceiver() bool {
	return s == Offer || s == Chunk || s == LastChunk || s == Busy || s == Absent
}

// A Message belongs to one transfer.
type Message struct {
	Step     Step
	Transfer uint64       // Random.
	Seq      uint64       // Of the chunk.
	State    *store.State // Offer and Fetch.
	Size     uint64       // Offer: about how many bytes the replica takes on the sender's disk.
	Needed   bool         // Offer: see Request.
	Data     []byte       // Chunk and LastChunk.
	Digest   uint64       // LastChunk.

	// These are for a copy in pieces. An Offer of one says into how many the replica is divided.
	Piece    store.Piece // Offer and Fetch.
	Repair   bool        // Offer and Fetch: see Request.
	LogStart uint64      // Offer: see Request.
}

// A Node is what both sides need from their owner.
type Node interface {
	Now() time.Duration
	Stopwatch() time.Duration // Unlike Now, it runs on during background work.
	Random() uint64
	Pressed() bool          // It is refusing clients for load.
	Hears(cell.NodeID) bool // A message to that node is worth sending.
	SendSnapshotMessage(to cell.NodeID, m *Message)

	// Background runs work elsewhere, and afterwards then, here. If work
	// fails, the node stops.
	Background(work func() error, then func())
}
