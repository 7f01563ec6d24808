package credentials

import (
	"crypto/x509"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/ca"
)

const year = 365 * 24 * time.Hour

// A testClock is what a credential manager is told of the time.
type testClock struct {
	offset time.Duration
	agreed bool
}

// openSigner starts a signer that has no other node to ask.
func openSigner(t *testing.T, authorityDir, dataDir string, clock *testClock) *Manager {
	t.Helper()
	w, err := Open(t.Context(), Config{
		Settings: Settings{Authority: authorityDir}, Node: "east-1/a", Addr: "127.0.0.1:1", Dir: dataDir,
		Contacts: []string{"127.0.0.1:2"}, Logger: slog.New(slog.DiscardHandler),
		Now:        func() time.Time { return time.Now().Add(clock.offset) },
		TimeAgreed: func() bool { return clock.agreed },
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func newAuthority(t *testing.T) (authority *ca.Authority, dir string) {
	dir = t.TempDir()
	authority, _, err := ca.Init(dir, time.Now().Add(-2*year))
	if err != nil {
		t.Fatal(err)
	}
	return authority, dir
}

func expectValidNow(t *testing.T, w *Manager, when string) {
	t.Helper()
	cert := w.creds.Load().TLS.Leaf
	if now := time.Now(); now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		t.Fatalf("%s, the certificate is valid from %v to %v", when, cert.NotBefore, cert.NotAfter)
	}
}

func TestACertificateFromASignerWithAWrongClockIsNotTaken(t *testing.T) {
	authority, dir := newAuthority(t)
	w := openSigner(t, dir, t.TempDir(), &testClock{agreed: true})
	for offset, wantTaken := range map[time.Duration]bool{0: true, year: false, -year: false} {
		err := w.askSigners(func(_ string, req ca.Request, reply *certification) (err error) {
			reply.Chain, err = authority.Sign(req, 0, time.Now().Add(offset), usualLifetime)
			return err
		})
		if taken := err == nil; taken != wantTaken {
			t.Errorf("asking a signer that is ahead by %v gave the error %v", offset, err)
		}
		expectValidNow(t, w, "after asking")
	}
}

func TestASignerThatRestartsWithAWrongClockKeepsAValidCertificate(t *testing.T) {
	for _, offset := range []time.Duration{year, -year} {
		_, dir := newAuthority(t)
		dataDir := t.TempDir()
		openSigner(t, dir, dataDir, &testClock{agreed: true})

		clock := &testClock{offset: offset}
		w := openSigner(t, dir, dataDir, clock)
		expectValidNow(t, w, "before the time is agreed")

		*clock = testClock{agreed: true}
		if err := w.renew(t.Context()); err != nil {
			t.Fatal(err)
		}
		expectValidNow(t, w, "once the time is agreed")
		if creds := w.creds.Load(); creds.Provisional() || time.Until(creds.Expires()) > usualLifetime {
			t.Errorf("the provisional certificate was kept, and lasts until %v", creds.Expires())
		}
	}
}

func TestASignerThatMovesIsFoundWhateverItsClockSaid(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{year, 0}, {0, -year}} {
		_, dir := newAuthority(t)
		dataDir := t.TempDir()
		cfg := openSigner(t, dir, dataDir, &testClock{offset: offsets[0]}).cfg
		cfg.Addr = "127.0.0.1:3"
		cfg.Now = func() time.Time { return time.Now().Add(offsets[1]) }
		w, err := Open(t.Context(), cfg, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := w.ring.get().SignerAddrs(); !slices.Equal(got, []string{cfg.Addr}) {
			t.Errorf("with the offsets %v, the keyring says that the signer is at %v", offsets, got)
		}
	}
}

func TestACallerIsJudgedByTheReportedTimeOnlyIfTheClockIsInDoubt(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		offset    time.Duration
		reports   []time.Duration // How wrong the clocks of the dialed nodes are.
		wantValid bool
	}{
		"right, alone":             {wantValid: true},
		"right, with a slow peer":  {reports: []time.Duration{-day}, wantValid: true},
		"ahead, alone":             {offset: year},
		"ahead, with a right peer": {offset: year, reports: []time.Duration{0}, wantValid: true},
		"ahead, with both":         {offset: year, reports: []time.Duration{0, -day}, wantValid: true},
		"behind, alone":            {offset: -year},
		"behind, with a peer":      {offset: -year, reports: []time.Duration{0}, wantValid: true},
	} {
		authority, dir := newAuthority(t)
		dataDir := t.TempDir()
		openSigner(t, dir, dataDir, &testClock{agreed: true})
		w := openSigner(t, dir, dataDir, &testClock{offset: c.offset})
		for _, offset := range c.reports {
			w.reportedTime.add(time.Now().Add(offset))
		}
		for lifetime, want := range map[time.Duration]bool{day: c.wantValid, -time.Minute: false} {
			creds := signedCredentials(t, authority, time.Now(), lifetime)
			err := w.verifyCaller([]*x509.Certificate{creds.TLS.Leaf, creds.Root})
			if (err == nil) != want {
				t.Errorf("%s: a certificate with %v left got the error %v", name, lifetime, err)
			}
		}
	}
}

func signedCredentials(t *testing.T, authority *ca.Authority, issued time.Time, lifetime time.Duration) *ca.Credentials {
	t.Helper()
	key := ca.NewKey()
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	chain, err := authority.Sign(ca.Request{Node: "east-1/b", Key: public}, 0, issued, lifetime)
	if err != nil {
		t.Fatal(err)
	}
	creds, err := ca.NewCredentials(key, chain)
	if err != nil {
		t.Fatal(err)
	}
	return creds
}
