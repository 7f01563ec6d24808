package replica

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("effects %d, check %d, freeze %d, seal %d", entryEffects, entryConsistencyCheck, entryFreeze, entrySeal)
	f.Linef("split: %x", encodeSplit(cell.Split{At: 1, Right: 2}))
	f.Linef("repeated split: %x", encodeSplit(golden.Full[cell.Split]()))
	golden.Sample(f, "merge", merge{right: 1, generation: 2}, (*merge).encode, golden.Reading(func(r *codec.Reader) merge {
		r.Uint() // The kind.
		return readMerge(r)
	}))
}
