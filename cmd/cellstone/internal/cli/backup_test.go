package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/multicell/backup"
)

func TestOnlyARestoreThatNeverBeganSaysThatNothingWasChanged(t *testing.T) {
	for err, exit := range map[error]int{backup.ErrOvertaken: exitRefused, backup.ErrEnded: exitFailed, backup.ErrInterrupted: exitUnknown} {
		got := classify(restoreFailure(err, time.Time{}))
		if got.exit != exit || (got.consequence() == "Nothing was changed.") != (err == backup.ErrOvertaken) {
			t.Errorf("%q exits %d, and says %q", err, got.exit, got.consequence())
		}
	}
}

func TestAnInterruptedRestoreNamesItsExactMoment(t *testing.T) {
	for _, err := range []error{backup.ErrInterrupted, backup.ErrEndUnconfirmed} {
		got := classify(restoreFailure(err, time.Date(2030, 1, 2, 3, 4, 5, 6000, time.UTC)))
		if !strings.Contains(got.advice, "--at 2030-01-02T03:04:05.000006Z") {
			t.Errorf("after %q, the advice is %q", err, got.advice)
		}
	}
}

func TestACommandEndsThoughItsFolderHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		disk, began := make(chan int), time.Now()
		defer close(disk)
		_, err := unlessStuck(ctx, func() (int, error) { return <-disk, nil })
		if took := time.Since(began); classify(err).exit != exitUnknown || took != time.Hour+cleanUpPatience {
			t.Errorf("after %v, it gave %v", took, err)
		}
	})
}
