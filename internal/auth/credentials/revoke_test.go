package credentials

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// A peer is a node of a cell that has no rounds of gossip, so it hears only what requests tell it.
type peer struct {
	noPeers
	*Manager
	t      *testing.T
	others []string
	cutOff atomic.Bool
}

func (p *peer) Circle() gossip.Circle {
	return gossip.Circle{Cell: p.others, NameOf: func(addr string) string { return addr }}
}

func startPeers(t *testing.T, count int) (peers []*peer) {
	_, dir := newAuthority(t)
	var addrs []string
	for range count {
		p := &peer{t: t, Manager: openSigner(t, dir, t.TempDir(), &testClock{agreed: true})}
		p.fleet = p
		p.ring.close() // A slow disk must not pass for a silent node.
		close(p.caughtUp)
		p.caller = gossip.NewCaller(func(ctx context.Context, addr string) (net.Conn, error) {
			if p.cutOff.Load() || peers[slices.Index(addrs, addr)].cutOff.Load() {
				return nil, errors.New("cut off")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}, "")
		mux := http.NewServeMux()
		p.Handle(mux)
		server := httptest.NewServer(mux)
		server.Config.SetKeepAlivesEnabled(false)
		t.Cleanup(server.Close)
		peers, addrs = append(peers, p), append(addrs, server.Listener.Addr().String())
	}
	for i, p := range peers {
		p.others = slices.Delete(slices.Clone(addrs), i, i+1)
	}
	return peers
}

var tokensMade atomic.Int64

func (p *peer) create(name, role string, ttl time.Duration) (token string) {
	token = access.Mint(fmt.Sprint(tokensMade.Add(1)), "")
	req := adminapi.TokenRequest{Name: name, Roles: []string{role}, TTL: ttl, Hash: access.Hash(token)}
	if _, err := p.createToken(p.t.Context(), req); err != nil {
		p.t.Fatal(err)
	}
	return token
}

// revoke returns the code of the error, or "ok".
func (p *peer) revoke(name string) string {
	_, err := p.revokeToken(p.t.Context(), adminapi.TokenName{Name: name})
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		return failure.Code
	}
	return "ok"
}

func (p *peer) wantRevoke(name, want string) {
	p.t.Helper()
	if got := p.revoke(name); got != want {
		p.t.Errorf("the revocation of %s: got %s, want %s", name, got, want)
	}
}

func (p *peer) accepts(token string) bool {
	_, err := p.Check(token)
	return err == nil
}

// heal ends a cut, and swaps keyrings as gossip would.
func (p *peer) heal() {
	p.cutOff.Store(false)
	for _, addr := range p.others {
		if _, _, err := p.swap(p.t.Context(), gossip.Patience, addr); err != nil {
			p.t.Fatal(err)
		}
	}
}

func TestARevocationByNameEndsATokenThatItsNodeHadNotHeardOf(t *testing.T) {
	for _, known := range []string{"none", "a valid one", "a revoked one"} {
		for _, stillCutOff := range []bool{false, true} {
			peers := startPeers(t, 2)
			stale, other := peers[0], peers[1]
			stale.cutOff.Store(known == "none")
			other.create("shop", "look", 0)
			stale.cutOff.Store(known != "a revoked one")
			other.wantRevoke("shop", "ok")
			stale.cutOff.Store(true)
			token := other.create("shop", "look", 0)

			if stale.cutOff.Store(stillCutOff); stillCutOff && known == "none" {
				stale.wantRevoke("shop", "unknown_token")
				continue
			}
			if stale.wantRevoke("shop", "ok"); stillCutOff {
				stale.heal()
			}
			if other.accepts(token) {
				t.Errorf("the node knew %s of that name (still cut off: %v), and the token is valid", known, stillCutOff)
			}
			if !stale.accepts(other.create("shop", "look", 0)) {
				t.Error("the name cannot be used again")
			}
		}
	}
}

func TestARevocationByAClockThatIsAheadEndsNoLaterToken(t *testing.T) {
	peers := startPeers(t, 2)
	peers[0].cfg.Now = func() time.Time { return time.Now().Add(year) }
	peers[1].create("shop", "look", 0)
	peers[0].wantRevoke("shop", "ok")
	token := peers[1].create("shop", "look", 0)
	if !peers[1].accepts(token) {
		t.Error("the new token is refused")
	}
	if peers[1].wantRevoke("shop", "ok"); peers[1].accepts(token) {
		t.Error("the new token cannot be revoked")
	}
}

