package node

import (
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/stats"
)

func TestForwardersAreBoundedAndOnlyIdleOnesAreClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newForwarders(client.Config{Addrs: []string{"127.0.0.1:1"}}, 1<<20, new(stats.Meter))
		defer g.close()
		kept := func(token string) bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			return g.byToken[token] != nil
		}
		var busy []*forwarder
		for i := range maxForwarders {
			f, _ := g.acquire(fmt.Sprint(i), false)
			busy = append(busy, f)
		}
		time.Sleep(2 * forwarderIdle)
		if _, err := g.acquire("late", false); err == nil {
			t.Fatal("a forwarder was closed in mid call, or there are too many")
		}
		g.release(busy[7])
		time.Sleep(time.Second)
		g.release(busy[8])
		if _, err := g.acquire("late", false); err != nil || kept("7") || !kept("8") {
			t.Fatalf("the stalest did not make room: %v", err)
		}
		time.Sleep(forwarderIdle)
		if synctest.Wait(); kept("8") {
			t.Error("an idle forwarder is kept")
		}
	})
}

func TestReadersOfFeedsLeaveRoomForOtherTokens(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newForwarders(client.Config{Addrs: []string{"127.0.0.1:1"}}, 1<<20, new(stats.Meter))
		defer g.close()
		for i := range maxForwarders {
			_, _ = g.acquire(fmt.Sprint(i), true) // Some are refused.
		}
		if _, _, err := g.clientFor("checkout"); err != nil {
			t.Error(err)
		}
	})
}

// Package client tests what the sharing does. A client does not export its watermarks, so this test uses reflection.
func TestForwardersShareTheirWatermarks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newForwarders(client.Config{Addrs: []string{"127.0.0.1:1"}}, 1<<20, new(stats.Meter))
		defer g.close()
		watermarksOf := func(token string) uintptr {
			c, release, err := g.clientFor(token)
			if err != nil {
				t.Fatal(err)
			}
			defer release()
			return reflect.ValueOf(c).Elem().FieldByName("router").Elem().FieldByName("watermarks").Pointer()
		}
		first := watermarksOf("one")
		if watermarksOf("another") != first {
			t.Error("two tokens' clients keep their own watermarks, so remote reads through one node can go backward")
		}
		time.Sleep(2 * forwarderIdle)
		if watermarksOf("one") != first {
			t.Error("a token's watermarks were forgotten when its idle client was closed")
		}
	})
}
