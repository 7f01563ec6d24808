package access

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A Secret is an encrypted value, and who may have it. Of two with one name, the later holds.
type Secret struct {
	Name       string    `json:"name"`
	Changed    time.Time `json:"changed"`
	Jobs       []string  `json:"jobs,omitempty"`
	Submitters []string  `json:"submitters,omitempty"` // The names of tokens, besides admins', that may submit those jobs.
	Sealed     []byte    `json:"sealed,omitempty"`     // Nil once it has been deleted.
}

// A SecretsKey encrypts a fleet's secrets. No data folder has it.
type SecretsKey [32]byte

func bySecretName(a, b Secret) int { return strings.Compare(a.Name, b.Name) }

func lastChangedFirst(a, b Secret) int {
	return cmp.Or(b.Changed.Compare(a.Changed), bytes.Compare(a.Sealed, b.Sealed))
}

// Secret returns the record of a name, which is of a deleted secret if there is none.
func (k Keyring) Secret(name string) Secret {
	if i, found := slices.BinarySearchFunc(k.Secrets, Secret{Name: name}, bySecretName); found {
		return k.Secrets[i]
	}
	return Secret{Name: name}
}

// Exists is false of a secret that has been deleted.
func (s Secret) Exists() bool { return s.Sealed != nil }

// CheckGrant says why the tasks of a job may not have the secret, if so. Any token with the role jobs can stop a job and
// take its name, so the name alone is not enough.
func (s Secret) CheckGrant(jobName string, by job.Delegation) error {
	switch {
	case !s.Exists():
		return fmt.Errorf("there is no secret named %s", s.Name)
	case !slices.Contains(s.Jobs, jobName):
		return fmt.Errorf("the secret %s is not granted to the job %s", s.Name, jobName)
	case !by.Admin && !slices.Contains(s.Submitters, by.Submitter):
		return fmt.Errorf("the secret %s is not granted to jobs that the token %s submits", s.Name, by.Submitter)
	}
	return nil
}

func (k *SecretsKey) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:]) // Its size is right.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// terms are authenticated with the value, so that whoever can edit a disk cannot grant it to another job.
func (s Secret) terms() []byte {
	text, _ := json.Marshal(Secret{Name: s.Name, Jobs: s.Jobs, Submitters: s.Submitters}) // Plain data.
	return text
}

// Seal sets the value. The other fields must have been set.
func (s *Secret) Seal(key *SecretsKey, value []byte) {
	s.Sealed = key.cipher().Seal(nil, nil, value, s.terms())
}

// Open returns the value.
func (s Secret) Open(key *SecretsKey) ([]byte, error) {
	value, err := key.cipher().Open(nil, nil, s.Sealed, s.terms())
	if err != nil {
		return nil, fmt.Errorf("the secret %s was encrypted with another key, and must be put again", s.Name)
	}
	return value, nil
}
