package image

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
)

// stallPatience is how long a source may send nothing.
const stallPatience = 10 * time.Second

// openBlob returns a blob's file, which may be evicted from then on without harm.
func (s *Store) openBlob(ctx context.Context, b Blob) (*os.File, error) {
	defer s.Hold(b.entry())()
	if err := s.ensureBlob(ctx, b); err != nil {
		return nil, err
	}
	return os.Open(s.path(b.entry()))
}

func (s *Store) ensureBlob(ctx context.Context, b Blob) error {
	return s.ensure(ctx, b.entry(), b, func(part string) error { return s.download(b, part) })
}

// entry returns the blob's name in the cache.
func (b Blob) entry() string { return b.key() + blobSuffix }

// download tries each ancestor, and then the origin. If that is down, any node that has the blob will do.
func (s *Store) download(b Blob, part string) error {
	if _, _, isLayout := b.layout(); !isLayout && s.cfg.Peers.Addrs != nil {
		for _, addr := range ancestors(s.cfg.Peers.Self, s.cfg.Peers.Addrs(), b.key()) {
			err := s.copyFromPeer(addr, BlobRequest{Blob: b}, part)
			if _, ofOrigin := errors.AsType[originError](err); err == nil || ofOrigin {
				return err
			}
		}
	}
	err := s.copyFromOrigin(b, part)
	if errors.Is(err, ErrNoAnswer) && s.cfg.Peers.Addrs != nil {
		for addr := range s.holders(b) {
			if s.copyFromPeer(addr, BlobRequest{Blob: b, OnlyCached: true}, part) == nil {
				return nil
			}
		}
	}
	return err
}

// mostBreaks is how often a download from a registry may break or stall.
const mostBreaks = 3

// A breakError says that a source has gone silent, or has stopped halfway.
type breakError struct{ error }

// copyFromOrigin starts again after a break. The library repeats only the requests that fail at once.
func (s *Store) copyFromOrigin(b Blob, part string) error {
	for breaks := 1; ; breaks++ {
		err := s.copyBlob(b, part, func(ctx context.Context, _ func()) (io.ReadCloser, error) {
			body, err := b.openAtOrigin(ctx, s.cfg.Open)
			if err != nil {
				return nil, originError{err}
			}
			return body, nil
		})
		if _, broke := errors.AsType[breakError](err); !broke {
			return err
		} else if breaks == mostBreaks {
			return originError{fmt.Errorf("%w: %w", ErrNoAnswer, err)}
		}
	}
}

func (s *Store) copyFromPeer(addr string, req BlobRequest, part string) error {
	return s.copyBlob(req.Blob, part, func(ctx context.Context, progress func()) (io.ReadCloser, error) {
		return s.openAtPeer(ctx, addr, req, progress)
	})
}

func (s *Store) copyBlob(b Blob, part string, open func(_ context.Context, progress func()) (io.ReadCloser, error)) (err error) {
	ctx, giveUp := context.WithCancelCause(s.ctx)
	defer giveUp(nil)
	silence := fmt.Errorf("nothing came for %v", s.patience)
	stall := time.AfterFunc(s.patience, func() { giveUp(silence) })
	defer stall.Stop()
	defer func() {
		if err != nil && context.Cause(ctx) == silence {
			err = breakError{silence}
		} else if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) {
			err = breakError{err}
		}
	}()
	progress := func() { stall.Reset(s.patience) }
	body, err := open(ctx, progress)
	if err != nil {
		return err
	}
	defer body.Close()
	file, err := os.Create(part)
	if err != nil {
		return err
	}
	return errors.Join(b.copyChecked(file, &meter{Reader: body, store: s, progress: progress}), file.Close())
}

var errWrongDigest = errors.New("wrong digest")

func (b Blob) copyChecked(to io.Writer, from io.Reader) error {
	sum := sha256.New()
	if _, err := io.Copy(io.MultiWriter(to, sum), from); err != nil {
		return err
	}
	if got := fmt.Sprintf("sha256:%x", sum.Sum(nil)); got != b.Digest.String() {
		return fmt.Errorf("%w: what should be %s is %s", errWrongDigest, b.Digest, got)
	}
	return nil
}

// readBlob passes use a blob that has just been checked. The cache is not synced, so one that is damaged is fetched again.
func (s *Store) readBlob(ctx context.Context, b Blob, use func(io.Reader) error) (err error) {
	for range 2 {
		var file *os.File
		if file, err = s.openBlob(ctx, b); err != nil {
			return err
		}
		defer file.Close()
		if err = b.copyChecked(io.Discard, file); err == nil {
			file.Seek(0, io.SeekStart)
			return use(file)
		}
		s.discard(b.entry())
	}
	return err
}

// A meter stops a blob or a layer that outgrows the cache, or the disk.
type meter struct {
	io.Reader
	store    *Store
	charged  int64
	progress func()
}

func (m *meter) Read(p []byte) (int, error) {
	m.progress()
	n, err := m.Reader.Read(p)
	if problem := m.charge(n); problem != nil {
		return 0, problem
	}
	return n, err
}

// charge counts bytes that are about to be stored.
func (m *meter) charge(n int) error {
	if m.charged += int64(n); m.charged > m.store.cfg.Size {
		return m.store.errTooLarge()
	}
	return cmp.Or(m.store.cfg.Room(), m.store.ctx.Err())
}
