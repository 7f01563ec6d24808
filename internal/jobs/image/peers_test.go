package image

import (
	"archive/tar"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// serveImage starts a registry that has one image. From then on, meddle sees each request first, and may answer it.
func serveImage(t *testing.T, meddle func(http.ResponseWriter, *http.Request, http.Handler) (answered bool)) Source {
	var pushed atomic.Bool
	images := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !pushed.Load() || !meddle(w, r, images) {
			images.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	local, _ := imageOf(t, tar.Header{Name: "file"})
	folder, _, _ := local.layout()
	digest, _ := local.digest()
	image, err := layout.Path(folder).Image(digest)
	must(t, err)
	ref, err := name.ParseReference(server.Listener.Addr().String() + "/shop@" + digest.String())
	must(t, err)
	must(t, remote.Write(ref, image))
	pushed.Store(true)
	return Source{Ref: ref.String()}
}

// openCell returns stores that are each other's peers.
func openCell(t *testing.T, nodes int) (stores []*Store) {
	var addrs []string
	for i := range nodes {
		server := httptest.NewUnstartedServer(nil)
		addrs = append(addrs, server.Listener.Addr().String())
		cfg := openStore(t).cfg
		cfg.Peers = Peers{
			Self:  addrs[i],
			Addrs: func() []string { return slices.Delete(slices.Clone(addrs), i, i+1) },
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			},
		}
		stores = append(stores, Open(t.Context(), cfg))
		server.Config.Handler = stores[i]
		server.Start()
		t.Cleanup(server.Close)
	}
	return stores
}

// Only a leaf of the tree has the image, as when the root has lost its disk.
func TestWhileTheRegistryIsDownAnyNodeThatHasAnImageServesIt(t *testing.T) {
	stores := openCell(t, 4)
	var down atomic.Bool
	source := serveImage(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
		if down.Load() {
			w.WriteHeader(http.StatusInsufficientStorage) // The library does not wait to retry this one.
		}
		return down.Load()
	})
	digest, _ := source.digest()
	leaf := stores[slices.IndexFunc(stores, func(s *Store) bool {
		return ancestors(s.cfg.Peers.Self, s.cfg.Peers.Addrs(), Blob{source, digest, true}.key()) != nil
	})]
	peers := leaf.cfg.Peers.Addrs
	leaf.cfg.Peers.Addrs = nil
	_, _, err := leaf.Fetch(t.Context(), source)
	must(t, err)
	leaf.cfg.Peers.Addrs = peers

	down.Store(true)
	for _, s := range stores {
		_, _, err := s.Fetch(t.Context(), source)
		must(t, err)
	}
	source.Login = "other:login"
	if _, _, err := leaf.Fetch(t.Context(), source); err == nil || !strings.Contains(err.Error(), ErrNoAnswer.Error()) {
		t.Errorf("with another login, the fetch ended with %v", err)
	}
}
