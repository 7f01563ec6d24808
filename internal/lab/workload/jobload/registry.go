package jobload

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/cellstone/cellstone/internal/lab/testimage"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
)

const programInImage = "/cellstone"

// A Registry serves the probe's image on loopback.
type Registry struct {
	Image string      // It has the digest, so a job that names it is accepted while the registry is down.
	Down  atomic.Bool // While it is set, every request loses its connection.

	server *httptest.Server
}

// StartRegistry makes an image of the cellstone program. The default is the running one.
func StartRegistry(binary string) (*Registry, error) {
	r, images := new(Registry), registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	r.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if r.Down.Load() {
			panic(http.ErrAbortHandler)
		}
		images.ServeHTTP(w, req)
	}))
	if err := r.push(binary); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Registry) push(binary string) error {
	image, err := imageOf(binary)
	if err != nil {
		return err
	}
	digest, err := image.Digest()
	if err != nil {
		return err
	}
	r.Image = r.server.Listener.Addr().String() + "/probe@" + digest.String()
	ref, err := name.ParseReference(r.Image)
	if err != nil {
		return err
	}
	return remote.Write(ref, image)
}

func imageOf(binary string) (_ v1.Image, err error) {
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	files := testimage.Files{}
	if err := files.AddProgram(programInImage, binary); err != nil {
		return nil, err
	}
	return testimage.New(runtime.GOARCH, v1.Config{Env: []string{canary.ImageVariable + "=1"}}, files)
}

// Close stops the registry for good.
func (r *Registry) Close() error {
	r.server.Close()
	return nil
}
