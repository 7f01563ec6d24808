package credentials

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// MethodCertify is how a node gets a certificate: its first with a join token, and
// each later one with the last.
var MethodCertify = adminapi.Declare[ca.Request, certification]("certify", adminapi.NeedJoin).Logged(ActionJoin)

// ActionJoin is MethodCertify's name in the event log.
const ActionJoin = "node join"

// signingPatience leaves a signer that has just started the time to catch up.
const signingPatience = 3 * gossip.Patience

// A certification is the answer to MethodCertify. A node that is no signer has no
// chain to give, but its keyring says who has.
type certification struct {
	Chain   ca.Chain       `json:"chain,omitempty"`
	Keyring access.Keyring `json:"keyring"`
}

func (w *Manager) credentialsPath() string { return filepath.Join(w.cfg.Dir, "node.pem") }

func (w *Manager) hosts() []string {
	host, _, _ := net.SplitHostPort(w.cfg.Addr)
	return append([]string{host}, w.cfg.CertNames...)
}

// getCredentials returns once the node has a certificate that has not expired.
func (w *Manager) getCredentials(ctx context.Context) error {
	creds, err := ca.LoadCredentials(w.credentialsPath())
	if w.fresh = err != nil; !w.fresh && creds.Identity().Name != w.cfg.Node {
		return fmt.Errorf("%w: %s belongs to %s, not to %s; nothing was changed", ErrMisconfigured, w.cfg.Dir, creds.Identity().Name, w.cfg.Node)
	}
	w.setCredentials(creds)
	if !w.fresh && w.cfg.Authority == "" {
		expired, stopped := w.hasExpired(ctx, creds)
		if stopped != nil {
			return stopped
		}
		if expired {
			err = fmt.Errorf("its certificate expired on %s", creds.Expires().Format(time.DateOnly))
		}
	}
	switch {
	case w.cfg.Authority != "":
		return w.becomeSigner(ctx)
	case err == nil:
		return nil
	case w.cfg.JoinToken != "":
		return w.enrol(ctx)
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: give it a --join-token, or the --authority that `cellstone init` makes; or to do without TLS, --insecure", ErrMisconfigured)
	}
	return fmt.Errorf("%w: %w; give it a --join-token", ErrMisconfigured, err)
}

func (w *Manager) becomeSigner(ctx context.Context) (err error) {
	now := w.cfg.Now().UTC()
	if w.signer, err = ca.Load(w.cfg.Authority); err != nil {
		return fmt.Errorf("%w: %w", ErrMisconfigured, err)
	}
	if !w.fresh && w.creds.Load().Pin() != w.signer.Pin() {
		return fmt.Errorf("%w: the certificate in %s is not from the authority in %s", ErrMisconfigured, w.cfg.Dir, w.cfg.Authority)
	}
	var news access.Keyring
	if news.Tokens, err = ca.FirstTokens(w.cfg.Authority, now); err != nil {
		return fmt.Errorf("%w: %w", ErrMisconfigured, err)
	}
	// A removal ends the join tokens from before it. A token that is known already keeps its own, lower count in a merge.
	for i := range news.Tokens {
		news.Tokens[i].Removals = len(w.ring.get().Removals)
	}
	generation := w.ring.get().Newcomer(w.cfg.Node).Generation
	if !w.fresh {
		generation = w.creds.Load().Identity().Generation
	}
	news.Signers = w.signerEntry(now, generation)
	w.learn(news)
	if w.fresh {
		return w.signOwn(generation)
	}
	return w.renew(ctx)
}

func (w *Manager) signOwn(generation int) error {
	return w.replaceCredentials(func(req ca.Request) (ca.Chain, error) {
		if !w.cfg.TimeAgreed() {
			return w.signProvisional(req, generation)
		}
		return w.signer.Sign(req, generation, w.cfg.Now(), w.cfg.lifetime())
	})
}

// replaceCredentials has a new key certified. Credentials that cannot be saved still serve until a restart.
func (w *Manager) replaceCredentials(sign func(ca.Request) (ca.Chain, error)) error {
	key := ca.NewKey()
	public, _ := x509.MarshalPKIXPublicKey(key.Public()) // It is a key of a known kind.
	chain, err := sign(ca.Request{Node: w.cfg.Node, Hosts: w.hosts(), Key: public})
	if err != nil {
		return err
	}
	creds, err := ca.NewCredentials(key, chain)
	if err != nil {
		return err
	}
	if err := creds.Save(w.credentialsPath()); err != nil {
		w.cfg.Logger.Warn("cannot save the certificate", "error", err)
	}
	w.setCredentials(creds)
	w.cfg.Logger.Info("got a certificate", "expires", creds.Expires())
	return nil
}

