package adminapi

import "time"

// The methods about secrets. None returns a value.
var (
	MethodPutSecret    = Declare[SecretRequest, SecretChange]("put-secret", NeedAdmin).Logged("secret put")
	MethodDeleteSecret = Declare[SecretName, SecretChange]("delete-secret", NeedAdmin).Logged("secret delete")
	MethodSecrets      = Declare[None, []Secret]("secrets", NeedJobs)
)

// MaxSecretSize fits a certificate chain and its key.
const MaxSecretSize = 32 << 10

// SecretRequest creates a secret, or replaces it.
type SecretRequest struct {
	Name string `json:"name"`

	// If Jobs is empty, a secret that exists keeps its grants.
	Jobs       []string `json:"jobs,omitempty"`
	Submitters []string `json:"submitters,omitempty"`

	Value SecretValue `json:"value"`
}

// A SecretValue is an object, because the event log leaves those out.
type SecretValue struct {
	Bytes []byte `json:"base64"`
}

// SecretName names a secret in a request.
type SecretName struct {
	Name string `json:"name"`
}

// A Secret describes one, without its value.
type Secret struct {
	Name       string    `json:"name"`
	Changed    time.Time `json:"changed"`
	Jobs       []string  `json:"jobs"`
	Submitters []string  `json:"submitters"`
}

// A SecretChange is stored on every node but the Unreached, which learn of it later.
type SecretChange struct {
	Secret
	Unreached []string `json:"unreached"`
}
