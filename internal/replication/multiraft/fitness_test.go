package multiraft

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/liveness"
)

func TestAReadThatHangsMakesItsNodeUnfitToLead(t *testing.T) {
	for wait, want := range map[time.Duration]cell.Sickness{time.Millisecond: "", time.Second: cell.SlowDisk} {
		config := Config{Logger: slog.New(slog.DiscardHandler), ReadWait: func() time.Duration { return wait }}
		h := &Host{nodeState: nodeState{config: config, peers: liveness.NewMonitor(1, time.Second)}}
		h.disk, h.now.Mono = newDisk(config, &h.detector), time.Minute
		if h.reviewSickness(h.diskWaits()); h.fitness.sickness != want || h.fitness.advertised().Unfit != (want != "") {
			t.Errorf("after a read of %v, the node's sickness is %q", wait, h.fitness.sickness)
		}
	}
}
