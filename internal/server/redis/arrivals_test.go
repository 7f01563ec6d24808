package redis

import (
	"io"
	"net"
	"testing"
	"time"
)

// A client that writes its pipeline one command at a time is held back between two writes, so the queue ends with a
// whole command. That does not show that the commands behind it are fresh.
func TestALongQueueThatEndsWithACommandDoesNotDateLaterBytes(t *testing.T) {
	const command = "INCR key\r\n"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	a := NewArrivals(socket)
	a.startDating(new(pauseWatch))
	a.longQueue = len(command)
	opened := a.lastDate()

	refill := func() {
		io.WriteString(client, command)
		for began := time.Now(); queuedBytes(socket) < len(command); time.Sleep(time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Skip("this system does not tell the length of a queue")
			}
		}
	}
	refill()
	for range 10 {
		time.Sleep(sampleSpacing)
		a.beforeReplying()
		refill()
		if _, err := io.ReadFull(a, make([]byte, len(command))); err != nil {
			t.Fatal(err)
		}
		if sentAfter, _ := a.endCommand(true); sentAfter.After(opened) {
			t.Fatalf("a command that may have been held back from the start was dated %v later", sentAfter.Sub(opened))
		}
	}
}
