package credentials

import (
	"errors"
	"path/filepath"
	"testing"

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
