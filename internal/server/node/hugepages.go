package node

import (
	"os"
	"time"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

func init() {
	if os.Getenv("CS_GATHER") == "" {
		return
	}
	go func() {
		for {
			time.Sleep(2 * time.Second)
			last := time.Now()
			proc.GatherHugePages(func() bool {
				if took := time.Since(last); took > 100*time.Microsecond {
					time.Sleep(2 * took)
				}
				last = time.Now()
				return true
			})
		}
	}()
}
