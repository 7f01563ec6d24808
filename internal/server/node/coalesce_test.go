package node

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func TestCoalescedWritesKeepTheirOrderAndSurviveAClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		c, large := &coalescer{conn: ours}, strings.Repeat("x", coalesceBytes)
		go func() {
			c.write([]byte("a"), true)
			c.write([]byte("b"), true)
			time.Sleep(2 * coalesceTime)
			c.write([]byte("c"), true)
			c.write([]byte(large), true)
			c.write([]byte("d"), true)
			c.write([]byte("e"), false)
			c.write([]byte("f"), true)
			c.close()
		}()
		var got []string
		buffer := make([]byte, 2*coalesceBytes)
		for n, err := theirs.Read(buffer); err == nil; n, err = theirs.Read(buffer) {
			got = append(got, string(buffer[:n]))
		}
		if want := []string{"ab", "c", large, "d", "e", "f"}; !slices.Equal(got, want) {
			t.Errorf("the writes were %.8q, want %.8q", got, want)
		}
	})
}

func TestACoalescerPassesOnEveryByteInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ours, theirs := net.Pipe()
		received := make(chan []byte, 1)
		go func() {
			all, _ := io.ReadAll(theirs)
			received <- all
		}()
		c := &coalescer{conn: ours}
		var sent []byte
		for i, eighths := range rapid.SliceOf(rapid.IntRange(0, 9)).Draw(t, "sizes") {
			b := bytes.Repeat([]byte{byte(i)}, 1+eighths*coalesceBytes/8)
			c.write(b, rapid.IntRange(0, 4).Draw(t, "urgency") < 4)
			sent = append(sent, b...)
		}
		if c.close(); !bytes.Equal(<-received, sent) {
			t.Fatal("the bytes differ")
		}
	})
}

func TestACallerThatDoesNotReadCannotKeepACoalescerOpen(t *testing.T) {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	c := &coalescer{conn: ours}
	c.write([]byte("a"), true)
	c.close()
	if _, err := c.write([]byte("b"), true); err == nil {
		t.Error("a write succeeded after an earlier one was lost")
	}
}
