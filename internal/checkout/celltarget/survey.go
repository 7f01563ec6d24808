package celltarget

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/checkout"
	"github.com/cellstone/cellstone/internal/keyspace"
)

const (
	surveyEvery   = time.Second
	surveyTimeout = 2 * time.Second
	nodesEvery    = 5 // Surveys. A status costs the cell more than its ranges do.
)

// A survey keeps track of a fleet's nodes and of one table's ranges. When no
// node answers, it goes on with what it last learned.
type survey struct {
	table, token string
	seeds        []string
	http         *http.Client
	informant    int // The index of the address that last answered.

	nodes  atomic.Pointer[[]string] // Addresses.
	ranges atomic.Pointer[[]rangeStart]

	stop    context.CancelFunc
	running sync.WaitGroup
}

type rangeStart struct {
	first keyspace.Position
	id    uint64
}

func startSurvey(ctx context.Context, cfg client.Config, table string) (*survey, error) {
	s := &survey{table: table, token: cfg.Token, seeds: cfg.Addrs, http: &http.Client{Transport: new(http.Transport)}}
	s.nodes.Store(new([]string))
	for _, learn := range []func(context.Context, admin.Client) error{s.learnNodes, s.learnRanges} {
		if err := s.ask(ctx, learn); err != nil {
			s.http.CloseIdleConnections()
			return nil, err
		}
	}
	ctx, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.running.Go(func() { s.run(ctx) })
	return s, nil
}

func (s *survey) close() {
	s.stop()
	s.running.Wait()
	s.http.CloseIdleConnections()
}

func (s *survey) run(ctx context.Context) {
	ticker := time.NewTicker(surveyEvery)
	defer ticker.Stop()
	for round := 1; ; round++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if s.ask(ctx, s.learnRanges) == nil && round%nodesEvery == 0 {
			_ = s.ask(ctx, s.learnNodes) // The old list will do.
		}
	}
}

func (s *survey) addrs() []string { return slices.Concat(s.seeds, *s.nodes.Load()) }

func (s *survey) admin(addr string) admin.Client {
	return admin.Client{Addr: addr, Token: s.token, HTTP: s.http}
}

// ask tries each node in turn, until one answers.
func (s *survey) ask(ctx context.Context, learn func(context.Context, admin.Client) error) (err error) {
	addrs := s.addrs()
	for range addrs {
		attempt, cancel := context.WithTimeout(ctx, surveyTimeout)
		err = learn(attempt, s.admin(addrs[s.informant%len(addrs)]))
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
		s.informant++
	}
	return err
}

func (s *survey) learnNodes(ctx context.Context, node admin.Client) error {
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	// Without a quorum a status may be partial, so no address is forgotten.
	addrs := slices.Clone(*s.nodes.Load())
	for _, n := range status.Nodes {
		addrs = append(addrs, n.Addr)
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	s.nodes.Store(&addrs)
	return nil
}

func (s *survey) learnRanges(ctx context.Context, node admin.Client) error {
	all, err := node.Ranges(ctx)
	if err != nil {
		return err
	}
	var starts []rangeStart
	for _, r := range slices.DeleteFunc(all, func(r admin.RangeStatus) bool { return r.Table != s.table }) {
		first, err := strconv.ParseUint(r.First, 16, 64)
		if err != nil {
			return fmt.Errorf("range %d: %w", r.ID, err)
		}
		starts = append(starts, rangeStart{keyspace.Position(first), r.ID})
	}
	if len(starts) == 0 {
		return fmt.Errorf("%w: there is no table %q", checkout.ErrBadConfig, s.table)
	}
	slices.SortFunc(starts, func(a, b rangeStart) int { return cmp.Compare(a.first, b.first) })
	s.ranges.Store(&starts)
	return nil
}

// RangeOf returns the ID of a key's range. For a second or two after a split,
// both sides still go by the ID of the parent.
func (s *survey) RangeOf(key []byte) uint64 {
	starts, p := *s.ranges.Load(), keyspace.PositionOf(key)
	after := sort.Search(len(starts), func(i int) bool { return starts[i].first > p })
	return starts[max(after-1, 0)].id
}

// Usage asks every node at once, whatever its pool or state.
func (s *survey) Usage(ctx context.Context) []checkout.Usage {
	addrs := *s.nodes.Load()
	all := make([]checkout.Usage, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			if u, err := s.admin(addr).Usage(ctx); err == nil {
				all[i] = checkout.Usage{Node: u.Node, PID: u.PID, CPUSeconds: u.CPUSeconds}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(all, func(u checkout.Usage) bool { return u == checkout.Usage{} })
}
