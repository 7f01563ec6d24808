package redis

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/fairshare"
)

func TestTheEndsOfTLSRecordsAreFoundHoweverTheBytesAreCut(t *testing.T) {
	first, second := append([]byte{22, 3, 1, 1, 2}, make([]byte, 258)...), []byte{23, 3, 3, 0, 2, 7, 7}
	all := slices.Concat(first, second)
	for step := 1; step <= len(all); step++ {
		var records tlsRecords
		passed := 0
		for part := range slices.Chunk(all, step) {
			records.pass(part)
			if passed += len(part); records.atEnd() != (passed == len(first) || passed == len(all)) {
				t.Fatalf("in parts of %d bytes, byte %d ends a record: %v", step, passed, records.atEnd())
			}
		}
	}
}

// readingAhead returns the Arrivals of a new connection that takes queues of any length, and a function that sends
// ten bytes and has them taken.
func readingAhead(t *testing.T) (a *Arrivals, client *net.TCPConn, sendQueue func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); socket.Close() })
	a = NewArrivals(socket)
	a.startDating(new(pauseWatch))
	a.longQueue = 1
	a.ahead.share = fairshare.NewBudget(1 << 20).Open("")
	return a, client, func() {
		client.Write(make([]byte, 10))
		for began := time.Now(); queuedBytes(socket) < 10; time.Sleep(time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Skip("this system does not tell the length of a queue")
			}
		}
		a.takeQueue()
	}
}

func TestOnlyQueuesThatOftenEndWithACommandDateLaterBytes(t *testing.T) {
	for name, tc := range map[string]struct {
		ends              string // For each queue, whether it ends with a command.
		overflows, isLive bool
	}{
		"a client that is not held back": {ends: "ynyy", isLive: true},
		"a pipeline":                     {ends: "nnnnnn"},
		"a pipeline, by chance":          {ends: "ynnnnnnnyny"},
		"a pipeline that does not fit":   {ends: "yyyy", overflows: true},
	} {
		a, _, sendQueue := readingAhead(t)
		opened := a.lastDate()
		for range len(tc.ends) + 1 {
			sendQueue()
		}
		a.ahead.overflowed = tc.overflows
		for _, end := range tc.ends + "n" {
			io.ReadFull(a, make([]byte, 10))
			a.endCommand(end == 'y')
		}
		if isLive := a.lastDate().After(opened); isLive != tc.isLive {
			t.Errorf("%s: the last bytes have a later date than the first: %v", name, isLive)
		}
	}
}

// A client that gives up resets its connection, and may then write newer values.
func TestWhatWasReadAheadIsNotReadAfterAReset(t *testing.T) {
	a, client, sendQueue := readingAhead(t)
	sendQueue()
	client.SetLinger(0)
	client.Close()
	for began := time.Now(); checkReadable(a.socket) == nil && time.Since(began) < 10*time.Second; {
		time.Sleep(time.Millisecond)
	}
	if n, err := a.Read(make([]byte, 10)); err == nil {
		t.Errorf("%d bytes were read", n)
	}
}
