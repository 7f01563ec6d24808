package credentials

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Certificates are dated and checked by the cell time. But a node gets the cell time from its peers, over connections
// that need certificates, so a node that starts with a wrong clock would be locked out, and a signer would give out
// certificates that nobody accepts. This file and peerdates.go have the rules for the moments before the time is
// agreed. Network Time Security has the same problem (RFC 8915, section 8.5).
// See journal/541-certificates-before-the-time-is-known.md.

// hasExpired reports whether a starting node's certificate has expired. If the node's clock says so, other nodes are
// asked, because the clock may be what is wrong. It waits until one of them accepts or refuses the certificate, since
// after a power cut this node may be the first that is up. The only error is that of ctx.
func (w *Manager) hasExpired(ctx context.Context, creds *ca.Credentials) (bool, error) {
	caller := gossip.NewCaller(w.mutualDial(w.cfg.Dial), w.cfg.NodeSecret).Within(w.cfg.Member)
	defer caller.Close()
	others := slices.Concat(w.ring.get().SignerAddrs(), w.cfg.Contacts)
	others = slices.DeleteFunc(others, func(addr string) bool { return addr == w.cfg.Addr })
	var logged time.Time
	for !w.cfg.Now().Before(creds.Expires()) {
		var refused atomic.Bool
		accepted, _ := gossip.Each(others, func(addr string) error {
			var answer hearing
			err := caller.Call(ctx, gossip.Patience, addr, MethodTell.Name, telling{}, &answer)
			w.reportedTime.add(answer.Now)
			if isRefusal(err) {
				refused.Store(true)
			}
			return err
		})
		if len(accepted) > 0 {
			return false, nil
		}
		if refused.Load() || len(others) == 0 {
			return true, nil
		}
		if time.Since(logged) >= 30*time.Second {
			logged = time.Now()
			w.cfg.Logger.Info("waiting for another node to say whether the certificate has expired", "expires", creds.Expires())
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(time.Second):
		}
	}
	return false, nil
}

// isRefusal reports whether a call failed because the other node turned it down, and not for lack of an answer.
func isRefusal(err error) bool {
	if e, ok := errors.AsType[*net.OpError](err); ok {
		return e.Op == "remote error" // This is how package tls reports an alert from the other end.
	}
	e, ok := errors.AsType[*adminapi.Error](err)
	return ok && e.Code != wire.RejectNotReady
}

// expiryIsInDoubt reports whether a client's token has expired only by a time that is not agreed. The client must then
// be told to try again, because it would give up on a token that was called wrong.
//
// Join tokens are left out. They are shown to nodes that are in no cell yet, and so have no clocks to compare.
func (w *Manager) expiryIsInDoubt(hash string) bool {
	if w.cfg.TimeAgreed() {
		return false
	}
	ring := w.ring.get()
	record, found := ring.Find(hash)
	return found && !record.Has(access.RoleJoin) && ring.StateOf(record, w.cfg.Now()) == access.Expired
}

// signerEntry returns this node's entry for the keyring's list of signers, or nothing if the list has it already. The
// entry with the latest date wins, so the date is after that of the earlier entry whatever the clock says.
func (w *Manager) signerEntry(now time.Time, generation int) []access.Signer {
	entry := access.Signer{Node: w.cfg.Node, Addr: w.cfg.Addr, Since: now, Generation: generation}
	for _, earlier := range w.ring.get().Signers {
		if earlier.Node != entry.Node {
			continue
		}
		if earlier.Generation > generation || earlier.Addr == entry.Addr && earlier.Generation == generation {
			return nil
		}
		if !entry.Since.After(earlier.Since) {
			entry.Since = earlier.Since.Add(time.Second)
		}
	}
	return []access.Signer{entry}
}

// signProvisional signs a signer's own certificate before the time is agreed. The certificate lasts at least as long
// as the one that it replaces, so it is valid whether or not the clock is right.
func (w *Manager) signProvisional(req ca.Request, generation int) (ca.Chain, error) {
	until := w.cfg.Now().Add(w.cfg.lifetime())
	if old := w.creds.Load(); old != nil && old.Expires().After(until) {
		until = old.Expires()
	}
	return w.signer.SignProvisional(req, generation, until)
}

// due reports whether the node's certificate should be replaced.
func (w *Manager) due(creds *ca.Credentials) bool {
	now := w.cfg.Now()
	if creds.Provisional() {
		runningOut := creds.Expires().Sub(now) < w.cfg.lifetime()*2/3
		return w.cfg.TimeAgreed() || runningOut || !creds.Covers(w.hosts())
	}
	signedByWrongClock := w.signer != nil && now.Before(creds.TLS.Leaf.NotBefore)
	return signedByWrongClock || creds.Due(now, w.hosts())
}

// checkNewDates refuses a certificate that is not valid now, as one from a signer with a wrong clock would be. Taking
// it would lock this node out, even from asking for another.
func (w *Manager) checkNewDates(signer string, chain ca.Chain) error {
	cert, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return fmt.Errorf("the certificate from %s cannot be read: %w", signer, err)
	}
	now := w.cfg.Now()
	if now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		return fmt.Errorf("the certificate from %s is valid from %s to %s, so its clock or this node's is wrong",
			signer, cert.NotBefore.Format(time.DateTime), cert.NotAfter.Format(time.DateTime))
	}
	return nil
}
