//go:build e2e

package main

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/health" // It makes a channel obey healthCheckConfig.
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
)

func TestTheConventionsOfHTTPAndGRPC(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=0")
	endpoints := sh.ok("endpoints").object()
	addr, token := endpoints["grpc"].(string), endpoints["token"].(string)
	sh.awaitPage("http://"+addr+"/readyz", "", http.StatusOK, "")

	sh.subtest("no call goes to a web proxy", func(sh shell) {
		proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { sh.t.Errorf("the proxy got %s", r.URL) }))
		defer proxy.Close()
		// Go never sends a loopback address or the exact name localhost to a proxy.
		sh = sh.withEnv("http_proxy="+proxy.URL, "HTTP_PROXY="+proxy.URL, "no_proxy=", "NO_PROXY=",
			"CELLSTONE_TOKEN="+token, "CELLSTONE_ADDR="+strings.Replace(addr, "127.0.0.1", "LOCALHOST", 1))
		for _, line := range []string{"put k v", "status", "job list", "events", "backup create " + filepath.Join(sh.t.TempDir(), "backup")} {
			sh.ok(append(strings.Fields(line), "--timeout=1m")...)
		}
	})

	t.Run("gRPC's health service", func(t *testing.T) {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(
			`{"loadBalancingConfig": [{"round_robin": {}}], "healthCheckConfig": {"serviceName": ""}}`))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		checker := healthpb.NewHealthClient(conn)
		if resp, err := checker.Check(t.Context(), new(healthpb.HealthCheckRequest)); resp.GetStatus() != healthpb.HealthCheckResponse_SERVING {
			t.Errorf("a check gave %v, %v", resp, err)
		}
		if _, err := checker.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
			t.Errorf("a check of another service gave %v", err)
		}
		signed := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		for method, want := range map[string]codes.Code{
			cellstonev1connect.StoreServiceGetProcedure: codes.OK,
			"/cellstone.v1.StoreService/Other":          codes.Unimplemented,
			"/other.v1.Service/Get":                     codes.Unimplemented,
		} {
			if err := conn.Invoke(signed, method, &pb.GetRequest{Key: "k"}, new(pb.GetResponse)); status.Code(err) != want {
				t.Errorf("%s gave %v", method, err)
			}
		}
	})

	t.Run("statuses and headers", func(t *testing.T) {
		const get, admin = "POST " + cellstonev1connect.StoreServiceGetProcedure, "POST /admin/v1/lookup"
		for _, c := range []struct {
			request string
			sent    http.Header
			status  int
			header  string
		}{
			{"OPTIONS /readyz", nil, http.StatusOK, "Cache-Control: no-store"},
			{"HEAD /livez", nil, http.StatusOK, ""},
			{"DELETE /readyz", nil, http.StatusMethodNotAllowed, "Allow: GET, HEAD, OPTIONS"},
			{"GET /favicon.ico", nil, http.StatusNotFound, ""},
			{"GET /console", nil, http.StatusUnauthorized, "WWW-Authenticate: Bearer"},
			{get, nil, http.StatusUnauthorized, "WWW-Authenticate: Bearer"},
			{get, nil, http.StatusUnauthorized, "Cellstone-Code: unauthenticated"},
			{admin, nil, http.StatusUnauthorized, "Content-Type: application/json"},
			{get, http.Header{"Authorization": {"bearer  " + token}}, http.StatusOK, ""},
			{get, http.Header{"Authorization": {"Bearer " + token}, "Cellstone-Request-Id": {"r"}}, http.StatusBadRequest, "Cellstone-Outcome: invalid"},
		} {
			method, path, _ := strings.Cut(c.request, " ")
			req, _ := http.NewRequest(method, "http://"+addr+path, strings.NewReader(`{"key": "k"}`))
			if c.sent != nil {
				req.Header = c.sent
			}
			req.Header.Set("Content-Type", "application/json")
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				t.Fatal(err)
			}
			resp.Body.Close()
			if name, want, _ := strings.Cut(c.header, ": "); resp.StatusCode != c.status || resp.Header.Get(name) != want {
				t.Errorf("%s: got %s with %v, want %d with %q", c.request, resp.Status, resp.Header, c.status, c.header)
			}
		}
	})
}
