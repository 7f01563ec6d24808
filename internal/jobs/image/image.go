package image

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sync/errgroup"
)

const (
	maxManifestSize = 4 << 20
	maxJSONTokens   = 200_000
	maxLayers       = 127
	layersAtOnce    = 3
)

var ownPlatform = v1.Platform{OS: "linux", Architecture: runtime.GOARCH}

// An Image is ready to run.
type Image struct {
	Config  v1.Config
	Entries []string // Its layers' names in the cache, the top one first.
	Layers  []string // Their folders.
}

// Fetch returns an image, whose layers are held until release is called. The source must be pinned.
func (s *Store) Fetch(ctx context.Context, source Source) (_ *Image, release func(), err error) {
	manifest, err := s.manifest(ctx, source)
	if err != nil {
		return nil, nil, err
	}
	var config v1.ConfigFile
	if err := s.readJSON(ctx, Blob{Source: source, Digest: manifest.Config.Digest}, &config); err != nil {
		return nil, nil, err
	}
	if config.OS != ownPlatform.OS || config.Architecture != ownPlatform.Architecture {
		return nil, nil, fmt.Errorf("it is for %.20s/%.20s, and the node is %s", config.OS, config.Architecture, ownPlatform.String())
	}
	image, blobs := &Image{Config: config.Config}, []Blob(nil)
	for _, layer := range slices.Backward(manifest.Layers) {
		if name := source.key(layer.Digest) + s.layerSuffix(); !slices.Contains(image.Entries, name) { // A repeat below shows nothing more.
			image.Entries, image.Layers = append(image.Entries, name), append(image.Layers, s.path(name))
			blobs = append(blobs, Blob{Source: source, Digest: layer.Digest})
		}
	}
	release = s.Hold(image.Entries...)
	if err := s.unpackAll(ctx, image.Entries, blobs); err != nil {
		release()
		return nil, nil, err
	}
	return image, release, nil
}

func (s *Store) unpackAll(ctx context.Context, names []string, blobs []Blob) error {
	layers, ctx := errgroup.WithContext(ctx)
	layers.SetLimit(layersAtOnce)
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		layers.Go(func() error {
			err := s.ensure(ctx, names[i], blobs[i], func(part string) error {
				return s.readBlob(s.ctx, blobs[i], func(packed io.Reader) error { return s.unpack(packed, part) })
			})
			if err == nil && s.sizeOf(names) > s.cfg.Size {
				return s.errTooLarge()
			}
			return err
		})
	}
	canceled := ctx.Err()
	return cmp.Or(layers.Wait(), canceled)
}

// manifest follows an index to the image for this machine.
func (s *Store) manifest(ctx context.Context, source Source) (*v1.Manifest, error) {
	digest, err := source.digest()
	const mostIndexes = 3
	for depth := 0; err == nil && depth < mostIndexes; depth++ {
		var found struct {
			v1.Manifest
			Manifests []v1.Descriptor `json:"manifests"`
		}
		if err := s.readJSON(ctx, Blob{Source: source, Digest: digest, Manifest: true}, &found); err != nil {
			return nil, err
		}
		if len(found.Manifests) == 0 {
			if len(found.Layers) == 0 || len(found.Layers) > maxLayers {
				return nil, fmt.Errorf("it has %d layers, and an image has 1 to %d", len(found.Layers), maxLayers)
			}
			return &found.Manifest, nil
		}
		digest, err = forOwnPlatform(found.Manifests)
	}
	return nil, cmp.Or(err, errors.New("its indexes lead to no image"))
}

func forOwnPlatform(manifests []v1.Descriptor) (v1.Hash, error) {
	var platforms []string
	for _, m := range manifests {
		if m.Platform == nil || m.Platform.Satisfies(ownPlatform) {
			return m.Digest, nil
		}
		platforms = append(platforms, m.Platform.String())
	}
	return v1.Hash{}, fmt.Errorf("it is for %.100s, and the node is %s", strings.Join(platforms, ", "), ownPlatform.String())
}

func (s *Store) readJSON(ctx context.Context, b Blob, into any) error {
	return s.readBlob(ctx, b, func(text io.Reader) error {
		if err := decodeJSON(text, into); err != nil {
			return fmt.Errorf("%s is not part of an OCI image: %w", b.Digest, err)
		}
		return nil
	})
}

// decodeJSON bounds the values as well as the bytes, because three bytes can stand for a descriptor of over a hundred.
func decodeJSON(from io.Reader, into any) error {
	text, err := io.ReadAll(io.LimitReader(from, maxManifestSize))
	if err != nil {
		return err
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	for range maxJSONTokens {
		if _, err := tokens.Token(); err == io.EOF {
			return json.Unmarshal(text, into)
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("it has more than %d JSON tokens", maxJSONTokens)
}
