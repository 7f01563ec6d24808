// Package snapshot copies a replica's state from one node to another.
//
// The receiver pulls one chunk at a time and writes it to disk, so memory is
// bounded whatever the range's size, and a chunk delays a heartbeat on the same
// connection by little. A transfer that stalls is dropped, and Raft asks for
// another. The package runs on its owner's goroutine and reads no clock.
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

	stallLimit = 10 * time.Second       // Without a word from the other side.
	catchUp    = 30 * time.Second       // For a receiver to install, and read the log since.
	coolDown   = 200 * time.Millisecond // Between a failure and another try.
)

// StallLimit is how long a transfer may go without a message.
const StallLimit = stallLimit

// MaxChunkSize bounds the data of one Message. A chunk ends with the first value that takes it past chunkSize, and the
// largest value in a store is an entry in a range's backlog. The last term is for that value's key.
const MaxChunkSize = chunkSize + eval.MaxEntrySize + 1<<10

// A Step is a turn in the conversation: the sender offers, then answers each
// pull with a chunk, until the receiver says how it ended.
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
)

// A Message belongs to one transfer.
type Message struct {
	Step     Step
	Transfer uint64       // Random.
	Seq      uint64       // Of the chunk.
	State    *store.State // Offer.
	Size     uint64       // Offer: about how many bytes the replica takes on the sender's disk.
	Needed   bool         // Offer: see Request.
	Data     []byte       // Chunk and LastChunk.
	Digest   uint64       // LastChunk.
}

// A Node is what both sides need from their owner.
type Node interface {
	Now() time.Duration
	Random() uint64
	Pressed() bool // It is refusing clients for load.
	SendSnapshotMessage(to cell.NodeID, m *Message)

	// Background runs work elsewhere, and afterwards then, here. If work
	// fails, the node stops.
	Background(work func() error, then func())
}
