package backup

import (
	"context"
	"runtime"
	"time"
)

// Verify reads all of a store's backups, and returns the manifest of the last if they are whole. It needs no fleet.
func Verify(ctx context.Context, store Store, o Options) (*Manifest, error) {
	c, err := loadChain(ctx, store)
	if err != nil {
		return nil, err
	}
	last := c[len(c)-1]
	if err := c.checkRestorable(ctx, last.Tables); err != nil {
		return nil, err
	}
	var sources []source
	for _, link := range c {
		for _, file := range link.Files {
			sources = append(sources, source{file, func(ctx context.Context, take func(block) error) error { return file.read(ctx, link.store, take) }})
		}
		for _, feed := range link.Feeds {
			for _, file := range feed.Files {
				sources = append(sources, source{read: func(ctx context.Context, _ func(block) error) error {
					_, err := file.read(ctx, link.store)
					return err
				}})
			}
		}
	}
	if err := verifySources(ctx, sources, func(_ string, b block) int { return b.keys() }, o); err != nil {
		return nil, err
	}
	last.firstCut = c[0].Time()
	return last, nil
}

// FirstCut returns, after Verify, the time of the first backup in the store.
func (m *Manifest) FirstCut() time.Time { return m.firstCut }

// verifySources reads some sources to their ends, and notes the size that each has given, and the keys that count.
func verifySources(ctx context.Context, sources []source, keysIn func(storedTable string, b block) int, o Options) error {
	size, meter := sizeOf(sources), o.meter("verifying")
	err := each(ctx, len(sources), min(runtime.GOMAXPROCS(0), 8), func(ctx context.Context, i int) error {
		s := &sources[i]
		s.Rows, s.Size = 0, 0
		return s.read(ctx, func(b block) error {
			s.Rows, s.Size = s.Rows+int64(keysIn(s.Table, b)), s.Size+int64(b.size)
			meter.add(float64(b.size)/float64(max(1, size)), b.keys(), b.encoded)
			return context.Cause(ctx)
		})
	})
	if err == nil {
		meter.finish()
	}
	return err
}

func sizeOf(sources []source) (size int64) {
	for _, s := range sources {
		size += s.Size
	}
	return size
}
