//go:build e2e

package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPrefetchSendsNoLoginToASubmitterWhoHasLostItsGrant(t *testing.T) {
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password == "new" {
			t.Error("the registry that the submitter chose was sent the new password")
		}
		w.Header().Set("WWW-Authenticate", "Basic")
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer registry.Close()
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=1", "--tls")
	deployer := sh.withEnv("CELLSTONE_TOKEN=" + sh.ok("token", "create", "deployer", "--role=jobs").field("token"))
	sh.withStdin("shop:old").ok("secret", "put", "login", "--job=shop", "--submitter=deployer")
	shop := fmt.Sprintf("{name: shop, retries: 0, image_login: login, image: '%s/shop@sha256:%s'}", registry.Listener.Addr(), strings.Repeat("0", 64))
	prefetch := []string{"loan", "create", "peak", "--nodes=1", "--for=1h", "--prefetch=shop"}
	deployer.withStdin(shop).ok("job", "run", "-")
	sh.ok("job", "stop", "shop") // Where no node runs images, it would stay queued.
	sh.run(prefetch...).says("refuses the login")

	sh.withStdin("shop:new").ok("secret", "put", "login", "--job=shop")
	sh.run(prefetch...).says("not granted to jobs that the token deployer submits")

	sh.withStdin("shop:admins").ok("secret", "put", "login")
	changed := strings.Replace(shop, "{", "{priority: 1, ", 1) // The same file would leave the deployer's job as it is.
	sh.withStdin(changed).ok("job", "run", "-")
	sh.run(prefetch...).says("refuses the login")
}
