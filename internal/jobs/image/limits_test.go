package image

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

func unpackOne(t *testing.T, archive []byte) error {
	source, _ := imageOfLayers(t, v1.Config{}, archive)
	_, _, err := openStore(t).Fetch(t.Context(), source)
	return err
}

// sparseArchive is what `tar --sparse` makes of a file that is one hole. Package tar cannot write that.
func sparseArchive(t *testing.T, size int) []byte {
	const checksumAt, typeAt, realSizeAt = 148, 156, 483
	packed := archiveOf(t, tar.Header{Name: "lastlog", Format: tar.FormatGNU})
	packed[typeAt] = tar.TypeGNUSparse
	copy(packed[realSizeAt:], fmt.Sprintf("%011o", size))
	copy(packed[checksumAt:], "        ")
	sum := 0
	for _, b := range packed[:512] {
		sum += int(b)
	}
	copy(packed[checksumAt:], fmt.Sprintf("%06o\x00", sum))
	return packed
}

func TestASmallArchiveCannotOutgrowTheCache(t *testing.T) {
	var deep []tar.Header
	for i := range 20 {
		deep = append(deep, tar.Header{Name: fmt.Sprint(i, strings.Repeat("/a", 20))})
	}
	for name, packed := range map[string][]byte{"a sparse file": sparseArchive(t, 8<<20), "unlisted folders": archiveOf(t, deep...)} {
		err := unpackOne(t, packed)
		if err == nil || !strings.Contains(err.Error(), "larger than") {
			t.Errorf("%s: unpacking ended with %v", name, err)
		}
	}
}

func TestAPathThatNoProgramCouldOpenIsRefused(t *testing.T) {
	packed := archiveOf(t, tar.Header{Name: strings.Repeat(strings.Repeat("a", 99)+"/", 50) + "file"})
	if err := unpackOne(t, packed); err == nil || !strings.Contains(err.Error(), "too long") {
		t.Errorf("unpacking ended with %v", err)
	}
}

func TestAManifestOfEmptyObjectsTakesLittleMemory(t *testing.T) {
	text := []byte(`{"manifests":[` + strings.Repeat("{},", 1<<20) + "{}]}")
	digest, _, _ := v1.SHA256(bytes.NewReader(text))
	dir := t.TempDir()
	must(t, layout.Path(dir).WriteBlob(digest, io.NopCloser(bytes.NewReader(text))))
	must(t, os.WriteFile(filepath.Join(dir, "index.json"), text, 0o600))
	s := openStore(t)
	s.cfg.Size = 1 << 30

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, pinning := Pin(t.Context(), Source{Ref: LayoutScheme + dir}, os.Open)
	_, _, fetching := s.Fetch(t.Context(), Source{Ref: LayoutScheme + dir + "@" + digest.String()})
	runtime.ReadMemStats(&after)
	if pinning == nil || fetching == nil {
		t.Fatal("it was accepted")
	}
	if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > 64 || len(pinning.Error()) > 2000 {
		t.Errorf("refusing it took %d MiB, and a message of %d bytes", used, len(pinning.Error()))
	}
}

// Two repositories of a registry share cache entries, and one job has named the wrong one.
func TestOneJobsWrongRepositoryDoesNotFailAnotherJob(t *testing.T) {
	asked := make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	images := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v2/shpo/") {
			noteAsked()
			time.Sleep(100 * time.Millisecond) // The other job joins this fetch, or else meets its remembered failure.
		}
		images.ServeHTTP(w, r)
	}))
	defer server.Close()
	local, _ := imageOf(t, tar.Header{Name: "file"})
	folder, _, _ := local.layout()
	digest, _ := local.digest()
	image, err := layout.Path(folder).Image(digest)
	must(t, err)
	in := func(repository string) Source {
		return Source{Ref: fmt.Sprintf("%s/%s@%s", server.Listener.Addr(), repository, digest)}
	}
	ref, err := name.ParseReference(in("shop").Ref, name.StrictValidation)
	must(t, err)
	must(t, remote.Write(ref, image))

	s := openStore(t)
	var mistaken sync.WaitGroup
	defer mistaken.Wait()
	mistaken.Go(func() {
		s.Fetch(t.Context(), in("shpo"))
		noteAsked()
	})
	<-asked
	_, _, err = s.Fetch(t.Context(), in("shop"))
	must(t, err)
}
