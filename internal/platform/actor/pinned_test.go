package actor

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	type state struct{ Count int }
	r := newRecord[state]("cell", 1, "key", 2, 3)
	golden.Sample(f, "record", state{4}, func(s *state) []byte { return r.encode(*s) }, func(row []byte) (s state, err error) {
		err = r.decode(row, []any{&s})
		return s, err
	})
	f.Linef("entry of a record's log: %x", encodeEntry(state{4}))
}
