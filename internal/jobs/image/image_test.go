package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t *testing.T) *Store {
	return Open(t.Context(), Config{Dir: t.TempDir(), Size: 1 << 20, BootID: "boot", Open: os.Open, Room: func() error { return nil }})
}

// imageOf writes a layout with one layer, whose files hold zeros. It also returns the path of that layer.
func imageOf(t *testing.T, files ...tar.Header) (_ Source, layerPath string) {
	return imageOfLayers(t, v1.Config{}, archiveOf(t, files...))
}

func archiveOf(t *testing.T, files ...tar.Header) []byte {
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	for _, h := range files {
		must(t, archive.WriteHeader(&h))
		archive.Write(make([]byte, h.Size))
	}
	must(t, archive.Close())
	return packed.Bytes()
}

func imageOfLayers(t *testing.T, config v1.Config, archives ...[]byte) (_ Source, lastLayerPath string) {
	image, _ := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, Config: config})
	var digest v1.Hash
	for _, archive := range archives {
		var packed bytes.Buffer
		zipper := gzip.NewWriter(&packed)
		zipper.Write(archive)
		must(t, zipper.Close())
		layer := static.NewLayer(packed.Bytes(), types.DockerLayer)
		image, _ = mutate.AppendLayers(image, layer)
		digest, _ = layer.Digest()
	}
	dir, err := layout.Write(t.TempDir(), empty.Index)
	must(t, errors.Join(err, dir.AppendImage(image)))
	ref, err := Pin(t.Context(), Source{Ref: LayoutScheme + string(dir)}, os.Open)
	must(t, err)
	return Source{Ref: ref}, filepath.Join(string(dir), "blobs/sha256", digest.Hex)
}

func TestNoLayerWritesOutsideItsRoot(t *testing.T) {
	outside := t.TempDir()
	victim := filepath.Join(outside, "victim")
	must(t, os.WriteFile(victim, []byte("whole"), 0o600))
	link := func(to string) tar.Header { return tar.Header{Typeflag: tar.TypeSymlink, Name: "link", Linkname: to} }
	up := strings.Repeat("../", 20)
	for name, files := range map[string][]tar.Header{
		"dots":                 {{Name: up + victim, Size: 1}},
		"through a link":       {link(outside), {Name: "link/victim", Size: 1}},
		"through dots in link": {link(up + outside), {Name: "link/new/file", Size: 1}},
		"over a link":          {link(victim), {Name: "link", Size: 1, Mode: 0o777}},
		"a hard link":          {{Typeflag: tar.TypeLink, Name: "file", Linkname: up + victim}, {Name: "file", Size: 1}},
		"a whiteout":           {link(outside), {Name: "link/.wh.victim"}},
		"an opaque marker":     {link(outside), {Name: "link/.wh..wh..opq"}},
	} {
		source, _ := imageOf(t, files...)
		_, _, err := openStore(t).Fetch(t.Context(), source)
		left, _ := os.ReadDir(outside)
		mustFail := name == "dots" || name == "a hard link" // A symbolic link leads to the same path inside the image.
		if text, _ := os.ReadFile(victim); len(left) != 1 || string(text) != "whole" || (err != nil) != mustFail {
			t.Errorf("%s: the folder outside has %v and %q, and the fetch ended with %v", name, left, text, err)
		}
	}
}

func TestABadLayerIsRefusedAndLeavesNothing(t *testing.T) {
	changed, layer := imageOf(t, tar.Header{Name: "file"})
	must(t, os.WriteFile(layer, []byte("something else"), 0o600))
	bomb, _ := imageOf(t, tar.Header{Name: "zeros", Size: 2 << 20})
	for want, source := range map[string]Source{"wrong digest": changed, "larger than": bomb} {
		s := openStore(t)
		if _, _, err := s.Fetch(t.Context(), source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		s.Shrink(0)
		if left, _ := os.ReadDir(s.cfg.Dir); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
}

func TestAnImageIsEvictedOnlyOnceNothingHoldsIt(t *testing.T) {
	s := openStore(t)
	source, _ := imageOf(t, tar.Header{Name: "bin/su", Size: 5, Mode: 0o4700})
	image, release, err := s.Fetch(t.Context(), source)
	must(t, err)
	s.Shrink(0)
	if info, err := os.Stat(image.Root + "/bin/su"); err != nil || info.Mode() != 0o770 {
		t.Errorf("while it is held, its file is %v (%v)", info, err)
	}
	release()
	s.Shrink(0)
	if _, err := os.Stat(image.Root); err == nil {
		t.Error("it was kept after its release")
	}
}

func TestABlobThatAPowerCutDamagedIsFetchedAgain(t *testing.T) {
	s := openStore(t)
	source, _ := imageOf(t, tar.Header{Name: "file"})
	_, _, err := s.Fetch(t.Context(), source)
	must(t, err)
	blobs, _ := filepath.Glob(s.path("*" + blobSuffix))
	for _, blob := range blobs {
		must(t, os.Truncate(blob, 3))
	}
	_, _, err = s.Fetch(t.Context(), source)
	must(t, err)
}

func TestOneNodeOfACellAsksTheRegistryAndNoneServesMany(t *testing.T) {
	var nodes []string
	for i := range 200 {
		nodes = append(nodes, fmt.Sprint("node", i))
	}
	children := map[string]int{}
	for i, self := range nodes {
		children[append(ancestors(self, slices.Delete(slices.Clone(nodes), i, i+1), "blob"), "registry")[0]]++
	}
	for parent, n := range children {
		if n > fanOut || parent == "registry" && n != 1 {
			t.Errorf("%d nodes ask %s", n, parent)
		}
	}
}
