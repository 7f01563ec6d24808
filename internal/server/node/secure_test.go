package node_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

// A secureCell speaks TLS. Its node a is the signer, and b and c have joined with a token.
type secureCell struct {
	t     *testing.T
	pin   wire.Pin
	admin string
	join  string

	nodes   map[string]*testNode
	configs map[string]node.Config
	server  atomic.Pointer[http.Server] // Of a.
}

func startSecureCell(t *testing.T) *secureCell {
	t.Parallel()
	dir, now := t.TempDir(), time.Now()
	ca, _, err := ca.Init(dir, now)
	must(t, err)
	c := &secureCell{t: t, pin: ca.Pin(), nodes: map[string]*testNode{}, configs: map[string]node.Config{}}
	c.admin, err = ca.AdminToken(dir, now)
	must(t, err)
	c.join, err = ca.JoinToken(dir, now, now.Add(24*time.Hour))
	must(t, err)

	first := configOf("a", t.TempDir())
	first.Access, first.Logger = credentials.Settings{Authority: dir}, slog.New(serverSpy{slog.DiscardHandler, &c.server})
	c.start(first)
	eventually(t, c.at("a").Init)
	c.start(c.joiner("b", c.join))
	c.start(c.joiner("c", c.join))
	table := c.table(c.admin, "default")
	eventually(t, func(ctx context.Context) error {
		_, err := table.Put(ctx, "key", []byte("untouched"))
		return err
	})
	for _, n := range c.nodes {
		eventually(t, func(ctx context.Context) error {
			conn, err := wire.Connect(ctx, wire.DialTCP, n.addr, wire.Hello{Purpose: wire.ForClient, Token: c.admin})
			if err == nil {
				conn.Close()
			}
			return err
		})
	}
	return c
}

// serverSpy finds a node's HTTP server in the context of a request that is logged.
type serverSpy struct {
	slog.Handler
	found *atomic.Pointer[http.Server]
}

func (s serverSpy) Handle(ctx context.Context, _ slog.Record) error {
	if server, ok := ctx.Value(http.ServerContextKey).(*http.Server); ok {
		s.found.Store(server)
	}
	return nil
}

func (c *secureCell) joiner(name, token string) node.Config {
	cfg := configOf(name, c.t.TempDir(), c.nodes["a"].addr)
	cfg.Access = credentials.Settings{JoinToken: token}
	return cfg
}

func (c *secureCell) start(cfg node.Config) {
	cfg.Tasks.TrustTasks = os.Geteuid() != 0 // Or only an admin could run jobs.
	c.nodes[cfg.Name], c.configs[cfg.Name] = start(c.t, cfg), cfg
}

func (c *secureCell) at(name string) adminapi.Client {
	return adminapi.Client{Addr: c.nodes[name].addr, Token: c.admin}
}

func (c *secureCell) table(token, name string) *client.Table {
	keys, err := client.New(client.Config{Addrs: []string{c.nodes["a"].addr}, Token: token})
	must(c.t, err)
	c.t.Cleanup(func() { keys.Close() })
	return keys.Table(name)
}

// everywhere repeats a change until every node has heard of it.
func (c *secureCell) everywhere(change func(context.Context) (adminapi.TokenChange, error)) {
	c.t.Helper()
	eventually(c.t, func(ctx context.Context) error {
		spread, err := change(ctx)
		if len(spread.Unreached) > 0 {
			return fmt.Errorf("no answer from %v", spread.Unreached)
		}
		return err
	})
}

func (c *secureCell) token(name string, ttl time.Duration, roles ...string) string {
	c.t.Helper()
	token := access.Mint(rand.Text(), c.pin)
	c.everywhere(func(ctx context.Context) (adminapi.TokenChange, error) {
		return c.at("a").CreateToken(ctx, adminapi.TokenRequest{Name: name, Roles: roles, TTL: ttl, Hash: access.Hash(token)})
	})
	return token
}

func (c *secureCell) revoke(name string) {
	c.t.Helper()
	c.everywhere(func(ctx context.Context) (adminapi.TokenChange, error) { return c.at("a").RevokeToken(ctx, name) })
}

// creds returns what a thief of a node's disk would have.
func (c *secureCell) creds(name string) *ca.Credentials {
	creds, err := ca.LoadCredentials(filepath.Join(c.configs[name].DataDir, "node.pem"))
	must(c.t, err)
	return creds
}

// dialAs shows a certificate, whatever authority the node asks for.
func (c *secureCell) dialAs(creds *ca.Credentials) wire.DialFunc {
	config := c.pin.Config()
	config.ServerName = "node.cellstone.invalid"
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &creds.TLS, nil }
	return wire.Secured(wire.DialTCP, config)
}
