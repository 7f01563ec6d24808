package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A farConn holds back each write for a time, without holding up the next.
type farConn struct {
	net.Conn
	previous chan struct{} // Closed once the last write has gone.
}

func (c *farConn) Write(b []byte) (int, error) {
	const delay = 50 * time.Millisecond
	b, previous, gone := bytes.Clone(b), c.previous, make(chan struct{})
	c.previous = gone
	time.AfterFunc(delay, func() {
		if previous != nil {
			<-previous
		}
		c.Conn.Write(b) // Its reader meets any error too.
		close(gone)
	})
	return len(b), nil
}

func tableWithFeed(t *testing.T) (name string) {
	name = "feed-" + strings.ToLower(rand.Text()[:8])
	err := adminapi.Retry(t.Context(), func(string) {}, func(ctx context.Context) error {
		return adminapi.Client{Addr: cellAddrs()[0]}.CreateTable(ctx, adminapi.TableSpec{Name: name, Replicas: 3, Feed: adminapi.MillisOf(time.Hour)})
	})
	if err != nil {
		t.Fatal(err)
	}
	return name
}

// The sizes change now and then, so that some excerpts do not fit in their pages.
func TestADistantConsumerReadsAheadAndGetsEachChangeInOrder(t *testing.T) {
	ctx, name := t.Context(), tableWithFeed(t)
	near := shared.client.Table(name)
	start, err := near.Changes(ctx, client.FeedOptions{})
	if err != nil {
		t.Fatal(err)
	}
	const writes = 200
	valueOf := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 20_000+i/40%2*80_000) }
	for i := range writes {
		if _, err := near.Put(ctx, fmt.Sprint("{tag}", i), valueOf(i)); err != nil {
			t.Fatal(err)
		}
	}

	far, err := client.Dial(ctx, client.Config{Addrs: cellAddrs(), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := wire.DialTCP(ctx, addr)
		return &farConn{Conn: conn}, err
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	feed, err := far.Table(name).Changes(ctx, client.FeedOptions{After: start.Cursor()})
	got := 0
	for batch := (client.ChangeBatch{}); err == nil && !batch.CaughtUp; {
		batch, err = feed.Next(ctx)
		for _, c := range batch.Changes {
			if c.Key != fmt.Sprint("{tag}", got) || !bytes.Equal(c.Value, valueOf(got)) {
				t.Fatalf("change %d is of %s, and has %d bytes", got, c.Key, len(c.Value))
			}
			got++
		}
	}
	if err != nil || got != writes {
		t.Errorf("it got %d of %d changes: %v", got, writes, err)
	}
}

func TestAConsumerWithNoChangeOfItsOwnIsGivenItsCursorAsItMoves(t *testing.T) {
	ctx, table := t.Context(), shared.client.Table(tableWithFeed(t))
	const key = "busy"
	feed, err := table.Changes(ctx, client.FeedOptions{Shares: 1024, Share: int(client.Position(key)>>54) ^ 1}) // It is in the same range.
	if err != nil {
		t.Fatal(err)
	}
	if batch, err := feed.Next(ctx); err != nil || !batch.CaughtUp {
		t.Fatalf("the first batch is %+v, %v", batch, err)
	}
	before := feed.Cursor()
	if _, err := table.Put(ctx, key, []byte("1")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for feed.Cursor() == before {
		if batch, err := feed.Next(ctx); err != nil || len(batch.Changes) > 0 {
			t.Fatalf("the next batch is %+v, %v", batch, err)
		}
	}
}
