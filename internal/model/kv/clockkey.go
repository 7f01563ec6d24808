package kv

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

// A ClockSignature is a message authentication code, which shows that a range of the cell has stated a clock. Zero
// means that there is none.
type ClockSignature uint64

// A ClockKey signs the clocks that a cell's ranges tell their clients, and verifies those that the clients send back.
//
// A range moves its clock up to the Seen of each write, so that one client's writes keep their order in a stream and in a
// backup. That clock never goes back, spreads to other ranges, and dates a failover's cut-off. Without a signature, any writer could
// set it years ahead. No bound on the lead would do, because a range's clock may really be years ahead of its neighbor's.
// See journal/bugs/1122-a-writer-could-move-a-ranges-clock.md.
//
// A key that is nil or has no secret yet signs nothing and verifies nothing. A ClockKey is not safe for concurrent use.
type ClockKey struct {
	secret  string
	cipher  cipher.Block
	scratch [aes.BlockSize]byte // A local buffer would escape to the heap.
}

// SetSecret makes the key use a secret that the cell's nodes share, unless that is empty.
func (k *ClockKey) SetSecret(secret string) {
	if secret == "" || secret == k.secret {
		return
	}
	digest := sha256.Sum256([]byte(secret))
	block, err := aes.NewCipher(digest[:])
	if err != nil {
		panic(err) // It fails only for a key of the wrong length.
	}
	k.secret = secret
	k.cipher = block
}

// Sign returns a clock's signature. The message fits in one block, so one encryption is a sound code for it.
func (k *ClockKey) Sign(clock Timestamp) ClockSignature {
	if k == nil || k.cipher == nil || clock == 0 {
		return 0
	}
	clear(k.scratch[:])
	binary.BigEndian.PutUint64(k.scratch[:], uint64(clock))
	k.cipher.Encrypt(k.scratch[:], k.scratch[:])
	return ClockSignature(binary.BigEndian.Uint64(k.scratch[:]) | 1)
}

// Verify reports whether a key with the same secret has signed a clock.
func (k *ClockKey) Verify(clock Timestamp, signature ClockSignature) bool {
	return signature != 0 && signature == k.Sign(clock)
}
