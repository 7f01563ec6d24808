package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func TestAStalledReaderOfTheLogHoldsUpOnlyOneLine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		defer pipe.Close()
		log := lossyWriter{newLineQueue(pipe), logPatience}
		defer close(log.lines)
		began := time.Now()
		var want strings.Builder
		for i := range 2 * maxQueuedLines {
			if fmt.Fprintln(log, i); i <= maxQueuedLines {
				fmt.Fprintln(&want, i)
			}
		}
		if took, dropped := time.Since(began), log.dropped.Load(); took != logPatience || dropped != maxQueuedLines-1 {
			t.Errorf("the lines took %v, and %d were dropped", took, dropped)
		}

		var got strings.Builder
		go io.Copy(&got, reader)
		synctest.Wait()
		fmt.Fprint(log, "later")
		if synctest.Wait(); got.String() != want.String()+"later" {
			t.Errorf("the reader got %d bytes, and not the %d that were queued and one more line", got.Len(), want.Len())
		}
	})
}
