package credentials

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// asNode is the server name that nodes ask for. Only they are asked for a certificate,
// since a browser would trouble its user with the question.
const asNode = "node.cellstone.invalid"

// ErrRemoved means that a certificate is sound, but its node was removed.
var ErrRemoved = errors.New("that node was removed from the fleet")

// Accept shakes hands with a client or a node. It returns the caller's grant if that is a node.
func (w *Manager) Accept(ctx context.Context, raw net.Conn) (net.Conn, *access.Grant, error) {
	gated := &gatedConn{Conn: raw}
	defer gated.endTurn()
	conn, err := wire.Accept(ctx, gated, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		if hello.ServerName != asNode {
			if gated.leave, err = w.handshakes.enter(ctx); err != nil {
				return nil, err
			}
		}
		return w.serverConfig(hello)
	}})
	if err != nil {
		return nil, nil, err
	}
	// A client can send a certificate only if it was asked for one, and then verifyCaller has checked it.
	if chain := conn.ConnectionState().PeerCertificates; len(chain) > 0 {
		basis := ca.BasisOf(chain[0])
		return conn, &access.Grant{Name: basis.Node.Name, Node: true, Basis: basis}, nil
	}
	return conn, nil, nil
}

// Identify checks whoever made a request: by the token if there is one, and otherwise
// by the grant that Accept gave. A removed node is told so, and can then stop.
func (w *Manager) Identify(node *access.Grant, token string) (access.Grant, error) {
	switch {
	case node == nil || token != "":
		return w.Check(token)
	case !w.ring.upholds(node.Basis):
		return access.Grant{}, ErrRemoved
	}
	return *node, nil
}

// Listener returns a listener for a listener with a port of its own. It speaks TLS if the node does.
func (w *Manager) Listener(l net.Listener) net.Listener {
	if !w.SpeaksTLS() {
		return l
	}
	return tls.NewListener(l, &tls.Config{GetConfigForClient: w.serverConfig})
}

func (w *Manager) serverConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	creds := w.creds.Load()
	config := &tls.Config{
		Certificates: []tls.Certificate{creds.TLS}, Time: w.cfg.Now,
		MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	if slices.Contains(hello.SupportedProtos, "h2") { // Which gRPC insists on hearing.
		config.NextProtos = []string{"h2"}
	}
	if hello.ServerName == asNode {
		config.MinVersion = tls.VersionTLS13
		config.ClientAuth = tls.RequireAnyClientCert
		config.VerifyConnection = func(s tls.ConnectionState) error { return w.verifyCaller(s.PeerCertificates) }
	}
	return config, nil
}

// mutualDial returns a dial whose connections end if the other node is removed.
func (w *Manager) mutualDial(carrier wire.DialFunc) wire.DialFunc {
	config := w.creds.Load().Pin().Config()
	config.ServerName = asNode
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &w.creds.Load().TLS, nil }
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if err := w.verifyCallee(s.PeerCertificates); err != nil || w.ring.upholds(basisOf(s)) {
			return err
		}
		return ErrRemoved
	}
	dial := wire.Secured(carrier, config)
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if secure, ok := conn.(*wire.SecureConn); ok {
			secure.OnClose(w.ring.watch(basisOf(secure.ConnectionState()), func() { secure.NetConn().Close() }))
		}
		return conn, err
	}
}

func basisOf(s tls.ConnectionState) access.Basis {
	return ca.BasisOf(s.PeerCertificates[0])
}
