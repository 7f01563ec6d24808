package replica

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("effects %d, check %d, freeze %d", entryEffects, entryConsistencyCheck, entryFreeze)
	f.Linef("split: %x", encodeSplit(cell.Split{At: 1, Right: 2}))
	f.Linef("repeated split: %x", encodeSplit(golden.Full[cell.Split]()))
}
