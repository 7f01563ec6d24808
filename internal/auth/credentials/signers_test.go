package credentials

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestARemovedSignerIsNamedOnlyOnceItHasJoinedAgain(t *testing.T) {
	w, _ := openLoneSigner(t)
	other := access.Signer{Node: "east-1/b", Addr: "127.0.0.1:9", Since: time.Now()}
	isNamed := func() bool { return slices.Contains(w.ring.get().SignerAddrs(), other.Addr) }
	w.learn(access.Keyring{Signers: []access.Signer{other}})
	if !isNamed() {
		t.Fatal("a signer is not named")
	}
	w.learn(access.Keyring{Removals: []access.Removal{{Name: other.Node, ID: "1"}}})
	if isNamed() {
		t.Error("a signer that was removed is still named")
	}
	other.Generation, other.Since = 1, other.Since.Add(-time.Hour)
	w.learn(access.Keyring{Signers: []access.Signer{other}})
	if !isNamed() {
		t.Error("a new signer with the name of a removed one is not named")
	}
}

func TestTheLastSignersCertificateCannotBeRevoked(t *testing.T) {
	w, _ := openLoneSigner(t)
	signer := w.cfg.Node
	w.cfg.Node = "east-1/other"
	_, err := w.revokeNode(t.Context(), adminapi.TokenName{Name: signer})
	if refusal, ok := errors.AsType[*adminapi.Error](err); !ok || refusal.Code != "last_signer" || len(w.ring.get().Removals) > 0 {
		t.Fatalf("the answer was %v, and the removals are %v", err, w.ring.get().Removals)
	}
	w.learn(access.Keyring{Signers: []access.Signer{{Node: "east-1/new"}}})
	if _, err := w.revokeNode(t.Context(), adminapi.TokenName{Name: signer}); err != nil {
		t.Errorf("with a second signer: %v", err)
	}
}

func TestTheJoinTokenOfARepeatedInitIsEndedOnlyByALaterRemoval(t *testing.T) {
	authority, dir := newAuthority(t)
	dataDir := t.TempDir()
	restart := func() *Manager { return openSigner(t, dir, dataDir, &testClock{agreed: true}) }
	removal := func(id string) access.Keyring {
		return access.Keyring{Removals: []access.Removal{{Name: "east-1/b", ID: id}}}
	}
	restart().learn(removal("1"))

	token, err := authority.JoinToken(dir, time.Now(), time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	w := restart()
	if _, valid := w.ring.get().Grant(token, time.Now()); !valid {
		t.Error("a removal ended a join token that was made after it")
	}
	w.learn(removal("2"))
	if _, valid := restart().ring.get().Grant(token, time.Now()); valid {
		t.Error("a restart brought back a join token that a removal had ended")
	}
}

type membership struct {
	noPeers
	joined bool
}

func (m membership) HasJoined() bool { return m.joined }

func TestASignerTakesARemovedNameUntilItHasJoined(t *testing.T) {
	w, _ := openLoneSigner(t)
	w.fleet = membership{joined: false}
	w.informed.Store(true) // By another signer with an empty disk.
	w.learn(access.Keyring{Removals: []access.Removal{{Name: w.cfg.Node, ID: "1"}, {Name: w.cfg.Node, ID: "2"}}})
	if err := w.renew(t.Context()); err != nil || w.creds.Load().Identity().Generation != 2 {
		t.Fatalf("it is %v: %v", w.creds.Load().Identity(), err)
	}
	w.fleet = membership{joined: true}
	w.learn(access.Keyring{Removals: []access.Removal{{Name: w.cfg.Node, ID: "3"}}})
	if err := w.renew(t.Context()); !errors.Is(err, ErrMisconfigured) {
		t.Errorf("its own removal ended in %v", err)
	}
}
