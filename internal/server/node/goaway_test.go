package node

import (
	"slices"
	"testing"
)

func TestTheLastStreamIsKnownHoweverTheFramesAreCut(t *testing.T) {
	const (
		third    = "\x00\x00\x00\x01\x04\x80\x00\x00\x03" // It has the reserved bit.
		ninth    = "\x00\x00\x00\x01\x04\x00\x00\x00\x09"
		body     = "\x00\x00\x09\x00\x00\x00\x00\x00\x01" + ninth
		trailers = "\x00\x00\x00\x01\x05\x00\x00\x00\x01"
	)
	sent := []byte(h2Preface + h2Post + body + third + trailers + ninth[:8])
	for size := 1; size <= len(sent); size++ {
		gate := &newPacedConn(peekedConn{}).streams
		for part := range slices.Chunk(sent, size) {
			if !gate.pass(part) {
				t.Fatal("an open gate refused")
			}
		}
		if last := gate.seal(); last != 3 || gate.pass([]byte(ninth[8:])) {
			t.Errorf("in parts of %d bytes, the last stream is %d, or a later one has passed", size, last)
		}
	}
}
