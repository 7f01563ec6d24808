package node_test

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

const year = 365 * 24 * time.Hour

// restartWithClock restarts a node of a cell that speaks TLS, with its wall clock off by offset.
func (c *secureCell) restartWithClock(name string, offset time.Duration) {
	c.nodes[name].stop()
	c.start(c.configWithClock(name, offset))
}

// configWithClock returns the settings for a node's next run, at the same address and with a clock off by offset.
func (c *secureCell) configWithClock(name string, offset time.Duration) node.Config {
	cfg := c.configs[name]
	cfg.Listen = c.nodes[name].addr
	cfg.FaultsFile = filepath.Join(c.t.TempDir(), "faults.json")
	must(c.t, fault.Write(cfg.FaultsFile, fault.Rules{Clocks: map[string]time.Duration{name: offset}}))
	return cfg
}

// awaitOffset waits until a node answers over TLS, and says by how much its own clock is wrong.
func (c *secureCell) awaitOffset(name string, offset time.Duration) {
	eventually(c.t, func(ctx context.Context) error {
		status, err := c.at(name).Status(ctx)
		if err != nil {
			return err
		}
		for _, n := range status.Nodes {
			if n.Name == name && (n.ClockOffset.Duration()-offset).Abs() < time.Second {
				return nil
			}
		}
		return fmt.Errorf("status does not give %s an offset of %v: %+v", name, offset, status.Nodes)
	})
}

// A year either way, every certificate seems to have expired or not to be valid yet.
func TestANodeThatStartsWithAWrongClockRejoinsOverTLS(t *testing.T) {
	for role, name := range map[string]string{"signer": "a", "other": "b"} {
		for _, offset := range []time.Duration{year, -year} {
			t.Run(fmt.Sprint(role, offset), func(t *testing.T) {
				c := startSecureCell(t)
				c.restartWithClock(name, offset)
				c.awaitOffset(name, offset)
				eventually(t, func(context.Context) error {
					creds := c.creds(name)
					if creds.Provisional() || time.Until(creds.Expires()) > 90*24*time.Hour {
						return errors.New("its certificate is not dated by the cell time")
					}
					return nil
				})
			})
		}
	}
}

// credentialsWithLifetime returns a new certificate for a node, which has expired if lifetime is negative.
func (c *secureCell) credentialsWithLifetime(name string, lifetime time.Duration) *ca.Credentials {
	authority, err := ca.Load(c.configs["a"].Access.Authority)
	must(c.t, err)
	key := ca.NewKey()
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	must(c.t, err)
	chain, err := authority.Sign(ca.Request{Node: c.creds(name).Identity().Name, Key: public}, 0, time.Now(), lifetime)
	must(c.t, err)
	creds, err := ca.NewCredentials(key, chain)
	must(c.t, err)
	return creds
}

func TestAnExpiredCertificateIsRefusedOnceTheTimeIsAgreed(t *testing.T) {
	c := startSecureCell(t)
	callWithLifetime := func(lifetime time.Duration) error {
		creds := c.credentialsWithLifetime("c", lifetime)
		conn, err := wire.Connect(t.Context(), c.dialAs(creds), c.nodes["b"].addr, wire.Hello{Purpose: wire.ForAgent})
		if err == nil {
			conn.Close()
		}
		return err
	}
	must(t, callWithLifetime(time.Hour))
	eventually(t, func(context.Context) error {
		if callWithLifetime(-time.Minute) == nil {
			return errors.New("a certificate that expired a minute ago was accepted")
		}
		return nil
	})
}

func (c *secureCell) stopAll() {
	for _, n := range c.nodes {
		n.stop()
	}
}

// waitSpy reports when a node says that it is waiting for other nodes before it starts.
type waitSpy struct {
	slog.Handler
	waiting chan<- struct{}
}

func (waitSpy) Enabled(context.Context, slog.Level) bool { return true }

func (s waitSpy) Handle(_ context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "waiting for") {
		select {
		case s.waiting <- struct{}{}:
		default:
		}
	}
	return nil
}

// launch starts a node without waiting for it to listen. It returns a channel that says when the node waits for other
// nodes, and one that gets the error with which the node ends.
func (c *secureCell) launch(cfg node.Config) (waiting <-chan struct{}, ended <-chan error) {
	waits := make(chan struct{}, 1)
	result := make(chan error, 1)
	cfg.Logger = slog.New(waitSpy{slog.DiscardHandler, waits})
	var running sync.WaitGroup
	running.Go(func() { result <- node.Run(c.t.Context(), cfg) })
	c.t.Cleanup(running.Wait)
	return waits, result
}

