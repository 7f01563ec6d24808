package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// timePatience is how long a call waits for a node that has yet to learn its cell's time.
	timePatience = 2 * time.Second

	// confirmationPatience is how long calls are held for other cells to confirm that time. A cell whose peers are silent must
	// sell all the same.
	confirmationPatience = 3 * time.Second
)

var errNoCellTime = &client.Error{Outcome: client.ErrRefused, Code: wire.RejectNotReady, Message: "this node has yet to learn its cell's time"}

// A firstTime holds back the calls that date carts, while a node that has just started may go by a wrong clock.
type firstTime struct {
	known, confirmed func() bool

	firstHeld atomic.Pointer[time.Time] // When a call first found the time known, and unconfirmed.
}

func (f *firstTime) await(ctx context.Context) error {
	for began := time.Now(); !f.confirmed(); {
		if f.known() {
			if f.firstHeld.CompareAndSwap(nil, new(time.Now())); time.Since(*f.firstHeld.Load()) >= confirmationPatience {
				return nil
			}
		} else if time.Since(began) >= timePatience {
			return errNoCellTime
		}
		select {
		case <-ctx.Done():
			return errNoCellTime
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}
