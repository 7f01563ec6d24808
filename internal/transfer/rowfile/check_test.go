package rowfile

import (
	"errors"
	"strings"
	"testing"
)

func TestACheckFindsABadLineAnywhere(t *testing.T) {
	const good, lines = `{"key":"a","value":"b"}` + "\n", 20
	check := func(text string) error {
		return JSONLines.Check(t.Context(), strings.NewReader(text), int64(len(text)))
	}
	for _, text := range []string{"", strings.Repeat(good, lines), "\ufeff" + strings.Repeat(good, lines)} {
		if err := check(text); err != nil {
			t.Errorf("a good file gave %v", err)
		}
	}
	for _, bad := range []string{"x\n", "\ufeff" + good, strings.TrimSpace(good) + good} {
		for before := 1; before <= lines; before++ {
			err := check(strings.Repeat(good, before) + bad + strings.Repeat(good, lines-before))
			if found, ok := errors.AsType[*LineError](err); !ok || found.Line != before+1 {
				t.Errorf("%q in line %d gave %v", bad, before+1, err)
			}
		}
	}
}
