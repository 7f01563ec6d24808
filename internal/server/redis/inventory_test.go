package redis_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/testcell"
)

func TestWhatWaitedBehindAnUnknownCartCommandIsRefused(t *testing.T) {
	r, inventory := newRig(t, time.Second), unique()
	testcell.CreateInventory(t, cellAddrs(t)[0], inventory)
	c := connect(t, "tcp", r.addr)
	c.expect("AUTH "+inventory+" admin", "+OK")
	succeed := func(command string) (reply string) {
		eventually(t, command+" succeeds", func() bool { reply = c.do(command); return reply[0] != '-' })
		return reply
	}
	succeed("CELLSTONE.ADDSTOCK mug 1000 first")
	// On a slow machine the hold may not be sent in time.
	eventually(t, "a hold's answer is lost", func() bool {
		cart := strings.Trim(succeed("CELLSTONE.NEWCART"), `"`)
		succeed("CELLSTONE.CART " + cart) // The listener finds the leader.
		hear := r.deafen(t)
		defer hear()
		read := make(chan struct{})
		r.pause.Store(new(func() { // The cancel stays in the socket, so none of its time has run.
			must(t, c.send("CELLSTONE.CANCEL "+cart))
			close(read)
		}))
		must(t, c.send("CELLSTONE.HOLD "+cart+" 600 mug 1"))
		<-read
		held, err := c.receive()
		must(t, err)
		hear()
		cancelled, err := c.receive()
		must(t, err)
		if !strings.HasPrefix(held, "-UNKNOWN") {
			return false
		}
		if !strings.HasPrefix(cancelled, "-REFUSED") {
			t.Fatalf("the cancel behind a hold that may yet land got %s", cancelled)
		}
		succeed("CELLSTONE.CANCEL " + cart) // Its client has now heard of the doubt.
		return true
	})
}