// enrol waits for a signer to answer. The token's pin shows that it is the fleet's.
func (w *Manager) enrol(ctx context.Context) error {
	if len(w.cfg.Contacts) == 0 {
		return fmt.Errorf("%w: a --join-token needs --join or --directory, to say where the fleet is", ErrMisconfigured)
	}
	for logged := (time.Time{}); ; {
		err := w.askSigners(func(addr string, req ca.Request, reply *certification) error {
			ctx, cancel := context.WithTimeout(ctx, signingPatience)
			defer cancel()
			web := adminapi.WithinFleet(adminapi.HTTPFor(w.cfg.JoinToken), w.cfg.Member)
			return adminapi.Client{Addr: addr, Token: w.cfg.JoinToken, HTTP: web}.Call(ctx, MethodCertify.Name, req, reply)
		})
		if err == nil || errors.Is(err, errTurnedDown) {
			return err
		}
		if now := w.cfg.Now(); now.Sub(logged) >= 30*time.Second {
			logged = now
			w.cfg.Logger.Info("waiting for a certificate", "reason", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

var errTurnedDown = fmt.Errorf("%w: its join token was turned down; get another with `cellstone token create NAME --role join`", ErrMisconfigured)

// A certifyCall calls MethodCertify at one address.
type certifyCall func(addr string, req ca.Request, reply *certification) error

// askSigners tries the signers that are known, and then the contacts, who may name more.
// A refusal is final only if all have answered: a token may be too new for some to know it.
func (w *Manager) askSigners(call certifyCall) error {
	return w.replaceCredentials(func(req ca.Request) (ca.Chain, error) {
		var refusal, silence error
		asked := []string{w.cfg.Addr}
		for addr, ok := w.nextToAsk(asked); ok; addr, ok = w.nextToAsk(asked) {
			asked = append(asked, addr)
			var reply certification
			err := call(addr, req, &reply)
			w.learn(reply.Keyring)
			if len(reply.Chain) > 0 {
				err = w.checkNewDates(addr, reply.Chain)
				if err == nil {
					return reply.Chain, nil
				}
			}
			if e, ok := errors.AsType[*adminapi.Error](err); ok && (e.Kind == adminapi.Invalid && e.Code != wire.RejectVersion || e.Code == wire.RejectForbidden) {
				refusal = fmt.Errorf("%w (%s: %s)", errTurnedDown, addr, e.Message)
			} else if err != nil {
				silence = err
			}
		}
		if refusal != nil && silence != nil {
			return nil, errors.New("its join token was turned down, but not every node has answered")
		}
		return nil, cmp.Or(refusal, silence, errors.New("none of those who answered is a signer, or knows of one"))
	})
}

func (w *Manager) nextToAsk(asked []string) (string, bool) {
	for _, addrs := range [][]string{w.ring.get().SignerAddrs(), w.cfg.Contacts} {
		for _, addr := range gossip.Pick(addrs, len(addrs)) {
			if !slices.Contains(asked, addr) {
				return addr, true
			}
		}
	}
	return "", false
}

// cellToName returns the cell's ID that the certificate should have. A signer's has none, since it could always certify itself again.
func (w *Manager) cellToName() string {
	if w.signer != nil {
		return ""
	}
	return cmp.Or(w.fleet.CellID(), w.creds.Load().Basis().Cell.Name)
}

// renew fails only if the node has been removed.
func (w *Manager) renew(ctx context.Context) error {
	creds := w.creds.Load()
	removed := w.rebuffed.Load() == creds || !w.ring.upholds(creds.Basis())
	cellID := w.cellToName()
	var err error
	switch {
	case removed && w.signer != nil && w.isNewcomer():
		generation := max(creds.Identity().Generation+1, w.ring.get().Newcomer(w.cfg.Node).Generation)
		w.learn(access.Keyring{Signers: w.signerEntry(w.cfg.Now().UTC(), generation)})
		err = w.signOwn(generation)
	case removed:
		return fmt.Errorf("%w: it was removed from the fleet; to bring it back as a new node, empty %s; "+
			"but if its cell was forgotten, or has been restored to before the removal, delete only %s, and give it a new --join-token",
			ErrMisconfigured, w.cfg.Dir, w.credentialsPath())
	case !w.due(creds) && creds.Basis().Cell.Name == cellID:
	case w.signer != nil:
		err = w.signOwn(creds.Identity().Generation)
	default:
		err = w.askSigners(func(addr string, req ca.Request, reply *certification) error {
			req.Cell.Name = cellID
			return w.caller.Call(ctx, signingPatience, addr, MethodCertify.Name, req, reply)
		})
	}
	if now := w.cfg.Now(); err != nil && ctx.Err() == nil && now.Sub(w.warned) >= time.Hour {
		w.warned = now
		w.cfg.Logger.Warn("cannot renew the certificate", "expires", creds.Expires(), "error", err)
	}
	return nil
}

// isNewcomer reports whether a removal of this node's name must have been that of an earlier node. A signer with an
// empty disk cannot know that its name has been used, and nor can another such signer that answers it first.
func (w *Manager) isNewcomer() bool { return w.fresh && !w.informed.Load() || !w.fleet.HasJoined() }

// certify answers MethodCertify.
func (w *Manager) certify(ctx context.Context, req ca.Request) (reply certification, err error) {
	if <-w.caughtUp; !w.SpeaksTLS() {
		return reply, errNoTLS
	}
	reply.Keyring = w.ring.get().Keyring
	grant, id := access.From(ctx), reply.Keyring.Newcomer(req.Node)
	switch {
	case grant.Node && grant.Basis.Node.Name != req.Node:
		return reply, adminapi.Errorf(adminapi.Invalid, "bad_request", "%s cannot renew the certificate of %s", grant.Name, req.Node)
	case grant.Node:
		id = grant.Basis.Node
	case !access.IsNodeName(req.Node):
		return certification{}, errNodeName
	}
	if w.signer == nil {
		return certification{Keyring: access.Keyring{Signers: reply.Keyring.PresentSigners()}}, nil
	}
	if req.Cell = reply.Keyring.Newcomer(req.Cell.Name); req.Cell.Name == grant.Basis.Cell.Name {
		req.Cell = grant.Basis.Cell
	}
	if reply.Chain, err = w.signer.Sign(req, id.Generation, w.cfg.Now(), w.cfg.lifetime()); err != nil {
		return reply, adminapi.Errorf(adminapi.Invalid, "bad_request", "cannot sign that: %v", err)
	}
	return reply, nil
}

var errNoTLS = adminapi.Errorf(adminapi.Invalid, "no_tls", "this fleet runs with --insecure, so its nodes need no certificate and no join token")
