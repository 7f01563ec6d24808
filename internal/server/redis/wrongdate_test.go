package redis_test

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/redis"
)

// A lossyConn breaks, and sends nothing, when it is to send bytes that loses picks.
type lossyConn struct {
	net.Conn
	loses func([]byte) bool
}

func (c lossyConn) Write(b []byte) (int, error) {
	if c.loses(b) {
		c.Close()
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// A node starts with a wrong clock, and takes a write before it has the cell time. The write's first attempt is lost.
func TestANodeWithoutTheCellTimeLeavesNoWriteInDoubtForItsDate(t *testing.T) {
	t.Run("with a right clock", func(t *testing.T) { writeWithALostAttempt(t, 0) })
	t.Run("a year behind", func(t *testing.T) { writeWithALostAttempt(t, -365*24*time.Hour) })
	t.Run("a year ahead", func(t *testing.T) { writeWithALostAttempt(t, 365*24*time.Hour) })
}

func writeWithALostAttempt(t *testing.T, offset time.Duration) {
	key := "lost-attempt-" + unique()
	var hasCellTime, lost atomic.Bool
	now := func() time.Time {
		if hasCellTime.Load() {
			return time.Now()
		}
		return time.Now().Add(offset)
	}
	loses := func(b []byte) bool {
		if !bytes.Contains(b, []byte(key)) || lost.Swap(true) {
			return false
		}
		hasCellTime.Store(true)
		return true
	}
	// As in a node, the listener and its client have one clock.
	store, err := client.New(client.Config{Addrs: cellAddrs(t), Now: now, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := wire.DialTCP(ctx, addr)
		if err != nil {
			return nil, err
		}
		return lossyConn{conn, loses}, nil
	}})
	must(t, err)
	defer store.Close()

	r := &rig{revoked: t.Context()}
	r.Listener = redis.New(redis.Config{
		Gate: r, Timeout: patience, Now: now, HasCellTime: hasCellTime.Load,
		ClientFor:   func(string) (*client.Client, func(), error) { return store, func() {}, nil },
		CloseClient: func(string) {},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r.addr = listener.Addr().String()
	var serving sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		serving.Wait()
	})
	serving.Go(func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			arrivals := redis.NewArrivals(conn)
			r.Serve(conn, bufio.NewReader(arrivals), arrivals, fairshare.Unmetered{}, func(access.Grant) bool { return true })
		}
	})

	if reply := r.connect(t).do("INCR " + key); reply != ":1" {
		t.Errorf("INCR got %s", reply)
	}
}
