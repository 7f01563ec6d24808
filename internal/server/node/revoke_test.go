package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

func awaitHangUp(t *testing.T, conn net.Conn) {
	t.Helper()
	conn.SetDeadline(time.Now().Add(patience))
	if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
		t.Error("the connection has stayed open")
	}
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if e, ok := errors.AsType[*adminapi.Error](err); !ok || e.Code != code {
		t.Errorf("got %v, want %s", err, code)
	}
}

// refusedBy waits until a node refuses a token.
func (c *secureCell) refusedBy(name, token string) {
	c.t.Helper()
	eventually(c.t, func(ctx context.Context) error {
		_, err := adminapi.Client{Addr: c.nodes[name].addr, Token: token}.Usage(ctx)
		if e, ok := errors.AsType[*adminapi.Error](err); ok && e.Code == wire.RejectToken {
			return nil
		}
		return fmt.Errorf("%s has not refused the token: %v", name, err)
	})
}

func TestARevocationEndsConnectionsAndReachesANodeThatWasDown(t *testing.T) {
	c := startSecureCell(t)
	token := c.token("shop", 0, "write:default")
	conn, err := wire.Connect(deadline(t), wire.DialTCP, c.nodes["b"].addr, wire.Hello{Purpose: wire.ForClient, Token: token})
	must(t, err)
	defer conn.Close()

	c.nodes["c"].stop()
	change, err := c.at("a").RevokeToken(deadline(t), "shop")
	if must(t, err); !slices.Contains(change.Unreached, "c") {
		t.Errorf("it claims to have reached all but %v", change.Unreached)
	}
	awaitHangUp(t, conn)
	c.start(c.configs["c"])
	c.refusedBy("c", token)

	// Alone, and with no signer, a node goes by its disk.
	for _, n := range c.nodes {
		n.stop()
	}
	c.start(c.configs["b"])
	c.refusedBy("b", token)
	_, err = c.at("b").RevokeToken(deadline(t), "admin")
	wantCode(t, err, "last_admin")
}

func TestARevocationOfAMistypedJobOrNodeFails(t *testing.T) {
	c := startSecureCell(t)
	eventually(t, func(ctx context.Context) error {
		_, err := c.at("a").RevokeTasks(ctx, "shpo")
		if err == nil {
			t.Error("the tokens of a job that does not exist were revoked")
		} else if e, ok := errors.AsType[*adminapi.Error](err); !ok || e.Code != adminapi.CodeUnknownJob {
			return err
		}
		return nil
	})
	_, err := c.at("a").RevokeNode(deadline(t), "nowhere/nobody")
	wantCode(t, err, "revocation_unconfirmed")
}

func TestARemovedNodeIsShutOut(t *testing.T) {
	c := startSecureCell(t)
	cfg := c.joiner("d", c.join)
	cfg.Pool = cell.PoolBatch
	c.start(cfg)
	c.awaitLive(4)
	c.nodes["d"].stop()
	stolen, asAgent := c.creds("d"), wire.Hello{Purpose: wire.ForAgent}
	task := stolen.Endorse(aClaim)
	_, asNode := hello(t, c.dialAs(stolen), c.nodes["b"].addr, asAgent)
	asTask, err := wire.Connect(deadline(t), wire.DialTCP, c.nodes["c"].addr, wire.Hello{Purpose: wire.ForClient, Token: task})
	must(t, err)
	defer asTask.Close()

	c.remove("d")
	awaitHangUp(t, asNode)
	awaitHangUp(t, asTask)
	c.refusedBy("a", task)
	c.refusedBy("a", c.join)
	if err := node.Run(deadline(t), cfg); !errors.Is(err, node.ErrBadConfig) || !strings.Contains(err.Error(), "removed") {
		t.Errorf("with its old disk: %v", err)
	}
	if err := node.Run(deadline(t), c.joiner("e", c.join)); !errors.Is(err, node.ErrBadConfig) {
		t.Errorf("with its old join token: %v", err)
	}

	// The name is free for a new node, and that does the old one no good.
	cfg = c.joiner("d", c.token("rack-9", time.Hour, "join"))
	cfg.Pool = cell.PoolBatch
	c.start(cfg)
	for creds, want := range map[*ca.Credentials]string{stolen: adminapi.CodeRemoved, c.creds("d"): ""} {
		if got, _ := hello(t, c.dialAs(creds), c.nodes["b"].addr, asAgent); got != want {
			t.Errorf("generation %d: got %q, want %q", creds.Identity().Generation, got, want)
		}
	}
}

func TestACertificateThatIsInNoCellCanBeRevoked(t *testing.T) {
	c := startSecureCell(t)
	c.awaitLive(3)
	key, asAgent := ca.NewKey(), wire.Hello{Purpose: wire.ForAgent}
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	var signed struct{ Chain ca.Chain }
	certify := func(ctx context.Context, name string) error {
		return adminapi.Client{Addr: c.nodes["a"].addr, Token: c.join}.Call(ctx, credentials.MethodCertify.Name, ca.Request{Node: name, Key: public}, &signed)
	}
	eventually(t, func(ctx context.Context) error { return certify(ctx, "nowhere/ghost") })
	if certify(deadline(t), "nowhere/un\x01seen") == nil {
		t.Fatal("it has certified a name that the event log cannot show")
	}
	ghost, err := ca.NewCredentials(key, signed.Chain)
	must(t, err)
	_, conn := hello(t, c.dialAs(ghost), c.nodes["b"].addr, asAgent)

	c.everywhere(func(ctx context.Context) (adminapi.TokenChange, error) {
		return c.at("a").RevokeNode(ctx, "nowhere/ghost")
	})
	awaitHangUp(t, conn)
	if got, _ := hello(t, c.dialAs(ghost), c.nodes["b"].addr, asAgent); got != adminapi.CodeRemoved {
		t.Errorf("got %q", got)
	}
	c.refusedBy("a", c.join)
}