// After a power cut, the node that is up first has nobody to tell it that its certificate has not expired.
func TestACellRestartsThoughItsFirstNodeIsAYearAhead(t *testing.T) {
	for _, keepsJoinToken := range []bool{true, false} {
		t.Run(fmt.Sprint("join token ", keepsJoinToken), func(t *testing.T) {
			c := startSecureCell(t)
			c.stopAll()
			cfg := c.configWithClock("b", year)
			if !keepsJoinToken {
				cfg.Access.JoinToken = ""
			}
			waiting, ended := c.launch(cfg)
			select {
			case <-waiting:
			case err := <-ended:
				t.Fatalf("the node gave up: %v", err)
			}
			c.start(c.configWithClock("a", 0))
			c.start(c.configWithClock("c", 0))
			c.awaitOffset("b", year)
			table := c.table(c.admin, "default")
			eventually(t, func(ctx context.Context) error {
				_, err := table.Put(ctx, "key", []byte("again"))
				return err
			})
		})
	}
}

func TestANodeWhoseCertificateHasReallyExpiredNeedsAJoinToken(t *testing.T) {
	c := startSecureCell(t)
	c.nodes["b"].stop()
	c.nodes["c"].stop()
	cfg := c.configWithClock("b", 0)
	expired := c.credentialsWithLifetime("b", -time.Minute)
	must(t, expired.Save(filepath.Join(cfg.DataDir, "node.pem")))

	withoutToken := cfg
	withoutToken.Access.JoinToken = ""
	_, ended := c.launch(withoutToken)
	select {
	case err := <-ended:
		if err == nil || !strings.Contains(err.Error(), "its certificate expired") {
			t.Fatalf("without a join token, the node ended with %v", err)
		}
	case <-deadline(t).Done():
		t.Fatal("without a join token, the node did not give up")
	}

	c.start(cfg)
	if end := c.creds("b").Expires(); end.Before(time.Now()) {
		t.Errorf("with a join token, the node kept a certificate that ended at %v", end)
	}
}

// A client gives up on a token that is refused as wrong, and tries again if the node is only not ready.
func TestANodeThatDoesNotKnowTheTimeCallsNoTokenExpired(t *testing.T) {
	c := startSecureCell(t)
	token := c.token("shop", 24*time.Hour, "write:default")
	c.stopAll()
	c.start(c.configWithClock("a", year))
	hello := wire.Hello{Purpose: wire.ForClient, Token: token}
	_, err := wire.Connect(deadline(t), wire.DialTCP, c.nodes["a"].addr, hello)
	rejection, rejected := errors.AsType[*wire.Rejection](err)
	if !rejected || rejection.Code != wire.RejectNotReady {
		t.Errorf("a valid token got %v", err)
	}
}

// After a power cut, the node that is up first has no cell time for as long as it is alone.
func TestANodeWithoutTheCellTimeRefusesAnExpiredCertificate(t *testing.T) {
	for name, first := range map[string]struct {
		node   string
		offset time.Duration
	}{
		"a right clock":         {"b", 0},
		"70 days ahead":         {"b", 70 * 24 * time.Hour},
		"a year behind":         {"b", -year},
		"a signer":              {"a", 0},
		"a signer a year ahead": {"a", year},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSecureCell(t)
			expired := c.credentialsWithLifetime("c", -time.Minute)
			c.stopAll()
			c.start(c.configWithClock(first.node, first.offset))
			hello := wire.Hello{Purpose: wire.ForAgent}
			conn, err := wire.Connect(deadline(t), c.dialAs(expired), c.nodes[first.node].addr, hello)
			if err == nil {
				conn.Close()
			}
			if _, answered := errors.AsType[*wire.Rejection](err); err == nil || answered {
				t.Errorf("a certificate that expired a minute ago got through the handshake: %v", err)
			}
		})
	}
}

// The node with the wrong clock is up first, so it finds nobody to ask for the time as it starts.
func TestACellRestartsThoughItsSignerIsUpFirstWithAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{year, -year} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			c := startSecureCell(t)
			c.stopAll()
			c.start(c.configWithClock("a", offset))
			c.start(c.configWithClock("b", 0))
			c.start(c.configWithClock("c", 0))
			c.awaitOffset("a", offset)
			table := c.table(c.admin, "default")
			eventually(t, func(ctx context.Context) error {
				_, err := table.Get(ctx, "key")
				return err
			})
		})
	}
}

// After a power cut, a node whose certificate has really expired asks a peer that has just started too. If that peer
// let it in, it would keep the certificate, and be refused for good once the time was agreed.
func TestANodeWithAnExpiredCertificateAndAJoinTokenNeedsOneStart(t *testing.T) {
	c := startSecureCell(t)
	c.stopAll()
	cfg := c.configWithClock("b", 0)
	must(t, c.credentialsWithLifetime("b", -time.Minute).Save(filepath.Join(cfg.DataDir, "node.pem")))
	cfg.Join = []string{c.nodes["a"].addr, c.nodes["c"].addr}
	c.start(c.configWithClock("c", 0))
	waiting, ended := c.launch(cfg)
	select {
	case <-waiting:
	case err := <-ended:
		t.Fatalf("the node gave up: %v", err)
	case <-deadline(t).Done():
		t.Fatal("the node did not wait for a signer")
	}
	c.start(c.configWithClock("a", 0)) // The signer.
	eventually(t, func(context.Context) error {
		if end := c.creds("b").Expires(); end.Before(time.Now()) {
			return fmt.Errorf("the signer is up, and b still has a certificate that ended at %v", end)
		}
		return nil
	})
}
