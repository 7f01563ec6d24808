package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

const codeConnectionLost = "connection_lost"

// A redisStore sends each call to one node's Redis listener, once, and reads the outcome as docs/applications/redis.md tells a
// client to. It uses no Redis library, because it must know whether any of a command was sent before a failure.
type redisStore struct {
	addr, token string
	dial        wire.DialFunc

	mu   sync.Mutex
	idle []*redisConn
}

// A redisConn has one call at a time.
type redisConn struct {
	net.Conn
	in    *bufio.Reader
	table string // That it has logged in to.
}

func (s *redisStore) NewID() string { return newDatedID() }

func (s *redisStore) Do(ctx context.Context, call *Call) (_ Answer, retryID string) {
	conn, err := s.connect(ctx, call.Table)
	if err != nil {
		return Answer{Outcome: Refused, Code: codeUnreachable}, ""
	}
	replies, err := conn.exchange(ctx, redisCommands(call))
	if err != nil {
		conn.Close()
		if call.Writes() {
			return Answer{Outcome: Unknown, Code: codeConnectionLost}, ""
		}
		return Answer{Outcome: Refused, Code: codeConnectionLost}, ""
	}
	s.mu.Lock()
	s.idle = append(s.idle, conn)
	s.mu.Unlock()
	return redisAnswer(call, replies), ""
}

// connect returns an idle connection, or else a new one.
func (s *redisStore) connect(ctx context.Context, table string) (*redisConn, error) {
	if conn := s.takeIdle(table); conn != nil {
		return conn, nil
	}
	raw, err := s.dial(ctx, s.addr)
	if err != nil {
		return nil, err
	}
	conn := &redisConn{Conn: raw, in: bufio.NewReader(raw), table: table}
	replies, err := conn.exchange(ctx, [][]string{{"AUTH", table, s.token}})
	if err != nil || replies[0].kind == '-' {
		conn.Close()
		return nil, errors.Join(errNotConnected, err)
	}
	return conn, nil
}

func (s *redisStore) takeIdle(table string) *redisConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.idle, func(conn *redisConn) bool { return conn.table == table })
	if i < 0 {
		return nil
	}
	conn := s.idle[i]
	s.idle = slices.Delete(s.idle, i, i+1)
	return conn
}

func (s *redisStore) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.idle {
		conn.Close()
	}
	s.idle = nil
}

// exchange sends some commands as a pipeline, and reads a reply to each. After an error the connection is unusable.
func (c *redisConn) exchange(ctx context.Context, commands [][]string) (replies []redisReply, err error) {
	stop := context.AfterFunc(ctx, func() { c.Close() })
	defer func() {
		if !stop() {
			err = errors.Join(err, ctx.Err())
		}
	}()
	var out []byte
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	if _, err := c.Write(out); err != nil {
		return nil, err
	}
	return readRedisReplies(c.in, len(commands))
}

// A redisReply is a reply in version 2 of the protocol.
type redisReply struct {
	kind  byte // Its first byte.
	null  bool
	text  string
	items []redisReply
}

