package node

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/auditlog"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/clientconn"
)

// openAccess returns once the node has a certificate, unless it needs none.
func (d *listeners) openAccess(ctx context.Context) (err error) {
	cfg, contacts := d.cfg, d.cfg.Directory
	if len(contacts) == 0 {
		contacts = cfg.Join
	}
	d.credentialManager, err = credentials.Open(ctx, credentials.Config{
		Settings: cfg.Access, Node: cfg.identity(cfg.Name), Addr: cfg.Advertise, Contacts: contacts, Dir: cfg.DataDir,
		Dial: d.bareDial, Logger: cfg.Logger, Now: d.plane.date, TimeAgreed: d.timeAgreed, Member: d.member,
	}, d)
	if err != nil {
		return err
	}
	d.events, err = auditlog.Open(auditlog.Config{
		Node: cfg.Name, Cell: cfg.Cell, Dir: cfg.DataDir, Logger: cfg.Logger, Caller: d.credentialManager.Caller(), Circle: d.Circle,
		Now: d.plane.date, Redact: d.credentialManager.Redact,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadConfig, err)
	}
	return nil
}

// timeAgreed reports whether the node's time is as good as it will get. A cell whose metadata range has one voter has
// no clocks to compare, and must still refuse expired certificates.
func (d *listeners) timeAgreed() bool {
	m := d.member.Map()
	return d.plane.cellTime.Agreed() || m != nil && len(m.Group().Voters()) == 1
}

// dial connects to another node, as a node.
func (d *listeners) dial(ctx context.Context, addr string) (net.Conn, error) {
	return d.credentialManager.Dial(ctx, addr)
}

func (d *listeners) checkRemoval(ctx context.Context, name string) error {
	return d.credentialManager.CheckRemoval(ctx, d.cfg.identity(name))
}

func (d *listeners) shutOut(ctx context.Context) { d.credentialManager.ShutOut(ctx) }

// An origin is what a connection has proved before it gives any token.
type origin struct {
	trackedConn *trackedConn
	secure      bool
	node        *access.Grant // Set if it showed a node's certificate.
}

// tlsHandshake is the first byte that a TLS client sends.
const tlsHandshake = 0x16

// unwrap takes off the TLS, if a connection and the node both speak it. One that does not
// is read all the same, so that it can be told why it is refused.
func (d *listeners) unwrap(ctx context.Context, raw net.Conn, input io.Reader) (conn net.Conn, reader *bufio.Reader, from origin, err error) {
	reader = bufio.NewReaderSize(input, 16<<10)
	if first, err := reader.Peek(1); err != nil || first[0] != tlsHandshake || !d.credentialManager.SpeaksTLS() {
		return raw, reader, from, err
	}
	if conn, from.node, err = d.credentialManager.Accept(ctx, peekedConn{Conn: raw, reader: reader, closed: func() {}}); err != nil {
		return nil, nil, from, err
	}
	from.secure = true
	return conn, bufio.NewReaderSize(conn, 16<<10), from, nil
}

var errNeedsTLS = errors.New("this node speaks only TLS: use https, or the whole token, which ends with the hash of the fleet's authority")

func (d *listeners) identify(from origin, token string) (access.Grant, error) {
	if d.credentialManager.SpeaksTLS() && !from.secure {
		return access.Grant{}, errNeedsTLS
	}
	return d.credentialManager.Identify(from.node, token)
}

// codeOf returns the code for an error of identify.
func codeOf(err error) string {
	switch err {
	case access.ErrUninformed:
		return wire.RejectNotReady
	case credentials.ErrRemoved:
		return adminapi.CodeRemoved
	}
	return wire.RejectToken
}

func tooWeak(need adminapi.Need) string {
	switch need {
	case adminapi.NeedNode:
		return "there is no such thing, or it is only for nodes"
	case adminapi.NeedKnown, adminapi.NeedLook:
		return "this token is not good for that"
	}
	return "that takes a token with the role " + string(need)
}

// listenerFor returns the node as the holder of a grant sees it.
func (d *listeners) listenerFor(grant access.Grant) clientconn.Node {
	var listener clientconn.Node = newRoleGuard(sessionNode{d.plane, d.member}, grant)
	if grant.Task != nil {
		listener = &taskGuard{Node: listener, plane: d.plane, holder: grant.Task.Holder}
	}
	return listener
}
