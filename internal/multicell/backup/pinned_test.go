package backup

import (
	"bytes"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("file: %s", fileName(1))
	golden.Sample(f, "block", golden.Full[[]eval.Keyed](), func(rows *[]eval.Keyed) []byte {
		var file bytes.Buffer
		if err := new(Tally).write(&file, blockOf(eval.AppendBackedUp(nil, (*rows)[0])), 1); err != nil {
			t.Fatal(err)
		}
		return file.Bytes()
	}, func(b []byte) ([]eval.Keyed, error) {
		read, err := readBlock(bytes.NewReader(b))
		return read.rows, err
	})
}
