package celltarget

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	pollEvery   = time.Second
	pollTimeout = 2 * time.Second
	nodesEvery  = 5 // Polls. A status costs the cell more than its ranges do.
)

// A poll keeps track of a fleet's nodes and of one table's ranges. When no
// node answers, it goes on with what it last learned.
type poll struct {
	table     table
	token     string
	seeds     []string
	http      *http.Client
	informant int // The index of the address that last answered.

	nodes  atomic.Pointer[[]string] // Addresses.
	ranges atomic.Pointer[[]client.Range]
	ids    atomic.Pointer[map[uint64]bool] // Of the ranges.

	stop    context.CancelFunc
	running sync.WaitGroup
}

// A table is what a poll needs of a client.Table.
type table interface {
	Name() string
	Ranges(context.Context) ([]client.Range, error)
}

func startPoll(ctx context.Context, cfg client.Config, table table) (*poll, error) {
	s := &poll{table: table, token: cfg.Token, seeds: cfg.Addrs, http: adminapi.HTTPFor(cfg.Token)}
	s.nodes.Store(new([]string))
	err := s.learnRanges(ctx)
	if err == nil {
		err = s.ask(ctx, s.learnNodes)
	}
	if err != nil {
		s.http.CloseIdleConnections()
		return nil, err
	}
	ctx, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.running.Go(func() { s.run(ctx) })
	return s, nil
}

func (s *poll) close() {
	s.stop()
	s.running.Wait()
	s.http.CloseIdleConnections()
}

func (s *poll) run(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for round := 1; ; round++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		attempt, cancel := context.WithTimeout(ctx, pollTimeout)
		err := s.learnRanges(attempt)
		if cancel(); err == nil && round%nodesEvery == 0 {
			_ = s.ask(ctx, s.learnNodes) // The old list will do.
		}
	}
}

func (s *poll) addrs() []string { return slices.Concat(s.seeds, *s.nodes.Load()) }

func (s *poll) admin(addr string) adminapi.Client {
	return adminapi.Client{Addr: addr, Token: s.token, HTTP: s.http}
}

// ask tries each node in turn, until one answers.
func (s *poll) ask(ctx context.Context, learn func(context.Context, adminapi.Client) error) (err error) {
	addrs := s.addrs()
	for range addrs {
		attempt, cancel := context.WithTimeout(ctx, pollTimeout)
		err = learn(attempt, s.admin(addrs[s.informant%len(addrs)]))
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
		s.informant++
	}
	return err
}

func (s *poll) learnNodes(ctx context.Context, node adminapi.Client) error {
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	// Without a quorum a status may be partial, so no address is forgotten.
	addrs := slices.Clone(*s.nodes.Load())
	if status.Directory != nil {
		status.Nodes = append(status.Nodes, status.Directory.Nodes...)
	}
	for _, n := range status.Nodes {
		addrs = append(addrs, n.Addr)
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	s.nodes.Store(&addrs)
	return nil
}

func (s *poll) learnRanges(ctx context.Context) error {
	ranges, err := s.table.Ranges(ctx)
	if errors.Is(err, client.ErrInvalid) {
		return fmt.Errorf("%w: there is no table %q", checkout.ErrBadConfig, s.table.Name())
	} else if err != nil {
		return err
	}
	// Each cell numbers its ranges by itself, and a range that moves gets another
	// number. Where it starts does not change.
	if slices.ContainsFunc(ranges, func(r client.Range) bool { return r.Standby != "" || r.Cell != ranges[0].Cell }) {
		for i := range ranges {
			ranges[i].ID = ranges[i].First >> 32
		}
	}
	ids := make(map[uint64]bool, len(ranges))
	for _, r := range ranges {
		ids[r.ID] = true
	}
	s.ids.Store(&ids)
	s.ranges.Store(&ranges)
	return nil
}

// HasStandbys reports whether every key has one.
func (s *poll) HasStandbys() bool {
	return !slices.ContainsFunc(*s.ranges.Load(), func(r client.Range) bool { return r.Standby == "" })
}

// RangeOf returns the ID of a key's range or, among many cells, the top half of
// its first position. For a second or two after a split, both sides still go by
// the parent's.
func (s *poll) RangeOf(key []byte) uint64 {
	ranges, p := *s.ranges.Load(), uint64(keyspace.PositionOf(key))
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= p })].ID
}

// HasRange reports whether RangeOf can return an ID just now.
func (s *poll) HasRange(id uint64) bool { return (*s.ids.Load())[id] }

// Usage asks every node at once, whatever its pool or state.
func (s *poll) Usage(ctx context.Context) []checkout.Usage {
	addrs := *s.nodes.Load()
	all := make([]checkout.Usage, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			if u, err := s.admin(addr).Usage(ctx); err == nil {
				all[i] = checkout.Usage{Node: u.Node, PID: u.PID, CPUSeconds: u.CPUSeconds, StolenSeconds: u.StolenSeconds}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(all, func(u checkout.Usage) bool { return u == checkout.Usage{} })
}
