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
	Config v1.Config
	Entry  string // Its name in the cache.
	Root   string // The folder that has its files.
}

// Fetch returns an image, whose files are held until release is called. The source must be pinned.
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
	var layers []Blob
	for _, layer := range manifest.Layers {
		layers = append(layers, Blob{Source: source, Digest: layer.Digest})
	}
	digest, _ := source.digest() // It has led to the manifest.
	whole := Blob{Source: source, Digest: digest}
	entry := whole.key() + s.treeSuffix()
	release = s.Hold(entry)
	err = s.ensure(ctx, entry, whole, func(part string) error { return s.unpack(layers, config.Config.WorkingDir, part) })
	if err != nil {
		release()
		return nil, nil, err
	}
	return &Image{Config: config.Config, Entry: entry, Root: s.path(entry)}, release, nil
}

// unpack makes an image's tree in a new folder.
func (s *Store) unpack(layers []Blob, workingDir, dir string) error {
	var entries []string
	for _, layer := range layers {
		entries = append(entries, layer.entry())
	}
	defer s.Hold(entries...)()
	if err := s.downloadAll(layers, slices.Compact(slices.Sorted(slices.Values(entries)))); err != nil {
		return err
	}
	t, err := s.newTree(dir)
	if err != nil {
		return err
	}
	defer t.root.Close()
	for _, layer := range layers {
		if err := s.readBlob(s.ctx, layer, t.apply); err != nil {
			return err
		}
	}
	if _, err := t.folder("./" + workingDir); err != nil { // The runtime would make one that the task cannot write in.
		return fmt.Errorf("its working folder %.100q cannot be made: %w", workingDir, cmp.Or(errors.Unwrap(err), err))
	}
	return nil
}

// downloadAll stops once some entries of the cache are too large together.
func (s *Store) downloadAll(layers []Blob, entries []string) error {
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(layersAtOnce)
	for i := 0; i < len(layers) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			err := s.ensureBlob(ctx, layers[i])
			if err == nil && s.sizeOf(entries) > s.cfg.Size {
				return s.errTooLarge()
			}
			return err
		})
	}
	return group.Wait()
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

// forOwnPlatform passes over entries of unknown types. It takes a variant that needs a later processor only if there is no other.
func forOwnPlatform(manifests []v1.Descriptor) (v1.Hash, error) {
	var platforms []string
	var demanding v1.Hash
	for _, m := range manifests {
		switch {
		case m.MediaType != "" && !m.MediaType.IsImage() && !m.MediaType.IsIndex():
		case m.Platform != nil && !m.Platform.Satisfies(ownPlatform):
			platforms = append(platforms, m.Platform.String())
		case m.Platform == nil || slices.Contains([]string{"", "v1", "v8"}, m.Platform.Variant):
			return m.Digest, nil
		default:
			demanding = cmp.Or(demanding, m.Digest)
		}
	}
	if demanding != (v1.Hash{}) {
		return demanding, nil
	}
	return v1.Hash{}, fmt.Errorf("it is for %.100s, and the node is %s", cmp.Or(strings.Join(platforms, ", "), "no platform"), ownPlatform.String())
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
