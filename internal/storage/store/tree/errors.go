package tree

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// ErrCorrupt marks an error after which the store's files cannot be trusted.
var ErrCorrupt = errors.New("the store is corrupt")

// Corrupt marks an error, if there is one, with ErrCorrupt.
func Corrupt(err error) error {
	if err == nil || errors.Is(err, ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// Classify marks an error with ErrCorrupt if it is about damaged files.
func Classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, tablefilter.ErrDamaged) || errors.Is(err, retryfile.ErrDamaged) {
		return Corrupt(err)
	}
	return err
}
