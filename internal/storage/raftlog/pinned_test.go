package raftlog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("format %d, seal %d, padding %d, state %d, entry %d, reset %d", recordFormat, recordSeal, recordPadding, recordState, recordEntry, recordReset)
	fs := vfs.NewMem()
	r := open(t, fs, smallLog)
	r.attach(1, first)
	r.attach(2, first)
	r.grow(2, 2)
	r.attach(2, Position{Term: 3, Index: 9}) // A snapshot resets the range's log.
	for len(r.files(segmentSuffix)) < 2 {    // Until a segment is sealed.
		r.save(1, Position{Term: 2, Index: 2}, 3, 1)
		r.sync()
	}
	for _, path := range r.files(segmentSuffix) {
		f.Linef("%s: %x", path, bytes.TrimRight(contents(t, fs, path), "\x00"))
	}
	r.restart(first)
	if got := r.terms(1, 1); !slices.Equal(got, []uint64{2, 2, 2}) {
		t.Errorf("the entries read back with the terms %v", got)
	}
	r.must(r.log.Close())
}
