package backup

import (
	"context"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A second attempt would only queue its copy of the page behind the first.
func TestAPageThatTakesAMinuteIsAskedForOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		attempts := 0
		err := persist(t.Context(), NewRelay(adminapi.Finder{}), "a page", func(ctx context.Context) error {
			attempts++
			return sleep(ctx, time.Minute)
		})
		if err != nil || attempts != 1 {
			t.Errorf("%d attempts ended in %v", attempts, err)
		}
	})
}
