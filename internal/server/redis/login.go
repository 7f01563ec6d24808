package redis

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

const (
	// A user's name is a table's. Clients that are given none send this one.
	defaultTable = "default"

	// LoginTimeout is how long a connection may stay open without a token.
	LoginTimeout = time.Minute

	// redisVersion is the Redis whose answers the commands give. Clients go by it.
	redisVersion = "7.0.0"
)

// A login is a token that was accepted, and the table that it was shown for.
type login struct {
	client            *client.Client
	table             *client.Table
	task              bool
	mayRead, mayWrite bool
	token             string
	unwatch           func()

	// A node has clients for only so many tokens, so an idle connection gives its own back. The connection's obeying guards these.
	release func() // Nil while it has given the client back.
	used    bool   // Since idle last fired.
	idle    *time.Timer
}

// idleAfter is the least time for which a connection keeps a client that it does not use.
const idleAfter = time.Second

// borrowClient gives a login its client, unless it has one. The caller must hold obeying.
func (c *conn) borrowClient(l *login, table string) error {
	if l.used = true; l.release != nil {
		return nil
	}
	store, release, err := c.listener.cfg.ClientFor(l.token)
	if err != nil {
		return err
	}
	l.client, l.table, l.release = store, store.Table(table), release
	l.idle = time.AfterFunc(idleAfter, func() {
		c.obeying.Lock()
		defer c.obeying.Unlock()
		if l.release != nil && (l.used || !c.out.isIdle()) {
			l.used = false
			l.idle.Reset(idleAfter)
		} else {
			l.returnClient()
		}
	})
	return nil
}

// returnClient is for a login that has no command running.
func (l *login) returnClient() {
	if l.release != nil {
		l.idle.Stop()
		l.release()
		l.release = nil
	}
}

// A need is what a command asks of its connection.
type need uint8

const (
	aToken need = iota
	nothing
	reading
	writing
)

func (l *login) allows(n need) bool {
	return (n != reading || l.mayRead) && (n != writing || l.mayWrite)
}

// logIn keeps any earlier login if it fails.
func (c *conn) logIn(table, token string) resp.Reply {
	grant, err := c.listener.cfg.Gate.Check(token)
	switch {
	case errors.Is(err, access.ErrUninformed):
		c.abandonLogin()
		return resp.Errorf("LOADING %v", err)
	case err != nil:
		return resp.Errorf("WRONGPASS %v", err)
	case !grant.May(adminapi.NeedKnown):
		return resp.Errorf("WRONGPASS this is not a client's token")
	case !c.admit(grant):
		c.leaving = true
		return resp.Errorf("ERR max number of clients reached") // Clients know these words.
	}
	next := &login{token: token, task: grant.Task != nil, mayRead: grant.MayRead(table), mayWrite: grant.MayWrite(table)}
	if err := c.borrowClient(next, table); err != nil {
		c.abandonLogin()
		return resp.Errorf("REFUSED %v", err)
	}
	c.logOut()
	next.unwatch = c.listener.cfg.Gate.Watch(grant, func() {
		c.socket.Close()
		if grant.Task == nil { // Its batch would be retried while other tokens wait in its lane.
			go c.listener.cfg.CloseClient(token)
		}
	})
	c.login = next
	c.arrivals.widen()
	c.account.trust(grant.Caller())
	if c.socket.SetReadDeadline(time.Time{}); c.listener.open.Err() != nil {
		c.stopReading()
	}
	return resp.OK
}

// abandonLogin follows an AUTH or a HELLO that failed through no fault of the client's. If there is an earlier login, it
// ends the connection, because the commands that were sent behind this one may be meant for another table.
func (c *conn) abandonLogin() {
	if c.login != nil {
		c.leaving = true
	}
}

func (c *conn) logOut() {
	if c.login == nil {
		return
	}
	c.out.awaitIdle()
	c.login.unwatch()
	c.login.returnClient()
	c.txn.blind = c.txn.blind || len(c.txn.watches) > 0 // They may be another table's.
}

func (c *conn) auth(args []string) {
	if len(args) == 1 {
		args = []string{defaultTable, args[0]}
	}
	c.reply(c.logIn(args[0], args[1]))
}

func (c *conn) hello(args []string) { c.reply(c.greet(args)) }

func (c *conn) greet(args []string) resp.Reply {
	version := c.version
	if len(args) > 0 {
		if version, _ = strconv.Atoi(args[0]); version != 2 && version != 3 {
			return resp.Errorf("NOPROTO unsupported protocol version")
		}
		if reply := c.introduce(args[1:]); reply.IsError() {
			return reply
		}
	}
	if c.login == nil {
		return resp.Errorf("NOAUTH Authentication required. Send HELLO %d AUTH default TOKEN.", version)
	}
	c.version = version
	return resp.Map(
		resp.Bulk("server"), resp.Bulk("cellstone"), resp.Bulk("version"), resp.Bulk(redisVersion),
		resp.Bulk("proto"), resp.Int(int64(version)), resp.Bulk("id"), resp.Int(c.id),
		resp.Bulk("mode"), resp.Bulk("standalone"), resp.Bulk("role"), resp.Bulk("master"), resp.Bulk("modules"), resp.Array(),
	)
}

// introduce follows the options of a HELLO.
func (c *conn) introduce(options []string) resp.Reply {
	reply := resp.OK
	for len(options) > 0 && !reply.IsError() {
		switch option := strings.ToUpper(options[0]); {
		case option == "AUTH" && len(options) >= 3:
			reply, options = c.logIn(options[1], options[2]), options[3:]
		case option == "SETNAME" && len(options) >= 2:
			reply, options = c.setName(options[1]), options[2:]
		default:
			reply = errSyntax
		}
	}
	return reply
}
