package transport

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("part: %x", partsOf(300, wire.Frame(wire.KindPeer, []byte("body")))[0])
}
