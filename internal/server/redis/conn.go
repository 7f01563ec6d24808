package redis

import (
	"bufio"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// maxCommandSize bounds one command, or one transaction, counting the overhead of each word.
const maxCommandSize = 2 * client.MaxRequestSize

// A conn is one client. One goroutine reads its commands, and owns all but its outbox and account.
type conn struct {
	listener *Listener
	socket   net.Conn
	admit    func(access.Grant) bool
	in       resp.Reader
	out      *outbox
	account  account

	id      int64
	name    string
	version int // Of the protocol.
	login   *login
	txn     transaction
	leaving bool

	obeying sync.Mutex // Held while the login may be used or changed.

	// Of the command being read: the bytes that it has been charged, and why it was not kept.
	held    int
	skipped resp.Reply

	// overdrawn says that the command's name was kept, though there was no room for it. See afford.
	overdrawn bool

	// shedding says that the present command is read only to be refused. See deadlock.go.
	shedding bool
	deadlock deadlockWatch

	// arrival is when the end of the present command was read from the socket. The commands of a pipeline are read
	// together, so a wait for the earlier ones counts. It may have been sent as early as sentAfter.
	arrival   time.Time
	sentAfter time.Time
	arrivals  *Arrivals
	pipeline  pipeline

	// The last command's deadline, and the time that it counts from.
	deadline     *deadline
	deadlineFrom time.Time

	cartInDoubt *doubt // Of the last cart command whose outcome is unknown.

	entered int // How many units it has put in lanes. Their lock guards it.
}

func newConn(d *Listener, socket net.Conn, in *bufio.Reader, arrivals *Arrivals, meter fairshare.Meter, admit func(access.Grant) bool) *conn {
	c := &conn{listener: d, socket: socket, admit: admit, id: d.serial.Add(1), version: 2, arrival: time.Now()}
	c.arrivals = arrivals
	c.deadlock = deadlockWatch{arrivals: arrivals, patience: d.cfg.Timeout / 4}
	c.pipeline.timeout = d.cfg.Timeout
	arrivals.startDating(&d.pauses)
	c.account.open(d.budget, meter)
	c.in, c.out = resp.Reader{In: in, Afford: c.afford}, newOutbox(&c.account)
	return c
}

func (c *conn) serve() {
	c.socket.SetReadDeadline(time.Now().Add(LoginTimeout))
	defer context.AfterFunc(c.listener.open, c.stopReading)()
	c.obeying.Lock()
	if reply := c.logIn(defaultTable, ""); c.leaving { // A fleet may need no token.
		c.reply(reply)
	}
	c.obeying.Unlock()

	var sender sync.WaitGroup
	sender.Go(func() { c.out.send(c.socket, c.arrivals, c.listener.cfg.Timeout) })
	for read := time.Now(); !c.leaving; {
		var unread time.Duration
		unread, c.shedding = c.out.awaitRoom(c.isDeadlocked)
		if unread > 0 {
			c.arrival = c.arrival.Add(unread)
			c.arrivals.postpone(unread)
		}
		now := time.Now()
		c.pipeline.noteWait(now.Sub(read)-unread, now)
		read = c.next()
	}
	c.out.close()
	sender.Wait()
	c.obeying.Lock()
	c.logOut()
	c.obeying.Unlock()
	c.account.charge(-c.held - c.txn.held)
	c.account.close()
	if c.login != nil {
		c.linger()
	}
}

const (
	// A connection that has been quiet for lingerQuiet has had its replies delivered, even between continents.
	lingerQuiet = time.Second

	// maxLinger bounds how long a client that never stops sending can delay its node's stop.
	maxLinger = 10 * time.Second
)

// linger lets the client take its last replies, and discards what it still sends. Closing a socket that has unread
// input resets the connection, and the kernel then drops the replies that it has yet to deliver.
func (c *conn) linger() {
	if half, ok := c.socket.(interface{ CloseWrite() error }); ok {
		half.CloseWrite()
	}
	discarded := make([]byte, 4<<10)
	began := time.Now()
	for active := c.out.lastSent; time.Since(began) < maxLinger; active = time.Now() {
		// Input that has already arrived must be read even on a connection that was idle.
		c.socket.SetReadDeadline(time.Now().Add(max(lingerQuiet-time.Since(active), lingerQuiet/100)))
		if _, err := c.socket.Read(discarded); err != nil {
			return
		}
	}
}

// commandDeadline returns the deadline of the present command. It counts the command, so it is called once for each.
func (c *conn) commandDeadline(p *plan) *deadline {
	from := c.pipeline.begin(c.sentAfter, c.arrival, !p.isRepeatable(), time.Now())
	if !from.Equal(c.deadlineFrom) {
		c.deadline = c.listener.deadlines.from(from)
		c.deadlineFrom = from
	}
	return c.deadline
}

// isDeadlocked leaves a stranger to wait, since it may send only a few commands.
func (c *conn) isDeadlocked() bool { return c.login != nil && c.deadlock.isDeadlocked() }

func (c *conn) stopReading() { c.socket.SetReadDeadline(time.Unix(1, 0)) }

func (c *conn) afford(size int) bool {
	switch {
	case c.shedding:
	case size > client.MaxValueSize:
		c.skipped = errTooLong
	case c.txn.held+c.held+size+overhead > maxCommandSize:
		c.skipped = resp.Errorf("ERR the command or its transaction is larger than %d bytes", maxCommandSize)
	case !c.account.take(size + overhead):
		c.skipped = failure(errNoRoom, false)
	default:
		c.held += size + overhead
		return true
	}
	if c.held > 0 || size > len("DISCARD") {
		return false
	}
	// This is a name, and short enough to be that of a command on which the meaning of later ones depends. Keeping it
	// takes little memory, because a connection that has no room reads one command at a time.
	c.held = size + overhead
	c.account.charge(c.held)
	c.overdrawn = true
	return true
}

// needsNoRoom reports whether a command runs even when there is no room for it. Clients send MULTI, the commands and EXEC
// together. If only the MULTI were refused, the commands would run one by one, with no regard for a WATCH. If the
// EXEC were refused, all later commands would be queued. None of these keeps any memory once it is answered.
func (c *conn) needsNoRoom(name string) bool {
	switch name {
	case "MULTI", "EXEC", "DISCARD", "QUIT":
		return true
	case "UNWATCH":
		return !c.txn.open
	}
	return false
}

// read reads a command, and dates it.
func (c *conn) read() (words []string, now time.Time, err error) {
	// A command that had begun to arrive behind an overdue one belongs to the same pipeline, however late its end comes.
	followsOverdue := c.pipeline.overdue && c.in.In.Buffered() > 0
	if followsOverdue {
		c.sentAfter = c.arrivals.lastDate()
	}
	words, err = c.in.Next()
	now = time.Now()
	if !c.in.WasBuffered() {
		c.arrival = now
	}
	endSentAfter, overslept := c.arrivals.endCommand(c.in.In.Buffered() == 0)
	c.pipeline.notePause(overslept, now)
	if !followsOverdue {
		c.sentAfter = endSentAfter
	}
	return words, now, err
}

// next reads a command and obeys it. It returns when the reading ended.
func (c *conn) next() time.Time {
	c.overdrawn = false
	words, read, err := c.read()
	name := ""
	if len(words) > 0 {
		name = strings.ToUpper(words[0])
	}
	c.pipeline.isTyped = c.pipeline.isTyped || c.in.WasInline()
	switch {
	case c.shedding && (err == nil || errors.Is(err, resp.ErrSkipped)):
		c.shed(name)
	case err == nil && (!c.overdrawn || c.needsNoRoom(name)):
		c.obey(name, words[1:])
	case err == nil || errors.Is(err, resp.ErrSkipped):
		if name == "AUTH" || name == "HELLO" {
			c.abandonLogin()
		}
		c.refuse(name, c.skipped)
	case errors.Is(err, resp.ErrProtocol):
		c.reply(resp.Errorf("ERR %v", err))
		fallthrough
	default:
		c.leaving = true
	}
	return read
}

func (c *conn) obey(name string, args []string) {
	c.obeying.Lock()
	defer c.obeying.Unlock()
	if c.login != nil {
		if err := c.borrowClient(c.login, c.login.table.Name()); err != nil {
			c.reply(resp.Errorf("REFUSED %v", err))
			c.leaving = true // The command may be one on which the meaning of later ones depends.
			return
		}
	}
	if name == "HELLO" || name == "CLIENT" {
		c.pipeline.isLibrary = true
	}
	switch cmd, known := commands[name]; {
	case name == "POST" || name == "HOST:": // Somebody was tricked into sending HTTP, and its body must not run.
		c.leaving = true
	case c.login == nil && cmd.needs != nothing:
		c.reject(resp.Errorf("NOAUTH Authentication required. Send AUTH with a token."))
	case !known:
		c.reject(resp.Errorf("ERR unknown command '%.64s': Cellstone has only strings, counters, expiry and transactions", name))
	case !cmd.takes(len(args)):
		c.refuse(name, wrongArity(name))
	case !c.login.allows(cmd.needs):
		c.refuse(name, resp.Errorf("NOPERM this token has no role that allows '%s' on the table %q", strings.ToLower(name), c.login.table.Name()))
	case c.txn.open && cmd.notInMulti:
		c.reject(resp.Errorf("ERR '%s' is not allowed inside MULTI", strings.ToLower(name)))
	case cmd.act != nil:
		cmd.act(c, args)
	default:
		c.follow(cmd.plan(name, args))
	}
}

func (c *conn) follow(p plan) {
	switch {
	case !p.keysFit():
		c.reject(errBadKey)
	case c.txn.open:
		c.queue(p)
	default:
		c.start(p)
	}
}

// start sets a plan going. Unless it must read several tags as of one moment, it does not wait.
func (c *conn) start(p plan) {
	if len(p.steps) == 0 && len(p.watches) == 0 {
		c.reply(p.answer(nil))
		return
	}
	switch k := newCall(c, p, c.commandDeadline(&p)); {
	case len(k.units) > 1 && (!p.divisible || p.writes() && k.isOnOneTag()):
		c.reply(errNotOneTag)
	case len(k.units) > 1 && !p.writes():
		c.answer(c.snapshot(p, k.deadline))
	default:
		weight := max(1, len(p.steps), c.held>>12)
		if c.pipeline.isTypedLoad && !p.isRepeatable() {
			weight = max(weight, typedLoadWeight)
		}
		if k.inBulk && c.pipeline.needsOwnRound(&k.units[0]) {
			weight = max(weight, ownRoundWeight)
		}
		s := c.newSlot(weight)
		k.start(func() { c.out.fill(s, k.reply(), k.held) })
	}
}

// run is start for the listener's own use. It waits, and sends no reply.
func (c *conn) run(p plan, due *deadline) *call {
	k, done := newCall(c, p, due), make(chan struct{})
	k.start(func() { close(done) })
	<-done
	return k
}

// newSlot hands what the command was charged over to its reply.
func (c *conn) newSlot(weight int) *slot {
	s := &slot{version: c.version, weight: weight, held: c.held, sentAfter: c.sentAfter}
	c.held = 0
	c.out.add(s)
	return s
}

func (c *conn) answer(reply resp.Reply, held int) { c.out.fill(c.newSlot(0), reply, held) }

func (c *conn) reply(reply resp.Reply) {
	c.account.charge(reply.Size())
	c.answer(reply, reply.Size())
}

// refuse is reject for a command that may be part of a transaction's frame. As in Redis, an EXEC always ends its transaction.
func (c *conn) refuse(name string, why resp.Reply) {
	switch {
	case name == "EXEC" && c.txn.open:
		c.endTransaction()
		why = resp.Errorf("EXECABORT Transaction discarded because EXEC takes no arguments.")
	case name == "WATCH" && !c.txn.open:
		c.txn.blind = true
	}
	c.reject(why)
}

// reject answers a command that cannot even be queued, and so dooms its transaction.
func (c *conn) reject(why resp.Reply) {
	c.txn.doomed = c.txn.doomed || c.txn.open
	c.reply(why)
}