func TestRevocationsAtOnceLeaveAnAdmin(t *testing.T) {
	for range 30 {
		peers := startPeers(t, 3)
		var tokens []string
		var revoking sync.WaitGroup
		for i, p := range peers {
			tokens = append(tokens, p.create(fmt.Sprint("admin-", i), "admin", 0))
		}
		for i, p := range peers {
			revoking.Go(func() {
				if code := p.revoke(fmt.Sprint("admin-", i)); (code == codeLastAdmin) != p.accepts(tokens[i]) {
					t.Errorf("the answer was %s, and the token is valid: %v", code, p.accepts(tokens[i]))
				}
			})
		}
		revoking.Wait()
		if !slices.ContainsFunc(tokens, peers[0].accepts) {
			t.Fatal("no admin is left")
		}
	}
}

// Another node has begun to revoke the older token, and counts on the newer.
func TestOfTwoRevocationsBesideADeadNodeOnlyTheHigherBallotGoesAhead(t *testing.T) {
	peers := startPeers(t, 3)
	p := peers[0]
	older, newer := p.create("older", "admin", 0), p.create("newer", "admin", 0)
	peers[2].cutOff.Store(true)
	rival := p.named("older")[0]
	rival.Ballot = 1000
	peers[1].ring.merge(access.Keyring{Tokens: []access.Record{rival}})
	if p.wantRevoke(idOf(newer), codeLastAdmin); !p.accepts(newer) || !p.accepts(older) {
		t.Errorf("the tokens are %+v", p.byAge())
	}
}

func TestRevocationsOnBothSidesOfACutLeaveAnAdmin(t *testing.T) {
	peers := startPeers(t, 2)
	older, newer := peers[0].create("older", "admin", 0), peers[0].create("newer", "admin", 0)
	peers[0].cutOff.Store(true)
	peers[0].wantRevoke("older", codeUnconfirmed)
	peers[0].wantRevoke(idOf(older), "ok")

	// That needs no other node.
	newest := peers[1].create("newest", "admin", 0)
	peers[1].wantRevoke(idOf(newer), "ok")
	peers[0].heal()
	if p := peers[0]; p.accepts(older) || p.accepts(newer) || !p.accepts(newest) {
		t.Errorf("the tokens are %+v", p.byAge())
	}
}

func idOf(token string) string { return access.Record{Hash: access.Hash(token)}.ID() }

func TestTheNewestAdminIsRevokedBesideADeadNode(t *testing.T) {
	peers := startPeers(t, 3)
	p, dead := peers[0], peers[2]
	own, leaked := p.create("own", "admin", 0), p.create("leaked", "admin", 0)
	dead.cutOff.Store(true)
	if p.wantRevoke("leaked", codeUnconfirmed); p.accepts(leaked) || peers[1].accepts(leaked) {
		t.Error("a node that answered accepts the token")
	}
	p.wantRevoke("own", codeLastAdmin)
	if dead.heal(); dead.accepts(leaked) || !dead.accepts(own) {
		t.Errorf("the node that returned has %+v", dead.byAge())
	}
	p.wantRevoke("leaked", "ok")
}

func TestNeitherOfTwoAdminsWhoRevokeEachOtherAcrossACutComesBack(t *testing.T) {
	peers := startPeers(t, 2)
	older, newer := peers[0].create("older", "admin", 0), peers[0].create("newer", "admin", 0)
	peers[0].cutOff.Store(true)
	peers[0].wantRevoke(idOf(older), "ok")
	peers[1].wantRevoke(idOf(newer), "ok")
	peers[0].heal()
	for _, p := range peers {
		if p.accepts(older) || p.accepts(newer) {
			t.Errorf("the tokens are %+v", p.byAge())
		}
	}
}

// suspend does what a70e083e did to an admin's token while some node was silent.
func (p *peer) suspend(token string) {
	r := p.named(tokenName(idOf(token)))[0]
	r.Suspended, r.Ballot = time.Now().UTC(), 1
	p.ring.merge(access.Keyring{Tokens: []access.Record{r}})
}

func TestTheLastTokenThatAnEarlierReleaseSuspendedStaysUntilThereIsAnother(t *testing.T) {
	peers := startPeers(t, 2)
	older, newer, leaked := peers[0].create("older", "admin", 0), peers[0].create("newer", "admin", 0), peers[0].create("leaked", "admin", 0)
	peers[0].cutOff.Store(true)
	peers[0].wantRevoke(idOf(older), "ok")
	peers[1].suspend(leaked)
	peers[1].suspend(newer)
	peers[0].heal()
	for _, p := range peers {
		p.wantRevoke(idOf(newer), codeLastAdmin)
		if p.accepts(older) || !p.accepts(newer) || p.accepts(leaked) {
			t.Errorf("the tokens are %+v", p.byAge())
		}
	}
	if peers[0].create("brief", "admin", time.Minute); !peers[1].accepts(newer) {
		t.Error("the last admin made way for one that is about to expire")
	}
	if peers[0].create("newest", "admin", 0); peers[1].accepts(newer) {
		t.Error("the revoked token stays although there is another admin")
	}
}

