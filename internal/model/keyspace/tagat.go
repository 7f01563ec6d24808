package keyspace

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// The constants of XXH64.
const (
	prime1 uint64 = 11400714785074694791
	prime2 uint64 = 14029467366897019727
	prime3 uint64 = 1609587929392839161
	prime4 uint64 = 9650029242287828579
	prime5 uint64 = 2870177450012600261
)

// TagAt returns a tag that has a given position, and no '}', so that it can be written in braces. Stored keys contain it.
//
// Every step of XXH64 can be undone, so the tag's first eight bytes follow from the position and its last byte. One choice
// of the last byte in 32 gives a '}', and the next is then tried.
func TagAt(p Position) (tag [9]byte) {
	mixed := uint64(p)
	mixed = (mixed ^ mixed>>32) * inverse(prime3)
	mixed = (mixed ^ mixed>>29 ^ mixed>>58) * inverse(prime2)
	mixed ^= mixed >> 33
	for last := range uint64(256) {
		h := bits.RotateLeft64(mixed*inverse(prime1), -11) ^ last*prime5
		h = bits.RotateLeft64((h-prime4)*inverse(prime1), -27) ^ (prime5 + uint64(len(tag)))
		binary.LittleEndian.PutUint64(tag[:], bits.RotateLeft64(h*inverse(prime1), -31)*inverse(prime2))
		tag[8] = byte(last)
		if bytes.IndexByte(tag[:], '}') < 0 {
			return tag
		}
	}
	panic("keyspace: every tag for a position has a brace")
}

// inverse returns that of an odd number, modulo 2^64. Each step of Newton's method doubles the bits that are right.
func inverse(n uint64) uint64 {
	x := n
	for range 5 {
		x *= 2 - n*x
	}
	return x
}
