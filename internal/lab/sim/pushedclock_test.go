package sim

import (
	"testing"
	"time"
)

// One client sends one write that claims to have seen a version from nine years ahead. Any token that may write some
// table can do that. A later failover's cut-off must still be a true date, because operators use it to find the orders
// that were dropped, in every table of the stream.
func TestStoryAClientCannotMoveAFailoversCutOffIntoTheFuture(t *testing.T) {
	leaveToFullRun(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		hostile := sc.write()
		hostile.seen[sc.home.name] = sc.trueDate().Add(9 * 365 * 24 * time.Hour)
		sc.serve(hostile)
		sc.wait(20 * time.Second)

		sc.isolate(sc.home)
		for _, stream := range sc.failOver(sc.home, anyLoss).Streams {
			ahead := stream.CutOff.Sub(time.UnixMicro(int64(sc.trueDate())))
			sc.must(ahead < time.Minute, "the cut-off of the stream to %s is %v", stream.Standby, stream.CutOff)
		}
	})
}
