// Package image fetches OCI images, and keeps them unpacked for the containers of one node.
//
// Whatever is fetched is checked against its digest, from the pinned manifest down. The nodes of a cell fetch from each
// other, so that a registry is asked once for the cell. docs/jobs/images.md says what a job may name.
package image

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
)

// LayoutScheme starts the name of an OCI layout, which is a folder on each node.
const LayoutScheme = "oci:"

// A Source says where an image comes from.
type Source struct {
	Ref   string `json:"ref"`
	Login string `json:"login,omitempty"` // USER:PASSWORD.
}

// An OpenFunc opens a file of a layout, with the rights of a task.
type OpenFunc func(path string) (*os.File, error)

// digest returns the digest to which the source is pinned.
func (s Source) digest() (v1.Hash, error) {
	return v1.NewHash(s.Ref[strings.LastIndex(s.Ref, "@")+1:])
}

// layout returns the folder and the tag of oci:FOLDER[:TAG][@DIGEST].
func (s Source) layout() (folder, tag string, is bool) {
	rest, is := strings.CutPrefix(s.Ref, LayoutScheme)
	rest, _, _ = strings.Cut(rest, "@sha256:")
	folder, tag, _ = strings.Cut(rest, ":")
	return folder, tag, is
}

// key names a blob or a tree in a node's cache. A digest is often public, so it must not be enough to get a job what another
// has fetched. A registry grants access to a whole repository, and only a manifest leads to its other blobs. So only that
// must be fetched with the job's own login, and a new password costs one small request.
func (b Blob) key() string {
	origin, _, isLayout := b.layout()
	if ref, err := name.ParseReference(b.Ref); err == nil && !isLayout {
		origin = ref.Context().Name()
	}
	if b.Manifest {
		origin = fmt.Sprintf("%q %q", origin, b.Login)
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %s", origin, b.Digest)))
}

// Pin returns the reference with its digest. It asks the registry only about a tag.
func Pin(ctx context.Context, s Source, open OpenFunc) (string, error) {
	folder, tag, isLayout := s.layout()
	ref, err := name.ParseReference(s.Ref)
	switch {
	case isLayout && !filepath.IsAbs(folder):
		return "", fmt.Errorf("%q is not a full path on the nodes", folder)
	case !isLayout && err != nil:
		return "", err
	case strings.Contains(s.Ref, "@sha256:"):
		_, err := s.digest()
		return s.Ref, err
	case isLayout:
		digest, err := findInLayout(folder, tag, open)
		return s.Ref + "@" + digest.String(), err
	}
	options, err := s.options(ctx)
	if err != nil {
		return "", err
	}
	found, err := remote.Get(ref, options...)
	if err != nil {
		return "", explain(err)
	}
	return s.Ref + "@" + found.Digest.String(), nil
}

func findInLayout(folder, tag string, open OpenFunc) (v1.Hash, error) {
	file, err := open(filepath.Join(folder, "index.json"))
	if err != nil {
		return v1.Hash{}, err
	}
	defer file.Close()
	var index v1.IndexManifest
	if decodeJSON(file, &index) != nil {
		return v1.Hash{}, fmt.Errorf("%s is not the index of an OCI layout", file.Name())
	}
	byTag := map[string][]v1.Descriptor{} // A tag may have an entry for each platform.
	for _, m := range index.Manifests {
		name := m.Annotations["org.opencontainers.image.ref.name"]
		byTag[name] = append(byTag[name], m)
	}
	tags := slices.Sorted(maps.Keys(byTag))
	if tag == "" && len(tags) == 1 {
		tag = tags[0]
	}
	found, isClear := byTag[tag], tag != "" || len(index.Manifests) == 1
	if len(found) > 0 && (isClear || len(tags) == 1 && found[0].Platform != nil) {
		return forOwnPlatform(found)
	}
	const mostShown = 20
	return v1.Hash{}, fmt.Errorf("write %s%s:TAG, with one of the tags %.128q", LayoutScheme, folder, tags[:min(len(tags), mostShown)])
}

// options use only the job's login, and never the node's own Docker credentials.
func (s Source) options(ctx context.Context) ([]remote.Option, error) {
	auth := authn.Anonymous
	if user, password, ok := strings.Cut(strings.TrimSpace(strings.TrimPrefix(s.Login, "\ufeff")), ":"); ok {
		auth = &authn.Basic{Username: user, Password: password}
	} else if s.Login != "" {
		return nil, errors.New("the secret of its login is not like USER:PASSWORD")
	}
	return []remote.Option{remote.WithContext(ctx), remote.WithAuth(auth)}, nil
}

// A Blob is one manifest, configuration or layer of an image.
type Blob struct {
	Source
	Digest   v1.Hash `json:"digest"`
	Manifest bool    `json:"manifest,omitempty"`
}

// openAtOrigin reads a blob from its registry or layout.
func (b Blob) openAtOrigin(ctx context.Context, open OpenFunc) (io.ReadCloser, error) {
	if folder, _, isLayout := b.layout(); isLayout {
		return open(filepath.Join(folder, "blobs", b.Digest.Algorithm, b.Digest.Hex))
	}
	ref, err := name.ParseReference(b.Ref)
	if err != nil {
		return nil, err
	}
	options, err := b.options(ctx)
	if err != nil {
		return nil, err
	}
	at := ref.Context().Digest(b.Digest.String())
	if b.Manifest {
		found, err := remote.Get(at, options...)
		if err != nil {
			return nil, explain(err)
		}
		return io.NopCloser(bytes.NewReader(found.Manifest)), nil
	}
	layer, err := remote.Layer(at, options...)
	if err != nil {
		return nil, explain(err)
	}
	body, err := layer.Compressed()
	return body, explain(err)
}

// ErrNoAnswer is in the error of a registry that is down, out of reach, or too busy.
var ErrNoAnswer = errors.New("the registry does not answer")

func explain(err error) error {
	answer, answered := errors.AsType[*transport.Error](err)
	switch {
	case err == nil:
		return nil
	case answered && (answer.StatusCode == http.StatusUnauthorized || answer.StatusCode == http.StatusForbidden):
		return errors.New("the registry refuses the login, or wants one in image_login")
	case answered && answer.StatusCode == http.StatusNotFound:
		return errors.New("the registry has no such image")
	case answered && (answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode == http.StatusRequestTimeout):
	case answered && answer.StatusCode < http.StatusInternalServerError:
		return err
	}
	return fmt.Errorf("%w: %w", ErrNoAnswer, err)
}
