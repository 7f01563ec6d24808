package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

// startSecureFleet starts a directory of one node, d, and the cell east-1 of a, b and c. All speak TLS.
func startSecureFleet(t *testing.T, authority string, credentialsOf *secureCell) *secureCell {
	c := &secureCell{t: t, pin: credentialsOf.pin, admin: credentialsOf.admin, join: credentialsOf.join}
	c.nodes, c.configs = map[string]*testNode{}, map[string]node.Config{}
	directory := configOf("d", t.TempDir())
	directory.Cell = fleet.DirectoryCell
	directory.Access = credentials.Settings{Authority: authority}
	c.start(directory)
	eventually(t, c.at("d").Init)
	for _, name := range []string{"a", "b", "c"} {
		cfg := configOf(name, t.TempDir())
		if name != "a" {
			cfg.Join = []string{c.nodes["a"].addr}
		}
		cfg.Directory = []string{c.nodes["d"].addr}
		cfg.Access = credentials.Settings{JoinToken: c.join}
		c.start(cfg)
	}
	eventually(t, c.at("a").Init)
	eventually(t, func(ctx context.Context) error {
		return c.at("a").CreateTable(ctx, adminapi.TableSpec{Name: "default", Replicas: 3})
	})
	return c
}

func TestFleetsThatShareAnAuthorityStayApart(t *testing.T) {
	t.Parallel()
	dir, now := t.TempDir(), time.Now()
	authority, _, err := ca.Init(dir, now)
	must(t, err)
	shared := &secureCell{pin: authority.Pin()}
	shared.admin, err = authority.AdminToken(dir, now)
	must(t, err)
	shared.join, err = authority.JoinToken(dir, now, now.Add(time.Hour))
	must(t, err)
	shop, staging := startSecureFleet(t, dir, shared), startSecureFleet(t, dir, shared)
	for _, c := range []*secureCell{shop, staging} {
		table := c.table(c.admin, "default")
		eventually(t, func(ctx context.Context) error {
			_, err := table.Put(ctx, "key", []byte("untouched"))
			return err
		})
		for name := range c.nodes {
			eventually(t, func(context.Context) error {
				_, err := os.Stat(filepath.Join(c.configs[name].DataDir, "fleet-id.json"))
				return err
			})
		}
	}
	shopsToken := access.Mint(rand.Text(), shop.pin)
	shop.everywhere(func(ctx context.Context) (adminapi.TokenChange, error) {
		return shop.at("d").CreateToken(ctx, adminapi.TokenRequest{Name: "shop", Roles: []string{"admin"}, Hash: access.Hash(shopsToken)})
	})

	staging.nodes["c"].stop()
	restarted, newcomer := staging.configs["c"], staging.joiner("e", staging.join)
	for who, cfg := range map[string]node.Config{"a node that restarts": restarted, "a new node": newcomer} {
		cfg.Directory = []string{shop.nodes["d"].addr}
		if err := node.Run(deadline(t), cfg); !errors.Is(err, node.ErrBadConfig) || !strings.Contains(err.Error(), "--directory") {
			t.Errorf("%s with the other fleet's directory ended with %v", who, err)
		}
	}
	newcomer.Directory = restarted.Directory
	if err := node.Run(deadline(t), newcomer); !errors.Is(err, node.ErrBadConfig) {
		t.Errorf("a node that holds the other fleet's tokens ended with %v", err)
	}

	staging.start(restarted)
	eventually(t, func(ctx context.Context) error { return staging.at("c").Ready(ctx, "c") })
	for name, n := range staging.nodes {
		if _, err := (adminapi.Client{Addr: n.addr, Token: shopsToken}).Status(deadline(t)); err == nil {
			t.Errorf("%s of staging takes a token of the shop", name)
		}
	}
	checkUntouched(t, shop.table(shop.admin, "default"))
	checkUntouched(t, staging.table(staging.admin, "default"))
}

// Another cell of the same name may have taken over an address that the node knows.
func TestANodeNamesItsOwnCellAndFleetWhenItCallsThem(t *testing.T) {
	t.Parallel()
	advertised, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer advertised.Close()
	context.AfterFunc(deadline(t), func() { advertised.Close() })
	cfg := configOf("a", usedFolder(t))
	cfg.Advertise = advertised.Addr().String()
	start(t, cfg)
	for {
		conn, err := advertised.Accept()
		must(t, err)
		hello, err := wire.ReadHello(conn)
		conn.Close()
		if err == nil && hello.Purpose == wire.ForAgent {
			if hello.CellID == "" || hello.Fleet == "" {
				t.Errorf("its hello is %+v", hello)
			}
			return
		}
	}
}

func TestANodeRefusesTheCallsOfAnotherFleet(t *testing.T) {
	t.Parallel()
	n := start(t, configOf("a", t.TempDir()))
	eventually(t, n.admin().Init)
	eventually(t, func(ctx context.Context) error {
		conn, err := wire.Connect(ctx, wire.DialTCP, n.addr, wire.Hello{Purpose: wire.ForAgent, Token: nodeSecret})
		if err == nil {
			conn.Close()
		}
		return err
	})
	_, err := wire.Connect(deadline(t), wire.DialTCP, n.addr, wire.Hello{Purpose: wire.ForAgent, Token: nodeSecret, Fleet: "other"})
	if r, ok := errors.AsType[*wire.Rejection](err); !ok || r.Code != wire.RejectWrongNode {
		t.Errorf("a hello of another fleet got %v", err)
	}
	req, err := adminapi.Client{Addr: n.addr, Token: nodeSecret}.NewRequest(deadline(t), credentials.MethodTell.Name, struct{}{})
	must(t, err)
	req.Header.Set(adminapi.FleetHeader, "other")
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusConflict {
		t.Errorf("the gossip of another fleet got %s", resp.Status)
	}
}
