package image

import (
	"archive/tar"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// layerOf takes entries as `ls -F` marks them: d/ is a folder, p| a pipe and l@to a link. h=to is a hard link.
func layerOf(t *testing.T, entries string) []byte {
	var headers []tar.Header
	for _, entry := range strings.Fields(entries) {
		h := tar.Header{Name: entry, Typeflag: tar.TypeReg, Mode: 0o755}
		for mark, kind := range map[string]byte{"|": tar.TypeFifo, "@": tar.TypeSymlink, "=": tar.TypeLink} {
			if name, to, found := strings.Cut(entry, mark); found {
				h.Name, h.Linkname, h.Typeflag = name, to, kind
			}
		}
		if strings.HasSuffix(h.Name, "/") {
			h.Typeflag = tar.TypeDir
		}
		headers = append(headers, h)
	}
	return archiveOf(t, headers...)
}

func listTree(t *testing.T, root string) string {
	var entries []string
	marks := map[fs.FileMode]string{fs.ModeDir: "/", fs.ModeNamedPipe: "|", fs.ModeSymlink: "@"}
	must(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil {
			entries = append(entries, name+marks[entry.Type()])
		}
		return err
	}))
	return strings.Join(entries[1:], " ")
}

func TestATreeIsWhatItsLayersGiveInOrder(t *testing.T) {
	for name, c := range map[string]struct{ layers, want string }{
		"a whiteout":                         {"d/ d/old f, .wh.d", "f"},
		"a whiteout of nothing":              {"f, .wh.g", "f"},
		"a folder made anew":                 {"d/ d/old, .wh.d d/ d/new", "d/ d/new"},
		"with its whiteout last":             {"d/ d/old d/sub/old, d/ d/new d/sub/new .wh.d", "d/ d/new d/sub/ d/sub/new"},
		"a file, and then its whiteout":      {"f, f .wh.f", "f"},
		"an opaque folder":                   {"d/old e, d/new d/.wh..wh..opq", "d/ d/new e"},
		"an opaque root":                     {"d/old e, f .wh..wh..opq", "f"},
		"an opaque folder in a link's place": {"x/kept d@x, d/ d/.wh..wh..opq d/new", "d/ d/new x/ x/kept"},
		"a file in a folder's place":         {"d/old, d, d/ d/new", "d/ d/new"},
		"a hard link to a lower layer":       {"opt/a, opt/b=opt/a, opt/.wh.a", "opt/ opt/b"},
		"a hard link through a link":         {"usr/bin/a bin@/usr/bin, b=bin/a", "b bin@ usr/ usr/bin/ usr/bin/a"},
		"a file below a lower link":          {"usr/bin/ bin@usr/bin, bin/app", "bin@ usr/ usr/bin/ usr/bin/app"},
		"a file below an absolute link":      {"var/run@/run run/ var/run/pid", "run/ run/pid var/ var/run@"},
		"a link that is changed on the way":  {"a/ b/ l@a l/1 l@b l/2", "a/ a/1 b/ b/2 l@"},
		"a pipe":                             {"p|", "p|"},
		"a layer that is repeated":           {"a, .wh.a b, a", "a b"},
		"a loop":                             {"l@l l/f", "too many levels"},
		"a whiteout of a folder above":       {"d/e/f, d/e/.wh...", "invalid"},
	} {
		var layers [][]byte
		for entries := range strings.SplitSeq(c.layers, ",") {
			layers = append(layers, layerOf(t, entries))
		}
		source, _ := imageOfLayers(t, v1.Config{}, layers...)
		if image, _, err := openStore(t).Fetch(t.Context(), source); err != nil {
			if !strings.Contains(err.Error(), " cannot be unpacked: "+c.want) {
				t.Errorf("%s: %v", name, err)
			}
		} else if got := listTree(t, image.Root); got != c.want {
			t.Errorf("%s: the tree has %q, want %q", name, got, c.want)
		}
	}
}

func TestAWorkingFolderThatTheLayersLackCanBeWrittenIn(t *testing.T) {
	source, _ := imageOfLayers(t, v1.Config{WorkingDir: "/srv/shop/"}, layerOf(t, "f"))
	image, _, err := openStore(t).Fetch(t.Context(), source)
	must(t, err)
	if info, err := os.Stat(image.Root + "/srv/shop"); err != nil || info.Mode() != fs.ModeDir|0o775 {
		t.Errorf("it is %v (%v)", info, err)
	}
}

func TestAnIndexLeadsToTheImageThatAnyMachineOfThisKindRuns(t *testing.T) {
	dir, err := layout.Write(t.TempDir(), empty.Index)
	must(t, err)
	for i, platform := range []*v1.Platform{
		nil, {OS: "linux", Architecture: "s390x"}, {OS: "linux", Architecture: runtime.GOARCH, Variant: "v9"}, &ownPlatform,
	} {
		entry := v1.Descriptor{MediaType: types.OCIManifestSchema1, Platform: platform, Annotations: map[string]string{"org.opencontainers.image.ref.name": "v1"}}
		entry.Digest = v1.Hash{Algorithm: "sha256", Hex: strings.Repeat("0123"[i:i+1], 64)}
		if platform == nil {
			entry.MediaType = "application/x-signature"
		}
		must(t, dir.AppendDescriptor(entry))
	}
	for _, tag := range []string{"", ":v1"} {
		if ref, err := Pin(t.Context(), Source{Ref: LayoutScheme + string(dir) + tag}, os.Open); err != nil || !strings.HasSuffix(ref, "333") {
			t.Errorf("with the tag %q, got %s, %v", tag, ref, err)
		}
	}
}

func TestABusyRegistryIsNotTheImagesFault(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v2/" {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer server.Close()
	if _, err := Pin(t.Context(), Source{Ref: server.Listener.Addr().String() + "/shop:v2"}, os.Open); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderKeepsItsStickyBit(t *testing.T) {
	source, _ := imageOfLayers(t, v1.Config{}, archiveOf(t, tar.Header{Name: "tmp/", Typeflag: tar.TypeDir, Mode: 0o1777}))
	image, _, err := openStore(t).Fetch(t.Context(), source)
	must(t, err)
	info, err := os.Stat(image.Root + "/tmp")
	must(t, err)
	if want := fs.ModeDir | fs.ModeSticky | 0o777; info.Mode() != want {
		t.Errorf("/tmp has the mode %v, want %v", info.Mode(), want)
	}
}