func TestARotationToABriefAdminBringsNoSuspendedTokenBack(t *testing.T) {
	peers := startPeers(t, 2)
	p, dead := peers[0], peers[1]
	p.create("own", "admin", 2*time.Hour)
	leaked := p.create("leaked", "admin", 0)
	dead.cutOff.Store(true)
	p.suspend(leaked)
	dead.heal()
	p.cfg.Now = func() time.Time { return time.Now().Add(90 * time.Minute) }
	brief := p.create("brief", "admin", time.Hour)
	if p.wantRevoke("own", "ok"); p.accepts(leaked) || dead.accepts(leaked) || !p.accepts(brief) {
		t.Errorf("the tokens are %+v", p.byAge())
	}
}

func TestAnAdminThatIsAboutToExpireIsNoSuccessor(t *testing.T) {
	p := startPeers(t, 1)[0]
	p.create("lasting", "admin", 0)
	p.create("brief", "admin", 10*time.Minute)
	p.wantRevoke("lasting", codeLastAdmin)
	p.create("quarterly", "admin", 90*24*time.Hour)
	p.wantRevoke("lasting", "ok")
}

// Two nodes were down together. The only node that knows of the revocation is in another cell, and answers last.
func TestARestartedNodeDoesNotCatchUpFromANeighborThatWasDownToo(t *testing.T) {
	peers := startPeers(t, 3)
	restarted, neighbor, abroad := peers[0], peers[1], peers[2]
	token := abroad.create("shop", "look", 0)
	abroad.cutOff.Store(true)
	abroad.wantRevoke("shop", "ok")
	abroad.cutOff.Store(false)

	restarted.saveContacts(gossip.Circle{Cells: map[string][]string{"west-1": restarted.others[1:]}})
	restarted.others = restarted.others[:1]
	restarted.caughtUp, neighbor.caughtUp = make(chan struct{}), make(chan struct{})
	abroad.deciding.Lock()
	time.AfterFunc(200*time.Millisecond, abroad.deciding.Unlock)
	var starting sync.WaitGroup
	defer starting.Wait()
	starting.Go(func() { restarted.catchUp(t.Context()) })
	if restarted.accepts(token) {
		t.Error("the revoked token was accepted")
	}
}

// A node that has no map yet knows only those in its --join.
func TestARestartedNodeAsksItsWholeCellIfThoseThatItJoinsAreDown(t *testing.T) {
	peers := startPeers(t, 3)
	restarted, joined, other := peers[0], peers[1], peers[2]
	token := other.create("shop", "look", 0)
	restarted.saveContacts(restarted.Circle())
	restarted.cutOff.Store(true)
	joined.cutOff.Store(true)
	other.wantRevoke("shop", "ok")

	restarted.cutOff.Store(false)
	restarted.others, restarted.caughtUp = restarted.others[:1], make(chan struct{})
	if restarted.catchUp(t.Context()); restarted.accepts(token) {
		t.Error("the revoked token was accepted")
	}
}

// abroad is the fleet of a node that has no neighbors, and speaks to the directory.
type abroad struct {
	noPeers
	directory []string
}

func (a abroad) Circle() gossip.Circle { return gossip.Circle{InGroup: true, Directory: a.directory} }

const slowRoundTrip = 2500 * time.Millisecond

type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(slowRoundTrip)
	return c.Conn.Write(p)
}

func TestTokensAndRevocationsCrossAVerySlowLink(t *testing.T) {
	peers := startPeers(t, 2)
	near, far := peers[0], peers[1]
	old := near.create("old", "look", 0)
	far.cutOff.Store(true)
	fresh := near.create("fresh", "look", 0)
	near.wantRevoke("old", "ok")
	if !far.accepts(old) || far.accepts(fresh) {
		t.Fatal("the news has crossed the cut")
	}
	far.fleet, far.caughtUp = abroad{directory: far.others}, make(chan struct{})
	far.caller = gossip.NewCaller(func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(2 * slowRoundTrip) // The handshakes of TCP and TLS.
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{conn}, err
	}, "")
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { far.Run(t.Context()) })
	for deadline := time.Now().Add(2 * time.Minute); far.accepts(old) || !far.accepts(fresh); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the revoked token is accepted: %v; the new one: %v", far.accepts(old), far.accepts(fresh))
		}
	}
}

func TestARevocationThatCannotBeSavedIsNotConfirmed(t *testing.T) {
	p := startPeers(t, 1)[0]
	token := p.create("shop", "look", 0)
	path := p.ring.path
	p.ring.closed, p.ring.path = false, filepath.Join(t.TempDir(), "missing", "keyring.json")
	if p.wantRevoke("shop", codeUnconfirmed); p.accepts(token) {
		t.Error("the token is still accepted")
	}
	p.ring.path = path
	p.wantRevoke("shop", "ok")
}
