package checkpoint

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	row := golden.Full[eval.Change]()
	f.Linef("description: %x", sectionDescription)
	f.Linef("key: %x", rowKey(row))
	golden.Sample(f, "value", row, func(c *eval.Change) []byte { return rowValue(*c) },
		func(value []byte) (eval.Change, error) { return parseRow(rowKey(row), value) })
}
