package node_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// askRedis returns the first word of the answer to a command that follows an AUTH.
func askRedis(t *testing.T, dial wire.DialFunc, addr, token, command string) (string, net.Conn) {
	conn, err := dial(deadline(t), addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	fmt.Fprintf(conn, "AUTH %q\r\n%s\r\n", token, command)
	replies := bufio.NewReader(conn)
	first, _ := replies.ReadString('\n')
	second, _ := replies.ReadString('\n')
	if words := strings.Fields(second + first); len(words) > 0 {
		return words[0], conn
	}
	return "hung up", conn
}

func walkRedis(t *testing.T, c *secureCell, callers map[string]caller) {
	addr, secure := c.nodes["b"].addr, wire.Secured(wire.DialTCP, c.pin.Config())
	verdicts := map[string]string{":0": "", "-NOAUTH": wire.RejectToken, "-NOPERM": wire.RejectForbidden}
	for name, who := range callers {
		for command, writes := range map[string]bool{"EXISTS absent": false, "DEL absent": true} {
			want := who.verdictOnKeys(writes)
			if who.verdict(adminapi.NeedKnown) != "" {
				want = wire.RejectToken // Its AUTH fails.
			}
			if got := settled(t, verdicts, func() string { word, _ := askRedis(t, secure, addr, who.token, command); return word }); got != want {
				t.Errorf("%s with %s: got %q, want %q", command, name, got, want)
			}
		}
	}
	if got, _ := askRedis(t, wire.DialTCP, addr, c.admin, "DEL key"); got != "-ERR" && got != "hung up" {
		t.Errorf("without TLS: got %s", got)
	}

	token := c.token("till", 0, "read:default")
	var conn net.Conn
	settled(t, map[string]string{"+PONG": ""}, func() (word string) { word, conn = askRedis(t, secure, addr, token, "PING"); return word })
	c.revoke("till")
	awaitHangUp(t, conn)
}

// See journal/bugs/2744-a-slow-redis-reader-loses-replies-at-a-planned-stop.md.
func TestAPlannedStopWaitsBeyondItsTimeoutForARedisClientToTakeItsReplies(t *testing.T) {
	const gets = 100
	first, table := startCell(t)
	eventually(t, func(ctx context.Context) error {
		_, err := table.Put(ctx, "{a}page", bytes.Repeat([]byte("x"), 4<<10))
		return err
	})
	cfg := configOf("d", t.TempDir(), first.addr)
	cfg.RedisTimeout = patience
	n := start(t, cfg)
	await := func(command, want string) (conn net.Conn) {
		eventually(t, func(context.Context) error {
			var got string
			if got, conn = askRedis(t, wire.DialTCP, n.addr, token, command); got != want {
				return fmt.Errorf("got %s, want %s", got, want)
			}
			return nil
		})
		return conn
	}
	conn := await("EXISTS {a}page", ":1")
	must(t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
	_, err := io.WriteString(conn, strings.Repeat("GET {a}page\r\n", gets)+"SET {a}last 1\r\n")
	must(t, err)
	await("EXISTS {a}last", ":1")

	go n.stop()
	for range 200 {
		if _, err := io.WriteString(conn, "PING\r\n"); err != nil {
			t.Fatalf("the node hung up on a client that had yet to take its replies: %v", err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if replies, err := io.ReadAll(conn); err != nil || !bytes.Contains(replies, []byte("+OK\r\n")) {
		t.Errorf("the SET took effect, but the connection ended after %d bytes with %v", len(replies), err)
	}
	conn.Close()
}
