package cli

import (
	"testing"

	"github.com/cellstone/cellstone/internal/multicell/backup"
)

func TestOnlyARestoreThatNeverBeganSaysThatNothingWasChanged(t *testing.T) {
	for err, exit := range map[error]int{backup.ErrOvertaken: exitRefused, backup.ErrEnded: exitFailed, backup.ErrInterrupted: exitUnknown} {
		got := classify(restoreFailure(err))
		if got.exit != exit || (got.consequence() == "Nothing was changed.") != (err == backup.ErrOvertaken) {
			t.Errorf("%q exits %d, and says %q", err, got.exit, got.consequence())
		}
	}
}
