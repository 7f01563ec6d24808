//go:build e2e

package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"golang.org/x/crypto/bcrypt"

	"github.com/cellstone/cellstone/internal/lab/testimage"
)

const registryPassword = "open-sesame-7731"

// A registry is the real program, behind a proxy on loopback that counts the blobs which it serves.
type registry struct {
	*httptest.Server
	blobs atomic.Int64
}

func (sh shell) startRegistry() *registry {
	dir := scratch(sh.t) // A socket's path must be short.
	hash, err := bcrypt.GenerateFromPassword([]byte(registryPassword), bcrypt.MinCost)
	sh.must(err)
	sh.must(os.WriteFile(dir+"/users", append([]byte("shop:"), hash...), 0o600))
	sh.must(os.WriteFile(dir+"/config.yml", fmt.Appendf(nil, `{version: 0.1, storage: {filesystem: {rootdirectory: %[1]s}},
  http: {net: unix, addr: %[1]s/socket, relativeurls: true}, auth: {htpasswd: {realm: test, path: %[1]s/users}}}`, dir), 0o600))
	cmd := exec.CommandContext(sh.t.Context(), "sh", "-c", `exec "$(command -v docker-registry || echo registry)" serve "$0"`, dir+"/config.yml")
	sh.must(cmd.Start())
	sh.t.Cleanup(func() { cmd.Wait() })
	sh.eventually("the registry listens", func() bool { _, err := os.Stat(dir + "/socket"); return err == nil })
	r := new(registry)
	r.Server = httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", dir+"/socket") }},
		Rewrite: func(req *httputil.ProxyRequest) {
			if req.Out.URL.Scheme, req.Out.URL.Host = "http", "registry"; req.In.Method == http.MethodGet && strings.Contains(req.In.URL.Path, "/blobs/") {
				r.blobs.Add(1)
			}
		},
	})
	sh.t.Cleanup(r.Close)
	return r
}

func (r *registry) ref(tag string) string { return r.Listener.Addr().String() + "/shop:" + tag }

func (r *registry) push(sh shell, tag string, image v1.Image) {
	ref, err := name.ParseReference(r.ref(tag))
	sh.must(err)
	sh.must(remote.Write(ref, image, remote.WithAuth(&authn.Basic{Username: "shop", Password: registryPassword})))
}

// shellImage has this machine's sh, cat and sleep. Its second layer deletes /old, and replaces /version.
func (sh shell) shellImage(architecture string) v1.Image {
	files := testimage.Files{"old": nil, "version": []byte("1")}
	for _, program := range []string{"sh", "cat", "sleep"} {
		path, err := exec.LookPath(program)
		sh.must(err)
		sh.must(files.AddProgram("bin/"+program, path))
	}
	config := v1.Config{Env: []string{"FROM_IMAGE=yes"}, Entrypoint: []string{"sh", "-c"}, Cmd: []string{"echo its own command"}}
	image, err := testimage.New(architecture, config, files, testimage.Files{".wh.old": nil, "version": []byte("2")})
	sh.must(err)
	return image
}
