package credentials

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAChangeOfASecretThatCannotBeSavedIsNotConfirmed(t *testing.T) {
	p := startPeers(t, 1)[0]
	put := adminapi.SecretRequest{Name: "db"}
	put.Value.Bytes = []byte("password")
	if _, err := p.putSecret(t.Context(), put); err != nil {
		t.Fatal(err)
	}
	p.ring.closed, p.ring.path = false, filepath.Join(t.TempDir(), "missing", "keyring.json")
	_, deleting := p.deleteSecret(t.Context(), adminapi.SecretName{Name: "db"})
	_, putting := p.putSecret(t.Context(), put)
	for _, err := range []error{deleting, putting} {
		if failure, ok := errors.AsType[*adminapi.Error](err); !ok || failure.Kind != adminapi.Unknown {
			t.Errorf("got %v, want an unknown outcome", err)
		}
	}
}

func secretFor(name, jobName string) adminapi.SecretRequest {
	put := adminapi.SecretRequest{Name: name, Jobs: []string{jobName}, Submitters: []string{"deployer"}}
	put.Value.Bytes = []byte("password")
	return put
}

func TestARevokedTokensJobGetsNoSecret(t *testing.T) {
	p := startPeers(t, 1)[0]
	if _, err := p.putSecret(t.Context(), secretFor("db", "shop")); err != nil {
		t.Fatal(err)
	}
	for _, by := range []job.Delegation{{Submitter: "deployer", TokenHash: "first"}, {Submitter: "alice", TokenHash: "second", Admin: true}} {
		for _, revoked := range []bool{false, true} {
			p.learn(access.Keyring{Tokens: []access.Record{{Hash: by.TokenHash, Name: by.Submitter, Revoked: revoked}}})
			if _, err := p.Secret(t.Context(), "db", "shop", by); (err != nil) != revoked {
				t.Errorf("the token %s is revoked: %v; its job got the error %v", by.Submitter, revoked, err)
			}
		}
	}
}

func TestANodeThatHasYetToLearnATokenDoesNotBlameItsJob(t *testing.T) {
	p := startPeers(t, 1)[0]
	if _, err := p.putSecret(t.Context(), secretFor("db", "shop")); err != nil {
		t.Fatal(err)
	}
	_, err := p.Secret(t.Context(), "db", "shop", job.Delegation{Submitter: "alice", TokenHash: "new", Admin: true})
	if _, ofNode := errors.AsType[*adminapi.Error](err); !ofNode {
		t.Errorf("got %v, where the node is at fault", err)
	}
}

func TestOnlyAPutThatAddsToTheSecretsIsRefusedAtTheirLimit(t *testing.T) {
	p := startPeers(t, 1)[0]
	var secrets []access.Secret
	for i := range maxSecrets + 1 { // As after puts on both sides of a cut.
		secrets = append(secrets, access.Secret{Name: fmt.Sprintf("s%04d", i), Sealed: []byte("sealed")})
	}
	p.learn(access.Keyring{Secrets: secrets})
	expect := func(name string, allowed bool) {
		t.Helper()
		if _, err := p.putSecret(t.Context(), secretFor(name, "shop")); (err == nil) != allowed {
			t.Errorf("a put of %s got the error %v", name, err)
		}
	}
	expect("s0000", true)
	expect("new", false)
	for _, name := range []string{"s0001", "s0002"} {
		p.deleteSecret(t.Context(), adminapi.SecretName{Name: name})
	}
	expect("new", true)
	expect("s0001", false)
}
