package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func TestForwardersAreBoundedAndOnlyIdleOnesAreClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newForwarders(client.Config{Addrs: []string{"127.0.0.1:1"}})
		defer g.close()
		kept := func(token string) bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			return g.byToken[token] != nil
		}
		var busy []*forwarder
		for i := range maxForwarders {
			f, _ := g.acquire(fmt.Sprint(i))
			busy = append(busy, f)
		}
		time.Sleep(2 * forwarderIdle)
		if _, err := g.acquire("late"); err == nil {
			t.Fatal("a forwarder was closed in mid call, or there are too many")
		}
		g.release(busy[7])
		time.Sleep(time.Second)
		g.release(busy[8])
		if _, err := g.acquire("late"); err != nil || kept("7") || !kept("8") {
			t.Fatalf("the stalest did not make room: %v", err)
		}
		time.Sleep(forwarderIdle)
		if synctest.Wait(); kept("8") {
			t.Error("an idle forwarder is kept")
		}
	})
}

// Every forwarder is made from this configuration. Package client tests what the sharing does.
func TestForwardersShareTheirWatermarks(t *testing.T) {
	if newForwarders(client.Config{}).config.Watermarks == nil {
		t.Fatal("each token's client would keep its own watermarks, so remote reads through one node could go backward")
	}
}
