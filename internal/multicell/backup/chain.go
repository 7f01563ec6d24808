package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A store holds one backup, which has the number 0, and any later ones in numbered folders. Each of those names the one
// that it adds to. The chain runs back from the highest that was finished, so a run that was killed is simply passed over.

const (
	incrementsFolder = "increments"

	// latestFile has the number of a backup that was finished. Without it, the loss of the last one would not show.
	latestFile = "latest"

	// A late write can put an earlier number back in that file. So each increment also leaves a file beside its folder, with
	// this ending. Those count only while latestFile exists, which an operator removes to go back.
	finishedEnding = ".finished"
)

// A Link names a backup of a chain.
type Link struct {
	Number int    `json:"number"`
	ID     string `json:"id"`
}

// A chain has the backups of a store, oldest first.
type chain []*Manifest

func linkIn(root Store, number int) Store {
	if number == 0 {
		return root
	}
	return root.within(fmt.Sprintf("%s/%06d", incrementsFolder, number))
}

// linkNumbers returns the numbers of the increments that have been begun, highest first.
func linkNumbers(ctx context.Context, root Store) ([]int, error) {
	numbers, _, err := listLinks(ctx, root)
	return numbers, err
}

// listLinks also returns the highest number that is marked as finished.
func listLinks(ctx context.Context, root Store) (numbers []int, finished int, _ error) {
	names, err := root.within(incrementsFolder).list(ctx)
	for _, name := range names {
		digits, isMark := strings.CutSuffix(name, finishedEnding)
		if number, err := strconv.Atoi(digits); err == nil && number > 0 {
			if numbers = append(numbers, number); isMark {
				finished = max(finished, number)
			}
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return slices.Compact(numbers), finished, err
}

// noteFinished lets the loss of an increment show.
func noteFinished(ctx context.Context, root Store, number int) error {
	mark := fmt.Sprintf("%s/%06d%s", incrementsFolder, number, finishedEnding)
	return errors.Join(root.write(ctx, mark, nil), root.write(ctx, latestFile, fmt.Appendln(nil, number)))
}

// errNoLink is in the error of loadChain if no backup of the store was ever finished.
var errNoLink = errors.New("no backup was finished")

// loadChain reads every manifest, and no other file.
func loadChain(ctx context.Context, root Store) (chain, error) {
	latest, err := readLatest(ctx, root)
	if err != nil {
		return nil, err
	}
	numbers, finished, err := listLinks(ctx, root)
	if err != nil {
		return nil, err
	}
	if latest > 0 {
		latest = max(latest, finished)
	}
	for _, number := range append(numbers, 0) {
		if number < latest {
			return nil, errMissingLink(root, latest)
		}
		last, err := loadLink(ctx, root, number)
		switch {
		case err == nil:
			return chainEndingIn(ctx, root, last)
		case !isAbsent(err):
			return nil, err
		case number == 0:
			return nil, unfinished{err}
		}
	}
	panic("the loop ends at the number 0")
}

// unfinished marks an error as errNoLink, and leaves its text alone.
type unfinished struct{ error }

func (u unfinished) Unwrap() []error { return []error{u.error, errNoLink} }

func isAbsent(err error) bool { return hasCode(err, CodeIncomplete) || hasCode(err, codeNotFound) }

func readLatest(ctx context.Context, root Store) (int, error) {
	text, err := readFile(ctx, root, latestFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	number, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || number <= 0 {
		return 0, damaged(latestFile, "it should have the number of an increment")
	}
	return number, nil
}

func loadLink(ctx context.Context, root Store, number int) (*Manifest, error) {
	store := linkIn(root, number)
	m, err := loadManifest(ctx, store)
	switch {
	case err != nil:
		return nil, err
	case m.Previous != nil && number == 0:
		return nil, adminapi.Errorf(adminapi.Invalid, CodeIncomplete, "%s is only an increment", store).Advise("Give the path of the backup that it adds to.")
	case m.Previous != nil && m.Previous.Number >= number:
		return nil, damaged(store.String(), "it has been moved from another place in its chain")
	}
	m.store, m.number = store, number
	return m, nil
}

func chainEndingIn(ctx context.Context, root Store, last *Manifest) (chain, error) {
	c := chain{last}
	for later := last; later.Previous != nil; later = c[len(c)-1] {
		m, err := loadLink(ctx, root, later.Previous.Number)
		if isAbsent(err) || err == nil && m.ID != later.Previous.ID {
			return nil, errMissingLink(root, later.Previous.Number)
		} else if err != nil {
			return nil, err
		}
		c = append(c, m)
	}
	slices.Reverse(c)
	return c, nil
}

func errMissingLink(root Store, number int) error {
	return adminapi.Errorf(adminapi.Invalid, CodeIncomplete, "the backup in %s is missing, or has been replaced", linkIn(root, number)).
		Advise("Put it back. To use only the backups before it, move the later ones and the file %q away.", latestFile)
}
