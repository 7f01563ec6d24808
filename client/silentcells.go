package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// silenceLimit is how long a cell may leave a plain read unanswered. An election takes far less.
	silenceLimit = time.Second

	// silenceLifetime is how long that counts. It outlasts the next probe, so a busy client keeps up the verdict, and an idle one forgets it.
	silenceLifetime = 2 * silenceLimit
)

// silentCells remembers the cells whose items' homes have stopped answering, so that a cart which needs one is refused at once,
// and not at its deadline. It is safe for concurrent use.
type silentCells struct {
	mu    sync.Mutex
	cells map[string]*cellSilence
}

type cellSilence struct {
	probing         bool
	heardAt, lostAt time.Time
}

func (s *silentCells) with(cell string, f func(*cellSilence)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cells == nil {
		s.cells = map[string]*cellSilence{}
	}
	if s.cells[cell] == nil {
		s.cells[cell] = new(cellSilence)
	}
	f(s.cells[cell])
}

// noteAnswer ends a cell's silence. So one range with no majority does not make the others' items unavailable.
func (s *silentCells) noteAnswer(cell string) {
	s.with(cell, func(c *cellSilence) { c.heardAt, c.lostAt = time.Now(), time.Time{} })
}

// suspect runs a probe in the background, unless one is running. The probe reports whether the cell answered within silenceLimit.
func (s *silentCells) suspect(cell string, probe func() bool) {
	s.with(cell, func(c *cellSilence) {
		if c.probing {
			return
		}
		c.probing = true
		go func() {
			began, answered := time.Now(), probe()
			s.with(cell, func(c *cellSilence) {
				if c.probing, c.lostAt = false, (time.Time{}); !answered && c.heardAt.Before(began) {
					c.lostAt = time.Now()
				}
			})
		}()
	})
}

// isSilent also probes a silent cell again.
func (s *silentCells) isSilent(cell string, probe func() bool) (silent bool) {
	s.with(cell, func(c *cellSilence) { silent = time.Since(c.lostAt) < silenceLifetime })
	if silent {
		s.suspect(cell, probe)
	}
	return silent
}

// homeOf returns the cell of a key in the table of items, or "" if that is not known, and a probe of it.
func (s *inventoryState) homeOf(key []byte) (cell string, probe func() bool) {
	items := s.tables[inventory.Items]
	if q := items.queueFor(new(requestOptions), keyspace.PositionOf(key)); q != nil {
		cell = q.cell.name
	}
	return cell, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
		defer cancel()
		_, err := items.Get(ctx, string(key))
		failure, failed := errors.AsType[*Error](err)
		if !failed || storeCodeOf(failure) == kv.Overloaded || failure.Code == codeTimeout && items.hearsLeaderOf(key) {
			return true
		}
		<-ctx.Done() // Meanwhile another of its ranges may answer.
		return false
	}
}

// hearsLeaderOf reports whether bytes have lately come from the leader of a key. An answer may be behind them on a narrow link.
func (t *Table) hearsLeaderOf(key []byte) bool {
	q := t.queueFor(new(requestOptions), keyspace.PositionOf(key))
	t.router.mu.Lock()
	defer t.router.mu.Unlock()
	return q != nil && q.leader.heardSince(time.Now().Add(-silenceLimit/2))
}

// watchHome probes a key's home if a command there is slow or fails. Call the result with the command's error.
func (s *inventoryState) watchHome(key []byte) func(error) {
	cell, probe := s.homeOf(key)
	if cell == "" {
		return nil
	}
	suspect := func() { s.silentCells.suspect(cell, probe) }
	slow := time.AfterFunc(probePatience, suspect)
	return func(err error) {
		if slow.Stop(); err == nil || errors.Is(err, ErrConditionFailed) {
			s.silentCells.noteAnswer(cell)
		} else {
			suspect()
		}
	}
}
