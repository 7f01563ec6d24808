package membership

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A line carries one node's reports to the controller and the replies back, as
// lines of JSON on a connection that began as HTTP. An HTTP request for each
// report would be most of what an idle controller does.
type line struct {
	to      cell.NodeID
	conn    net.Conn
	scanner *bufio.Scanner
	disarm  func() bool
}

const (
	maxLineSize = 64 << 20 // A reply may hold the whole map.
	switched    = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
)

// newLine returns a line that closes when ctx ends.
func newLine(ctx context.Context, conn net.Conn, r io.Reader) *line {
	l := &line{conn: conn, scanner: bufio.NewScanner(r), disarm: context.AfterFunc(ctx, func() { conn.Close() })}
	l.scanner.Buffer(nil, maxLineSize)
	return l
}

func (l *line) close() {
	if l != nil {
		l.disarm()
		l.conn.Close()
	}
}

func (l *line) send(v any) error { return json.NewEncoder(l.conn).Encode(v) }

func (l *line) receive(v any) error {
	if !l.scanner.Scan() {
		return cmp.Or(l.scanner.Err(), io.EOF)
	}
	return json.Unmarshal(l.scanner.Bytes(), v)
}

func (l *line) exchange(report controller.Report, deadline time.Time) (reply controller.Reply, err error) {
	l.conn.SetDeadline(deadline)
	if err = l.send(report); err == nil {
		err = l.receive(&reply)
	}
	return reply, err
}

// lineProtocol has a number, because a controller of protocol 11 would switch to its own without asking for ours.
const lineProtocol = "cellstone-reports/12"

// openLine connects to the node that is thought to be the controller.
func (m *Member) openLine(ctx context.Context, to cell.NodeID, deadline time.Time) (*line, error) {
	dialing, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	addr := m.addressOf(to)
	req, err := adminapi.Client{Addr: addr, Token: m.cfg.Token}.NewRequest(dialing, inCell(m.Map().CellID, "controller/reports"), nil)
	if err != nil {
		return nil, err
	}
	conn, err := m.cfg.Dial(dialing, addr)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(deadline)
	reader := bufio.NewReader(conn)
	l := newLine(ctx, conn, reader)
	if err = req.Write(conn); err == nil {
		if resp, err := http.ReadResponse(reader, req); err == nil && resp.StatusCode == http.StatusSwitchingProtocols && resp.Header.Get("Upgrade") == lineProtocol {
			l.to = to
			return l, nil
		}
	}
	l.close()
	return nil, errNoController
}

// serveLine answers a node's reports for as long as the controller runs here.
func (m *Member) serveLine(w http.ResponseWriter, r *http.Request) {
	if _, err := io.Copy(io.Discard, io.LimitReader(r.Body, adminapi.MaxRequestSize)); err != nil || m.cellController.Load() == nil {
		adminapi.Respond(w, nil, errNoController)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Invalid, "bad_request", "reports need HTTP/1.1"))
		return
	}
	l := newLine(r.Context(), conn, buffered)
	defer l.close()
	for _, err = fmt.Fprintf(conn, switched, lineProtocol); err == nil; {
		conn.SetDeadline(time.Now().Add(m.cfg.Policy.DeadAfter))
		var report controller.Report
		err = l.receive(&report)
		s := m.cellController.Load()
		if err != nil || s == nil {
			return
		}
		err = l.send(s.Report(report))
	}
}
