package node_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// The key's leader is at one end of two of the three links, and Raft has no reason to move it.
func TestJSONAndRedisAreServedAtBothEndsOfACutLink(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for connections to fall silent")
	}
	c := startSecureCell(t)
	rules, faults := fault.Rules{Names: map[string]string{}}, filepath.Join(t.TempDir(), "faults.json")
	must(t, fault.Write(faults, rules))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.pin.Config()}}
	defer web.CloseIdleConnections()
	awaitServed := func(name string) {
		addr := c.nodes[name].addr
		eventually(t, func(ctx context.Context) error {
			body := strings.NewReader(`{"key": "other", "value": "v"}`)
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+"/cellstone.v1.StoreService/Put", body)
			req.Header.Set("Authorization", "Bearer "+c.admin)
			req.Header.Set("Content-Type", "application/json")
			resp, err := web.Do(req)
			if err != nil {
				return fmt.Errorf("JSON at %s with the cuts %v: %w", name, rules.Cuts, err)
			}
			resp.Body.Close()
			word, conn := askRedis(t, wire.Secured(wire.DialTCP, c.pin.Config()), addr, c.admin, "EXISTS key")
			conn.Close()
			if resp.StatusCode != http.StatusOK || word != ":1" {
				return fmt.Errorf("at %s with the cuts %v, JSON got %s and Redis %s", name, rules.Cuts, resp.Status, word)
			}
			return nil
		})
	}
	awaitSettled := func() {
		_, err := adminapi.Finder{Addrs: []string{c.nodes["a"].addr}, Token: c.admin}.Await(deadline(t), adminapi.Settled(3), func(string) {})
		must(t, err)
	}
	for _, name := range []string{"a", "b", "c"} {
		awaitSettled()
		cfg := c.configs[name]
		cfg.Listen = c.nodes[name].addr
		cfg.FaultsFile = faults
		rules.Names[cfg.Listen] = name
		c.nodes[name].stop()
		c.start(cfg)
		awaitServed(name)
	}
	for _, ends := range [][]string{{"a", "b"}, {"b", "c"}, {"c", "a"}} {
		awaitSettled()
		rules.Cuts = []fault.Cut{{Nodes: ends[:1], From: ends[1:]}}
		must(t, fault.Write(faults, rules))
		awaitServed(ends[0])
		awaitServed(ends[1])
		rules.Cuts = nil
		must(t, fault.Write(faults, rules))
	}
}
