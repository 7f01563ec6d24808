package reportdiff

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	golden.Sample(f, "edits", golden.Full[[]replica](), func(next *[]replica) []byte { return Encode(nil, *next) },
		func(edits []byte) ([]replica, error) { return Apply(nil, nil, edits) })
}
