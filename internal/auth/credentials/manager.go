// Package credentials keeps a node's credentials, and checks everybody else's.
//
// It holds the node's certificate, which it gets with a join token and then renews,
// and its copy of the keyring, which it stores and passes on. Checking a token reads
// only that copy, so it works while the directory, or anything else, is down.
package credentials

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// ErrMisconfigured is wrapped by every error that only a person can put right.
var ErrMisconfigured = errors.New("this node cannot prove who it is")

// Config says who a node is, and whom it can ask.
type Config struct {
	Settings

	Node     string   // Its cell, a slash, and its name.
	Addr     string   // Where others reach it.
	Contacts []string // Where it may find a signer.
	Dir      string   // The data folder.

	Member adminapi.FleetMember // Keeps the keyrings of two fleets apart. Nil for no such check.

	Dial   wire.DialFunc // Without TLS.
	Logger *slog.Logger

	// Now returns the cell time. Until TimeAgreed, that may be no more than the machine's own clock: see dates.go.
	Now        func() time.Time
	TimeAgreed func() bool
}

// A Fleet is what the rest of the node knows.
type Fleet interface {
	Circle() gossip.Circle

	// HasJoined reports whether the node has ever been a member of its cell with its present disk.
	HasJoined() bool

	// CellID is empty until the node has its cell's map.
	CellID() string

	// Removals returns the other nodes that the cell's map shows to be removed.
	Removals() []access.Removal

	// FindJob and FindNode return an adminapi.NotFound error if nothing has the name, and another if they cannot tell.
	FindJob(ctx context.Context, name string) error
	FindNode(ctx context.Context, identity string) error
}

// A Manager is safe for concurrent use.
type Manager struct {
	cfg    Config
	fleet  Fleet
	caller *gossip.Caller
	dial   wire.DialFunc

	signer *ca.Authority                  // Nil unless this node is one.
	creds  atomic.Pointer[ca.Credentials] // Nil without TLS.
	dated  atomic.Pointer[ca.Credentials] // The latest that were not provisional, or nil.
	fresh  bool                           // It had no credentials when it started.
	warned time.Time                      // Of a renewal that failed.

	reportedTime reportedTime
	timeWanted   chan struct{} // Wakes askForTime.

	ring     *ring
	caughtUp chan struct{}                  // Closed once the node has asked what it missed while it was down.
	informed atomic.Bool                    // Another node has answered.
	rebuffed atomic.Pointer[ca.Credentials] // Of which another node has said that they were removed.
	tasks    taskCache

	changing sync.Mutex // Keeps two requests from taking one name.

	// deciding is held from the check for a last admin to the revocation, and while the keyring is read for another node.
	// So an answer shows every revocation that was decided without the news in its question. No holder waits for the disk.
	deciding sync.Mutex

	secretsKey atomic.Pointer[access.SecretsKey] // Nil until it is known.

	handshakes handshakeGate
}

var _ access.Gate = (*Manager)(nil)

// Open reads the data folder. A node that has no certificate waits here until a
// signer has given it one.
func Open(ctx context.Context, cfg Config, fleet Fleet) (w *Manager, err error) {
	w = &Manager{cfg: cfg, fleet: fleet, dial: cfg.Dial, caughtUp: make(chan struct{}), timeWanted: make(chan struct{}, 1)}
	if w.ring, err = openRing(cfg.Dir, cfg.Now); err != nil {
		return nil, err
	}
	w.ring.timeAgreed = cfg.TimeAgreed
	if !cfg.Insecure {
		if err := w.getCredentials(ctx); err != nil {
			return nil, err
		}
		w.dial = w.mutualDial(cfg.Dial)
	}
	w.deriveSecretsKey()
	w.caller = gossip.NewCaller(w.dial, cfg.NodeSecret).Within(cfg.Member)
	return w, nil
}

// Run keeps the keyring and the certificate up to date, until ctx ends or the node is removed.
func (w *Manager) Run(ctx context.Context) error {
	defer w.ring.close()
	defer w.caller.Close()
	w.catchUp(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return every(ctx, w.gossip) })
	group.Go(func() error {
		gossip.CallAbroadSlowly(ctx, w.fleet.Circle, func(patience time.Duration, addr string) error { return w.swapAbroad(ctx, patience, addr) })
		return nil
	})
	if w.SpeaksTLS() {
		group.Go(func() error { return every(ctx, w.renew) })
		group.Go(func() error { return every(ctx, w.keepSecretsKey) })
		group.Go(func() error { return w.askForTime(ctx) })
	}
	return group.Wait()
}

func every(ctx context.Context, round func(context.Context) error) error {
	for {
		if err := round(ctx); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(gossip.NextRound()):
		}
	}
}

// Caller returns the means to call other nodes.
func (w *Manager) Caller() *gossip.Caller { return w.caller }

// Dial connects to another node, as a node.
func (w *Manager) Dial(ctx context.Context, addr string) (net.Conn, error) { return w.dial(ctx, addr) }

// DialOver is Dial over the connections of a carrier, which can then read nothing if the fleet has TLS.
func (w *Manager) DialOver(carrier wire.DialFunc) wire.DialFunc {
	if !w.SpeaksTLS() {
		return carrier
	}
	return w.mutualDial(carrier)
}

// SpeaksTLS reports whether every connection must.
func (w *Manager) SpeaksTLS() bool { return !w.cfg.Insecure }

// AuthorityPEM returns the authority's certificate, or nil without TLS.
func (w *Manager) AuthorityPEM() []byte {
	if creds := w.creds.Load(); creds != nil {
		return creds.RootPEM()
	}
	return nil
}

// Expiry returns when the node's certificate runs out, or the zero time without TLS.
func (w *Manager) Expiry() time.Time {
	if !w.SpeaksTLS() {
		return time.Time{}
	}
	return w.creds.Load().Expires()
}

// RenewalIsOverdue reports whether the node's certificate has waited for a signer for a third of its life.
func (w *Manager) RenewalIsOverdue() bool {
	return w.SpeaksTLS() && w.signer == nil && w.creds.Load().InLastThird(w.cfg.Now())
}
