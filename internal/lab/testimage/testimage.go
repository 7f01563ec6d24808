// Package testimage builds OCI images from this machine's programs, for drills and tests.
package testimage

import (
	"archive/tar"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// Files are the contents of one layer, by path.
type Files map[string][]byte

var libraryPath = regexp.MustCompile(`/\S+`)

// AddProgram adds the program at a path under a new name, with the shared libraries that it needs.
func (f Files) AddProgram(name, path string) (err error) {
	libraries, _ := exec.Command("ldd", path).Output() // It fails for a static program.
	for _, library := range libraryPath.FindAllString(string(libraries), -1) {
		if f[filepath.Clean(library)], err = os.ReadFile(library); err != nil {
			return err
		}
	}
	f[name], err = os.ReadFile(path)
	return err
}

func (f Files) layer() v1.Layer {
	var packed bytes.Buffer // Writes to it cannot fail.
	archive := tar.NewWriter(&packed)
	for path, contents := range f {
		archive.WriteHeader(&tar.Header{Name: path, Mode: 0o700, Size: int64(len(contents))})
		archive.Write(contents)
	}
	archive.Close()
	return static.NewLayer(packed.Bytes(), types.DockerUncompressedLayer)
}

// New returns an image for Linux. The bottom layer comes first.
func New(architecture string, config v1.Config, layers ...Files) (v1.Image, error) {
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: architecture, Config: config})
	if err != nil {
		return nil, err
	}
	var packed []v1.Layer
	for _, files := range layers {
		packed = append(packed, files.layer())
	}
	return mutate.AppendLayers(image, packed...)
}
