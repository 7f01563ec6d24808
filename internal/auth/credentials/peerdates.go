package credentials

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// This file checks the dates of other nodes' certificates while the cell time is not agreed. One request from a node
// is enough to make an admin's token, so an expired certificate must be refused even then. But this node's clock may
// be wrong, and that must not lock it out.
//
// The node's own certificate shows whether its clock could be wrong enough to matter. If it could not, the node goes by
// its clock. Otherwise it asks the nodes whose addresses it knows for the time. Only those calls are lenient about
// dates: a caller is never believed about the time, and never gets the benefit of the doubt.
// See journal/bugs/821-an-expired-certificate-at-a-nodes-start.md.

// askTimeEvery bounds how often callers that are refused can make the node ask for the time.
const askTimeEvery = 250 * time.Millisecond

var errTimeUnknown = errors.New("this node's clock is wrong, and no other node has told it the time yet")

// verifyCaller checks the certificate chain of a node that has connected to this one.
func (w *Manager) verifyCaller(chain []*x509.Certificate) error {
	now := w.cfg.Now()
	if w.cfg.TimeAgreed() {
		return w.creds.Load().Pin().Verify(chain, now)
	}
	err := errTimeUnknown
	if !w.clockIsBehind(now) {
		err = w.verifyNotExpiredAt(chain, now)
	}
	if err == nil || !w.clockIsInDoubt(now) {
		return err
	}
	if reported, ok := w.reportedTime.get(); ok {
		err = w.verifyNotExpiredAt(chain, reported)
	}
	if err != nil {
		select {
		case w.timeWanted <- struct{}{}:
		default:
		}
	}
	return err
}

// verifyCallee checks the certificate chain of a node that this one has dialed. If the clock is in doubt, it is enough
// that the certificate had not expired when this node's own became valid. There is no other way to learn the time.
func (w *Manager) verifyCallee(chain []*x509.Certificate) error {
	now := w.cfg.Now()
	switch {
	case w.cfg.TimeAgreed():
		return w.creds.Load().Pin().Verify(chain, now)
	case w.clockIsInDoubt(now):
		return w.verifyNotExpiredAt(chain, time.Time{})
	}
	return w.verifyNotExpiredAt(chain, now)
}

// verifyNotExpiredAt checks a chain at a time, or at the latest time that some certificate shows to have passed.
func (w *Manager) verifyNotExpiredAt(chain []*x509.Certificate, now time.Time) error {
	own := w.creds.Load()
	passed := []time.Time{now, own.TLS.Leaf.NotBefore, own.Root.NotBefore}
	if len(chain) > 0 {
		passed = append(passed, chain[0].NotBefore)
	}
	return own.Pin().Verify(chain, slices.MaxFunc(passed, time.Time.Compare))
}

// clockIsBehind reports whether the clock says a time before the node got its certificate.
func (w *Manager) clockIsBehind(now time.Time) bool {
	dated := w.dated.Load()
	return now.Before(w.creds.Load().Root.NotBefore) || dated != nil && now.Before(dated.TLS.Leaf.NotBefore)
}

// clockIsInDoubt reports whether the clock is behind, or could be so far ahead that a valid certificate seems expired.
// Certificates are renewed after a third of their life. So a clock by which this node's own has over a third left
// cannot have passed the end of another running node's.
func (w *Manager) clockIsInDoubt(now time.Time) bool {
	dated := w.dated.Load()
	return dated == nil || dated.InLastThird(now) || w.clockIsBehind(now)
}

// setCredentials makes a key and certificate the node's own.
func (w *Manager) setCredentials(creds *ca.Credentials) {
	w.creds.Store(creds)
	if creds != nil && !creds.Provisional() {
		w.dated.Store(creds)
	}
}

// timeToReport returns the time that other nodes are told, or zero if this node knows its clock to be behind.
func (w *Manager) timeToReport() time.Time {
	now := w.cfg.Now()
	if !w.SpeaksTLS() || !w.cfg.TimeAgreed() && w.clockIsBehind(now) {
		return time.Time{}
	}
	return now
}

// askForTime asks other nodes for the time whenever verifyCaller has needed it, until ctx ends. The node that was
// refused is let in when it dials again.
func (w *Manager) askForTime(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.timeWanted:
		}
		circle := w.fleet.Circle()
		addrs := slices.Concat(gossip.Pick(circle.Cell, firstPartners), gossip.Pick(w.cfg.Contacts, firstPartners))
		addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == w.cfg.Addr })
		gossip.Each(addrs, func(addr string) error {
			_, err := w.tell(ctx, gossip.Patience, addr, telling{})
			return err
		})
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(askTimeEvery):
		}
	}
}

// A reportedTime is the latest time that a dialed node has reported, advanced by the monotonic clock. It is the
// latest so that one clock that is behind revives no certificate. It is safe for concurrent use.
type reportedTime struct {
	mu       sync.Mutex
	reported time.Time // Zero until there is a report.
	at       time.Time // When it arrived.
}

func (r *reportedTime) add(reported time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reported.IsZero() || reported.After(r.reported.Add(time.Since(r.at))) {
		r.reported = reported
		r.at = time.Now()
	}
}

func (r *reportedTime) get() (now time.Time, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reported.Add(time.Since(r.at)), !r.reported.IsZero()
}
