package record

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

type redisConn struct {
	net.Conn
	in *bufio.Reader
}

// A redisError is a reply that begins with a minus sign, or stands for one that never came.
type redisError string

func (e redisError) outcome() (history.Outcome, string) {
	word, rest, _ := strings.Cut(string(e), " ")
	code := rest
	if i := strings.LastIndexByte(rest, '('); i >= 0 {
		code, _, _ = strings.Cut(rest[i+1:], ")")
	}
	switch word {
	case "REFUSED":
		return history.Refused, code
	case "UNKNOWN":
		return history.Unknown, code
	}
	return history.Invalid, string(e)
}

// redis returns a connection that has shown its token, or nil if the node takes none.
func (g *gateway) redis() *redisConn {
	select {
	case c := <-g.idle:
		return c
	default:
	}
	conn, err := net.DialTimeout("tcp", g.addr, time.Second)
	if err != nil {
		return nil
	}
	if g.tls != nil {
		conn = tls.Client(conn, g.tls)
	}
	c := &redisConn{conn, bufio.NewReader(conn)}
	if c.do([]any{"AUTH", g.table, g.token})[0] != "OK" {
		c.Close()
		return nil
	}
	return c
}

func (g *gateway) release(c *redisConn) {
	if c.in != nil {
		select {
		case g.idle <- c:
			return
		default:
		}
	}
	c.Close()
}

// do sends a pipeline, and returns a reply for each command: a string, an int64, a []byte, a []any, nil or a redisError.
func (c *redisConn) do(commands ...[]any) []any {
	var out []byte
	for _, command := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(command))
		for _, arg := range command {
			text, ok := arg.([]byte)
			if !ok {
				text = fmt.Append(nil, arg)
			}
			out = append(append(fmt.Appendf(out, "$%d\r\n", len(text)), text...), "\r\n"...)
		}
	}
	c.SetDeadline(time.Now().Add(redisTimeout + patience))
	_, err := c.Write(out)
	replies := make([]any, len(commands))
	for i := range replies {
		if err == nil {
			c.SetDeadline(time.Now().Add(redisTimeout + patience))
			replies[i], err = c.read()
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			replies[i], c.in = redisError("UNKNOWN ("+noReply+")"), nil
		} else if err != nil {
			replies[i], c.in = redisError("UNKNOWN (transport)"), nil
		}
	}
	return replies
}

func (c *redisConn) read() (any, error) {
	line, err := c.in.ReadString('\n')
	if err != nil || len(line) < 3 {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	text := line[1 : len(line)-2]
	n, _ := strconv.ParseInt(text, 10, 64)
	switch {
	case line[0] == '+':
		return text, nil
	case line[0] == '-':
		return redisError(text), nil
	case line[0] == ':':
		return n, nil
	case n < 0:
		return nil, nil
	case line[0] == '$':
		value := make([]byte, n+2)
		_, err := io.ReadFull(c.in, value)
		return value[:n], err
	}
	list := make([]any, n)
	for i := range list {
		if list[i], err = c.read(); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// redisNumber reads an integer reply, or a value as one. A missing value is 0, and anything else is -1.
func redisNumber(reply any) int64 {
	switch v := reply.(type) {
	case nil:
		return 0
	case int64:
		return v
	case []byte:
		return number(client.Item{Found: true, Value: v})
	}
	return -1
}
