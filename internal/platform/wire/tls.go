package wire

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"net"
	"slices"
	"strings"
	"time"
)

// A Pin names a fleet's authority: "sha256-", and the hash of its certificate in
// hexadecimal. Every token of a fleet that speaks TLS ends with a dot and the pin.
// So a client needs nothing but its token, and never sends that to a stranger.
type Pin string

const (
	pinPrefix = "sha256-"

	// handshakeTimeout is for a dial that nobody waits for any more, as net/http's can be.
	handshakeTimeout = 10 * time.Second
)

// PinOf returns an authority's pin.
func PinOf(authority *x509.Certificate) Pin {
	sum := sha256.Sum256(authority.Raw)
	return Pin(pinPrefix + hex.EncodeToString(sum[:]))
}

// PinIn returns the pin that a token ends with, or "" for a fleet without TLS.
func PinIn(token string) Pin {
	if _, hash, ok := strings.Cut(token, "."+pinPrefix); ok {
		return Pin(pinPrefix + hash)
	}
	return ""
}

// Seal returns a token that ends with the pin, if there is one.
func (p Pin) Seal(token string) string {
	if p == "" {
		return token
	}
	return token + "." + string(p)
}

var errStranger = &Rejection{Code: RejectToken, Message: "the node is not of the fleet that this token is for"}

// Config returns settings that trust any node of the fleet, at any address.
func (p Pin) Config() *tls.Config { return p.ConfigAt(time.Now) }

// ConfigAt is Config with the clock by which certificates are checked.
func (p Pin) ConfigAt(now func() time.Time) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
		InsecureSkipVerify: true, // In favour of the check below.
		VerifyConnection:   func(s tls.ConnectionState) error { return p.Verify(s.PeerCertificates, now()) },
	}
}

// Verify checks a node's chain, which includes the authority's own certificate.
func (p Pin) Verify(chain []*x509.Certificate, now time.Time) error {
	i := slices.IndexFunc(chain, func(c *x509.Certificate) bool { return PinOf(c) == p })
	if i < 1 {
		return errStranger
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[i])
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, CurrentTime: now})
	return err
}

// Secured returns a dial that speaks TLS over the connections of another.
func Secured(dial DialFunc, config *tls.Config) DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		raw, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		conn, err := handshake(ctx, raw, func(c net.Conn) *tls.Conn { return tls.Client(c, config) })
		if errors.As(err, new(tls.RecordHeaderError)) {
			err = errStranger
		}
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
}

// Accept is the node's side of Secured.
func Accept(ctx context.Context, raw net.Conn, config *tls.Config) (*SecureConn, error) {
	return handshake(ctx, raw, func(c net.Conn) *tls.Conn { return tls.Server(c, config) })
}

func handshake(ctx context.Context, raw net.Conn, side func(net.Conn) *tls.Conn) (*SecureConn, error) {
	c := &SecureConn{socket: &gatherer{Conn: raw}}
	c.Conn = side(c.socket)
	if err := c.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	c.socket.established = true
	return c, nil
}
