package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Backups at one path may overlap, and each may be paused or killed at any point. One with a higher number hides every lower one
// that it does not build on. So each looks for finished ones below it after it has claimed its number, and for claimed ones
// above it after it has finished. Of two that overlap, at least one then sees the other.

// failedFile keeps the number of an increment that has failed from being used again.
const failedFile = "failed"

// A nextLink is the place of a backup that is being made.
type nextLink struct {
	root    Store
	earlier chain // What it adds to.
	damage  error // Why it adds to none, if the manifests cannot be read.
	number  int
}

func (n *nextLink) store() Store { return linkIn(n.root, n.number) }

// claimNextLink takes the first place of an empty store, or if the backup is incremental, the next one of any store.
func claimNextLink(ctx context.Context, root Store, fleet string, incremental bool) (*nextLink, error) {
	n := &nextLink{root: root}
	if !incremental {
		return n, root.claim(ctx)
	}
	if err := n.findEarlier(ctx, fleet); err != nil {
		return nil, err
	}
	names, err := root.list(ctx)
	if err != nil {
		return nil, err
	} else if !slices.Contains(names, rowsFolder) && !slices.Contains(names, incrementsFolder) {
		return n, root.claim(ctx)
	}
	numbers, err := linkNumbers(ctx, root)
	if err != nil {
		return nil, err
	}
	n.number = slices.Max(append(numbers, 0)) + 1
	if err := n.store().claim(ctx); hasCode(err, CodeFolderInUse) {
		return nil, errAnotherBegan(root)
	} else if err != nil {
		return nil, err
	}
	if err := n.catchUp(ctx, fleet, append(numbers, 0)); err != nil {
		return nil, errors.Join(err, n.giveUp(ctx))
	}
	return n, nil
}

func errAnotherBegan(root Store) error {
	return adminapi.Errorf(adminapi.Refused, CodeRunning, "another backup has just begun in %s", root).Advise("Wait for it.")
}

func (n *nextLink) findEarlier(ctx context.Context, fleet string) (err error) {
	if n.earlier, err = loadChain(ctx, n.root); hasCode(err, CodeDamaged) {
		n.damage = err
	} else if err != nil && !errors.Is(err, errNoLink) {
		return err
	}
	if slices.ContainsFunc(n.earlier, func(m *Manifest) bool { return m.Fleet != fleet && m.Fleet != "" && fleet != "" }) {
		return errOtherFleet("the backups in %s are of another fleet", n.root)
	}
	return nil
}

// catchUp reads the chain again if one of some numbers has been finished since it was read.
func (n *nextLink) catchUp(ctx context.Context, fleet string, highestFirst []int) error {
	for _, number := range highestFirst {
		if last := n.previous(); last != nil && number <= last.number {
			break
		}
		if _, err := loadLink(ctx, n.root, number); isAbsent(err) {
			continue
		}
		err := n.findEarlier(ctx, fleet)
		if last := n.previous(); err == nil && last != nil && last.number > n.number {
			return errAnotherBegan(n.root)
		}
		return err
	}
	return nil
}

// previous returns nil if the backup adds to none.
func (n *nextLink) previous() *Manifest {
	if len(n.earlier) == 0 {
		return nil
	}
	return n.earlier[len(n.earlier)-1]
}

// giveUp deletes what the backup has written. It must not have sent its manifest, which a bucket may store at any later time.
func (n *nextLink) giveUp(ctx context.Context) error {
	ctx, cancel := outlasting(ctx, releasePatience)
	defer cancel()
	if n.number == 0 {
		return n.store().clear(ctx)
	}
	// A full disk may refuse the file until the rest has gone.
	if n.store().write(ctx, failedFile, nil) == nil {
		return n.store().clear(ctx)
	}
	return errors.Join(n.store().clear(ctx), n.store().write(ctx, failedFile, nil))
}

// ErrUnconfirmed is in the error of a backup that has sent its manifest. Its files stay, and it may be whole.
var ErrUnconfirmed = errors.New("the backup may or may not be the last one there")

// finish sends the manifest, and fails unless a restore of the path will find it.
func (n *nextLink) finish(ctx context.Context, m *Manifest) error {
	err := m.save(ctx, n.store())
	if err == nil {
		err = n.checkNotHidden(ctx, m)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return nil
}

func (n *nextLink) checkNotHidden(ctx context.Context, m *Manifest) error {
	numbers, err := linkNumbers(ctx, n.root)
	if err != nil {
		return err
	}
	for _, number := range slices.DeleteFunc(numbers, func(number int) bool { return number <= n.number }) {
		names, err := linkIn(n.root, number).list(ctx)
		if err != nil {
			return err
		} else if slices.Contains(names, failedFile) {
			continue
		}
		c, err := loadChain(ctx, n.root)
		if err == nil && (c[len(c)-1].number < number || !slices.ContainsFunc(c, func(link *Manifest) bool { return link.ID == m.ID })) {
			err = errors.New("another has begun meanwhile, and may not build on it")
		}
		return err
	}
	return nil
}
