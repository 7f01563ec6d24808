package redis

import (
	"bufio"
	"net"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

const (
	// window bounds what one connection has at the store, in steps or in 4 KiB.
	window = 1024

	// writeTimeout ends a connection whose client takes no replies, unless a command may take longer.
	writeTimeout = time.Minute
)

// An outbox sends a connection's replies in the order of its commands. It keeps
// those that are ready, for some clients read none until they have sent a whole pipeline.
type outbox struct {
	account *account

	lastSent time.Time // When send last wrote. Others may read it only once send has returned.

	mu         sync.Mutex
	ready      sync.Cond // The first slot is filled, or the outbox is closed.
	eased      sync.Cond // There may be room for another command.
	head, tail *slot
	unsent     int // Slots.
	running    int // The weight of those that are not filled.
	closed     bool
}

// A slot is the place of one reply.
type slot struct {
	version int
	weight  int
	held    int // Bytes of the account, given back once the reply has gone.

	sentAfter time.Time // The date of its command. The dates of later slots are no earlier.

	filled  bool
	reply   resp.Reply
	repeats int // If it is not zero, the slot answers so many commands. See addRepeated.
	next    *slot
}

func newOutbox(account *account) *outbox {
	o := &outbox{account: account}
	o.ready.L, o.eased.L = &o.mu, &o.mu
	return o
}

func (o *outbox) add(s *slot) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.head == nil {
		o.head = s
	} else {
		o.tail.next = s
	}
	o.tail = s
	o.unsent++
	o.running += s.weight
}

func (o *outbox) fill(s *slot, reply resp.Reply, held int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s.filled, s.reply = true, reply
	s.held += held
	if o.running -= s.weight; o.running <= window/2 {
		o.eased.Signal()
	}
	if s == o.head {
		o.ready.Signal()
	}
}

// awaitRoom waits until another command may be read. It returns for how long it waited only for the client to take
// replies that were ready. That time is the client's own, and does not count toward the deadlines of its commands.
// It also returns, without room, once isDeadlocked says that the client will take none until more commands are read.
func (o *outbox) awaitRoom(isDeadlocked func() bool) (unread time.Duration, deadlocked bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for look := shortestLook; o.unsent > 0 && (o.running >= window || o.account.tight()); {
		if o.running > 0 {
			o.eased.Wait()
			continue
		}
		if isDeadlocked() {
			return unread, true
		}
		began, alarm := time.Now(), time.AfterFunc(look, o.ease)
		o.eased.Wait()
		alarm.Stop()
		unread += time.Since(began)
		look = min(2*look, longestLook)
	}
	return unread, false
}

func (o *outbox) ease() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.eased.Signal()
}

// awaitIdle waits until no command is at the store.
func (o *outbox) awaitIdle() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.running > 0 {
		o.eased.Wait()
	}
}

// isIdle reports whether awaitIdle would return at once.
func (o *outbox) isIdle() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.running == 0
}

// waitsForStore reports whether the next reply to be sent is that of a command which is still at the store.
func (o *outbox) waitsForStore() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.running > 0 && o.head != nil && !o.head.filled
}

// close makes send return, once every slot has been filled and sent.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.ready.Signal()
}

func (o *outbox) send(socket net.Conn, arrivals *Arrivals, timeout time.Duration) {
	w := bufio.NewWriterSize(newImpatientWriter(socket, timeout), 16<<10)
	for s, count := o.next(0); count > 0; s, count = o.next(count) {
		arrivals.beforeReplying()
		o.holdWhileUndated(s.sentAfter, arrivals, timeout)
		held := 0
		for range count {
			for range max(s.repeats, 1) {
				s.reply.Write(w, s.version)
			}
			held, s = held+s.held, s.next
		}
		if w.Flush() != nil {
			socket.Close() // The reader then stops too. What is running must still end.
		}
		o.lastSent = time.Now()
		o.account.charge(-held)
	}
}

// holdWhileUndated keeps replies back, so that a socket which is always full can run empty.
//
// A client that sends a new request for each reply may keep its socket so full that no byte can be dated. All its commands
// then have one date, and would be refused once that is old. Such a client stops sending when the replies stop, and the
// empty socket gives a new date by the usual rule. One long pipeline does not stop, so it keeps its old date.
//
// Replies are held from an eighth of their timeout to seven eighths, so none is late for it. By then the commands that
// are left have been refused, which empties the socket however slow the store is, and each of them has really waited.
// Replies are not held if that would keep the connection from being read. See journal/bugs/3133-dating-commands-on-a-full-socket.md.
func (o *outbox) holdWhileUndated(sentAfter time.Time, arrivals *Arrivals, timeout time.Duration) {
	for arrivals.undated.Load() && !o.account.tight() && !o.isClosed() {
		if age := time.Since(sentAfter); age < timeout/8 || age >= timeout-timeout/8 {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (o *outbox) isClosed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.closed
}

// next notes that some slots were sent, and waits for a run of filled ones.
func (o *outbox) next(sent int) (first *slot, count int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsent -= sent
	o.eased.Signal()
	for o.head == nil && !o.closed || o.head != nil && !o.head.filled {
		o.ready.Wait()
	}
	for first = o.head; o.head != nil && o.head.filled && count < window; o.head = o.head.next {
		count++
	}
	if o.head == nil {
		o.tail = nil
	}
	return first, count
}

type impatientWriter struct {
	net.Conn
	patience time.Duration
}

func newImpatientWriter(socket net.Conn, timeout time.Duration) impatientWriter {
	return impatientWriter{socket, max(writeTimeout, timeout)}
}

// renew gives the write that is under way, or the next one, its whole time.
func (w impatientWriter) renew() { w.SetWriteDeadline(time.Now().Add(w.patience)) }

func (w impatientWriter) Write(b []byte) (int, error) {
	w.renew()
	return w.Conn.Write(b)
}