func TestASignerWithAnEmptyDiskCanTakeTheNameOfARemovedNode(t *testing.T) {
	c := startSecureCell(t)
	for generation := range 2 {
		cfg := c.joiner("d", "")
		cfg.Pool, cfg.Access = cell.PoolBatch, c.configs["a"].Access
		c.start(cfg)
		c.awaitLive(4)
		if c.nodes["d"].stop(); c.creds("d").Identity().Generation != generation {
			t.Errorf("it is %v", c.creds("d").Identity())
		}
		c.remove("d")
		c.refusedBy("a", c.creds("d").Endorse(aClaim))
	}
}

func TestTheLastSignerCannotBeRemoved(t *testing.T) {
	c := startSecureCell(t)
	wantCode(t, c.at("b").Remove(deadline(t), adminapi.RemoveRequest{Node: "a"}), "last_signer")

	c.nodes["c"].stop()
	cfg := c.configs["c"]
	cfg.Access = c.configs["a"].Access
	c.start(cfg)
	eventually(t, func(ctx context.Context) error {
		err := c.at("b").Remove(ctx, adminapi.RemoveRequest{Node: "a"})
		if e, ok := errors.AsType[*adminapi.Error](err); ok && e.Code == "node_has_replicas" {
			return nil
		}
		return fmt.Errorf("with a second signer, the removal of a node that is not drained ends in %v", err)
	})
}

func (c *secureCell) awaitLive(nodes int) {
	_, err := adminapi.Finder{Addrs: []string{c.nodes["a"].addr}, Token: c.admin}.Await(deadline(c.t), adminapi.AllLive(nodes), func(string) {})
	must(c.t, err)
}

func (c *secureCell) remove(name string) {
	eventually(c.t, func(ctx context.Context) error {
		err := c.at("a").Remove(ctx, adminapi.RemoveRequest{Node: name})
		if e, ok := errors.AsType[*adminapi.Error](err); ok && e.Code == "unknown_node" { // An earlier attempt did it.
			return nil
		}
		return err
	})
}

func TestANodeRenewsItsCertificateWithoutAToken(t *testing.T) {
	c := startSecureCell(t)
	c.nodes["c"].stop()
	cfg, old := c.configs["c"], c.creds("c")
	cfg.Access.JoinToken, cfg.Access.CertNames, cfg.Join = "", []string{"shop.example"}, nil // A name that it lacks makes it due.
	c.start(cfg)
	eventually(t, func(ctx context.Context) error {
		config := c.pin.Config()
		config.VerifyConnection = func(s tls.ConnectionState) error { return s.PeerCertificates[0].VerifyHostname("shop.example") }
		conn, err := wire.Secured(wire.DialTCP, config)(ctx, c.nodes["c"].addr)
		if err == nil {
			conn.Close()
		}
		return err
	})
	if now := c.creds("c"); now.Identity() != old.Identity() || slices.Equal(now.TLS.Leaf.RawSubjectPublicKeyInfo, old.TLS.Leaf.RawSubjectPublicKeyInfo) {
		t.Errorf("it was %v, is %v, and should have a new key", old.Identity(), now.Identity())
	}
}

func TestATokenIsNotGivenToAnotherFleet(t *testing.T) {
	c := startSecureCell(t)
	plain := start(t, configOf("plain", t.TempDir()))
	for addr, token := range map[string]string{c.nodes["a"].addr: access.Mint("secret", strangersCredentials(t).Pin()), plain.addr: c.admin} {
		_, err := adminapi.Client{Addr: addr, Token: token}.Usage(deadline(t))
		if wantCode(t, err, wire.RejectToken); !strings.Contains(err.Error(), "not of the fleet") {
			t.Errorf("the node got to see the token: %v", err)
		}
	}
}

func TestAnEventOutlivesTheNodeThatRecordedIt(t *testing.T) {
	c := startSecureCell(t)
	alice := adminapi.Client{Addr: c.nodes["c"].addr, Token: c.token("alice", 0, "admin")}
	eventually(t, func(ctx context.Context) error {
		return alice.Maintain(ctx, adminapi.MaintenanceRequest{Domain: "rack-c", For: time.Minute})
	})
	want := adminapi.Event{Actor: "alice", Node: "c", Action: "maintenance", Subject: "rack-c", Detail: "for=1m0s", Outcome: adminapi.OutcomeDone}
	eventually(t, func(context.Context) error {
		if text, _ := os.ReadFile(filepath.Join(c.configs["b"].DataDir, "events.jsonl")); !bytes.Contains(text, []byte(`"for=1m0s","outcome":"done"`)) {
			return fmt.Errorf("b has only %s", text)
		}
		return nil
	})
	for _, n := range c.nodes {
		n.stop()
	}
	c.start(c.configs["b"])
	list, err := c.at("b").Events(deadline(t), adminapi.EventsRequest{})
	if must(t, err); !slices.ContainsFunc(list.Events, func(e adminapi.Event) bool {
		e.ID, e.Time, e.From = "", time.Time{}, ""
		return e == want
	}) {
		t.Errorf("got %v", list)
	}
}
