package rangeclient

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A stream's pull has a minute. If its answer were given up while it arrived, the stream would ask again, the second
// copy would queue behind the first, and no copy would ever come in time.
func TestAnAnswerThatIsStillArrivingIsNotGivenUp(t *testing.T) {
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.perByte = time.Second / (20 << 10) })
		large := f.send(kv.Control, 1, 2<<20) // It takes 102 s.
		behindIt := f.send(kv.Control, 2, 10)
		time.Sleep(time.Second)
		sentLater := f.send(kv.Control, 3, 10)
		for _, result := range []<-chan kv.Result{large, behindIt, sentLater} {
			wantCode(t, <-result, kv.OK)
		}
	})
}

// A page of a backup takes 8 s each way here, and its step has 5 s.
func TestATransferOutlastsItsTimeoutWhileBytesAreMoving(t *testing.T) {
	const size, perByte, timeout = 1 << 20, 8 * time.Microsecond, 5 * time.Second
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.perByte = perByte })
		read := kv.Internal(kv.Control, 7, 0, codec.AppendUint(nil, size))
		wantCode(t, f.Transfer(t.Context(), "far", read, timeout), kv.OK)

		time.Sleep(2 * slowFrameGrace)
		f.perByteSent.Store(int64(perByte))
		load := kv.Internal(kv.Control, 7, 0, make([]byte, size))
		wantCode(t, f.Transfer(t.Context(), "far", load, timeout), kv.OK)
	})
}

func TestACommandStillTimesOutOnceASlowAnswerHasArrived(t *testing.T) {
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.perByte = time.Second / (20 << 10) })
		large := f.send(kv.Control, 1, 2<<20)
		time.Sleep(time.Second)
		f.with(func() { f.silent["a"] = true })
		unanswered := f.send(kv.Control, 2, 10)
		wantCode(t, <-large, kv.OK)
		arrived := time.Now()
		wantCode(t, <-unanswered, kv.Interrupted)
		if waited := time.Since(arrived); waited > slowFrameGrace+time.Second {
			t.Errorf("the command ended %v after the slow answer", waited)
		}
	})
}
