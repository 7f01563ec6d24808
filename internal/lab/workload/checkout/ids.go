package checkout

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
)

// IDs says who makes the request IDs of a run's writes.
type IDs string

const (
	DatedIDs IDs = "dated" // The store's client.
	OwnIDs   IDs = "own"   // The caller, with RandomID.
)

// settleIDs gives each mode its usual kind of ID, unless another was asked for.
func (c *Config) settleIDs() {
	if c.IDs == "" && c.Mode == Blocking {
		c.IDs = OwnIDs
	} else if c.IDs == "" {
		c.IDs = DatedIDs
	}
}

func (c *Config) newID(client Client) string {
	if c.IDs == OwnIDs {
		return RandomID()
	}
	return client.NewID()
}

// RandomID returns 128 random bits, like the UUID that an application would use.
// Such an ID has no date or sequence number that the store could take advantage of.
func RandomID() string {
	var bits [16]byte
	binary.LittleEndian.PutUint64(bits[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(bits[8:], rand.Uint64())
	var text [2 * len(bits)]byte
	hex.Encode(text[:], bits[:])
	return string(text[:])
}
