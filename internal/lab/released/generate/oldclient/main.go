// Oldclient uses every operation and option of the Go client, and prints the bytes on its connections as lines of JSON.
// Package generate builds it with the released client. It exits with 1 if any call has an unexpected outcome, so it can
// also try that client on today's nodes:
//
//	oldclient ADDR TOKEN CLOCK-OFFSET
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
)

var (
	mu   sync.Mutex
	step string
)

// A tap prints what passes through a connection.
type tap struct{ net.Conn }

func (t tap) print(direction string, data []byte) {
	mu.Lock()
	defer mu.Unlock()
	json.NewEncoder(os.Stdout).Encode(map[string]any{"step": step, "conn": t.LocalAddr().String(), direction: data})
}

func (t tap) Write(b []byte) (int, error) {
	t.print("sent", b)
	return t.Conn.Write(b)
}

func (t tap) Read(b []byte) (int, error) {
	n, err := t.Conn.Read(b)
	t.print("received", b[:n])
	return n, err
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return tap{conn}, nil
}

func expect(what string, want error, call func() (client.Result, error)) client.Result {
	mu.Lock()
	step = what
	mu.Unlock()
	result, err := call()
	if !errors.Is(err, want) {
		log.Fatalf("%s: got %v, want %v", what, err, want)
	}
	return result
}

func main() {
	offset, err := time.ParseDuration(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	now := func() time.Time { return time.Now().Add(offset) }
	c, err := client.New(client.Config{Addrs: []string{os.Args[1]}, Token: os.Args[2], Dial: dial, Now: now, Timeout: time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, value := context.Background(), []byte("v")
	in := func(table, what string, want error, ops []client.Op, opts ...client.Option) client.Result {
		return expect(what, want, func() (client.Result, error) { return c.Table(table).Txn(ctx, ops, opts...) })
	}
	one := func(what string, want error, op client.Op, opts ...client.Option) client.Result {
		return in("default", what, want, []client.Op{op}, opts...)
	}

	// Conditions name only the versions of the fixture's own keys, since a replay gives new keys other versions.
	stored := one("get", nil, client.Get("{t1}:text-1"))
	one("check a version", nil, client.Check("{t1}:text-1", client.IfVersion(stored.Version)))
	one("get a missing key", nil, client.Get("{c}none"))
	one("put", nil, client.Put("{c}a", value, client.IfAbsent()))
	one("put a key that exists", client.ErrConditionFailed, client.Put("{c}a", value, client.IfAbsent()))
	one("put with a ttl", nil, client.Put("{c}b", value, client.TTL(time.Hour)), client.Batch())
	one("expire", nil, client.Expire("{c}a", client.Until(now().Add(2*time.Hour))))
	one("add", nil, client.Add("{c}n", 5, client.Max(9), client.Canonical()), client.RequestID("own-id"))
	one("add again", nil, client.Add("{c}n", 5, client.Max(9), client.Canonical()), client.RequestID("own-id"))
	one("reuse a request id", client.ErrInvalid, client.Add("{c}n", 6), client.RequestID("own-id"))
	one("add to text", client.ErrInvalid, client.Add("{c}a", 1))
	in("default", "a transaction that fails", client.ErrConditionFailed, []client.Op{client.Put("{c}x", value), client.Add("{c}n", -6, client.Min(0))})
	in("default", "a transaction", nil, []client.Op{client.Check("{c}a", client.IfValue(value)), client.Delete("{c}b", client.IfPresent()), client.Watch("{c}n")})
	one("scan a page", nil, client.Scan("{t2}", client.After("{t2}:binary-1"), client.Limit(3)))
	one("wait for the standby", nil, client.Put("{c}remote", value), client.WaitRemote())
	one("read from the standby", nil, client.Get("{c}remote"), client.Remote(), client.MaxLag(time.Hour))
	in("scratch", "wait for a standby that does not exist", client.ErrRefused, []client.Op{client.Put("{c}a", value)}, client.WaitRemote())
	in("nothing", "an unknown table", client.ErrInvalid, []client.Op{client.Get("k")})
}
