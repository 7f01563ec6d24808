package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// classifyOpen is classify for opening, when Pebble does not mark every kind
// of damage. Whatever is not the system's complaint is about the files.
func classifyOpen(err error) error {
	if strings.Contains(err.Error(), "unknown format major version") { // Pebble has no sentinel for it.
		return fmt.Errorf("%w: %w", ErrFormat, err)
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return tree.Corrupt(err)
}

// pebbleLogger keeps Pebble's chatter at debug level, and stops it from
// ending the process behind the node's back.
type pebbleLogger struct {
	log    *slog.Logger
	failed func(error)
}

func (l pebbleLogger) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return, so it leaves its goroutine blocked.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.failed(fmt.Errorf("%w: %s", ErrFailed, fmt.Sprintf(format, args...)))
	select {}
}