func readRedisReplies(in *bufio.Reader, count int) (replies []redisReply, err error) {
	for range count {
		reply, err := readRedisReply(in)
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

func readRedisReply(in *bufio.Reader) (redisReply, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return redisReply{}, err
	}
	reply := redisReply{kind: line[0], text: strings.TrimSuffix(line[1:], "\r\n")}
	if reply.kind != '$' && reply.kind != '*' {
		return reply, nil
	}
	length, err := strconv.Atoi(reply.text)
	switch {
	case err != nil:
		return reply, err
	case length < 0:
		return redisReply{kind: reply.kind, null: true}, nil
	case reply.kind == '*':
		reply.items, err = readRedisReplies(in, length)
		return reply, err
	}
	text := make([]byte, length+len("\r\n"))
	_, err = io.ReadFull(in, text)
	reply.text = string(text[:length])
	return reply, err
}

// redisCommands returns the commands for a call, or nil if Redis cannot express it.
func redisCommands(call *Call) (commands [][]string) {
	first := call.Ops[0]
	if len(call.Ops) == 1 && first.Kind == Add && first.Guarded && first.TTL == 0 {
		return [][]string{{"CELLSTONE.TAKE", first.Key, strconv.FormatInt(-first.By, 10), call.ID}}
	}
	if call.ID != "" {
		return nil // No other command takes an ID, so it would be applied again.
	}
	for _, op := range call.Ops {
		command := op.forRedis()
		// A failed condition ends a transaction of ours, but not one of Redis's.
		if command == nil || len(call.Ops) > 1 && (op.IfAbsent || op.IfPresent) {
			return nil
		}
		commands = append(commands, command)
	}
	switch {
	case len(commands) == 1:
		return commands
	case allPlain(call.Ops, Get):
		return [][]string{joinCommands("MGET", commands)}
	case allPlain(call.Ops, Put):
		return [][]string{joinCommands("MSET", commands)}
	}
	return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
}

// allPlain reports whether all operations are of one kind, and have no ttl.
func allPlain(ops []Op, kind Kind) bool {
	return !slices.ContainsFunc(ops, func(op Op) bool { return op.Kind != kind || op.TTL != 0 })
}

func joinCommands(name string, commands [][]string) []string {
	words := []string{name}
	for _, command := range commands {
		words = append(words, command[1:]...)
	}
	return words
}

func (op Op) forRedis() []string {
	millis := strconv.FormatInt(op.TTL.Milliseconds(), 10)
	switch {
	case op.IfVersion != 0 || op.IfValue != "" || op.Guarded:
		return nil
	case op.Kind == Put:
		command := []string{"SET", op.Key, op.Value}
		if op.TTL != 0 {
			command = append(command, "PX", millis)
		}
		if op.IfAbsent {
			command = append(command, "NX")
		}
		if op.IfPresent {
			command = append(command, "XX")
		}
		return command
	case op.IfAbsent || op.IfPresent:
		return nil
	case op.Kind == Get:
		return []string{"GET", op.Key}
	case op.Kind == Delete:
		return []string{"DEL", op.Key}
	case op.Kind == Add && op.TTL == 0:
		return []string{"INCRBY", op.Key, strconv.FormatInt(op.By, 10)}
	case op.Kind == Expire && op.TTL == 0:
		return []string{"PERSIST", op.Key}
	case op.Kind == Expire:
		return []string{"PEXPIRE", op.Key, millis}
	}
	return nil
}

// redisAnswer turns the replies to a call's commands into an answer.
func redisAnswer(call *Call, replies []redisReply) Answer {
	last := replies[len(replies)-1]
	// The first error is the cause of any others, as of an EXECABORT.
	for _, reply := range slices.Concat(replies, last.items) {
		if reply.kind == '-' {
			return redisFailure(reply.text)
		}
	}
	first, perOp := call.Ops[0], last.items
	switch {
	case first.Guarded:
		return takeAnswer(last)
	case len(call.Ops) == 1 && first.Kind == Put && last.null: // Its NX or XX did not hold.
		return Answer{Outcome: Failed, Items: []Item{{Found: first.IfAbsent, Version: noVersion}}}
	case len(call.Ops) == 1 || allPlain(call.Ops, Put):
		perOp = slices.Repeat([]redisReply{last}, len(call.Ops))
	}
	if len(perOp) != len(call.Ops) {
		return Answer{Outcome: Invalid, Code: codeBadReply}
	}
	answer := Answer{Outcome: OK}
	for i, reply := range perOp {
		answer.Items = append(answer.Items, redisItem(call.Ops[i].Kind, reply))
	}
	return answer
}

func redisItem(kind Kind, reply redisReply) Item {
	switch kind {
	case Put:
		return Item{Found: reply.text == "OK", Version: noVersion}
	case Delete:
		return Item{Found: reply.text == "1"}
	case Expire:
		return Item{Found: reply.text == "1", Version: noVersion}
	}
	return Item{Found: !reply.null, Value: reply.text, Version: noVersion}
}

// takeAnswer reads the reply to CELLSTONE.TAKE: whether it subtracted, and what is left.
func takeAnswer(reply redisReply) Answer {
	if len(reply.items) != 2 {
		return Answer{Outcome: Invalid, Code: codeBadReply}
	}
	answer := Answer{Outcome: Failed, Items: []Item{{Found: true, Value: reply.items[1].text, Version: noVersion}}}
	if reply.items[0].text == "1" {
		answer.Outcome = OK
	}
	return answer
}

// redisFailure goes by an error's first word. Its code is the one in brackets, or else all of its text.
func redisFailure(text string) Answer {
	answer := Answer{Outcome: Invalid, Code: text}
	if start := strings.LastIndex(text, "("); start >= 0 {
		answer.Code, _, _ = strings.Cut(text[start+1:], ")")
	}
	switch word, _, _ := strings.Cut(text, " "); word {
	case "REFUSED":
		answer.Outcome = Refused
	case "UNKNOWN":
		answer.Outcome = Unknown
	}
	return answer
}
