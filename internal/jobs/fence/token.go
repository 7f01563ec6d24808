package fence

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A Holder is one lease of one task.
type Holder struct {
	Cell  string         `json:"cell"` // Whose scheduler granted it.
	Task  job.TaskID     `json:"task"`
	Epoch job.LeaseEpoch `json:"epoch"`
	Batch bool           `json:"batch,omitempty"` // Its commands give way to all others.

	// Granted can be believed, because the scheduler gives no permit unless it is the time on record.
	Granted job.GrantTime `json:"granted,omitempty"`

	// TokenDigest is set by the node that checks a token, if the certificate that signed the token may have expired.
	// The scheduler then gives a permit only if that is the very token which the task was started with.
	TokenDigest job.TokenDigest `json:"token_digest,omitempty"`
}

// GrantDate returns a time that is no earlier than the lease's grant.
func (h Holder) GrantDate() time.Time {
	if h.Granted != 0 {
		return time.UnixMicro(int64(h.Granted))
	}
	return h.Epoch.Date()
}

// Claims are all that a task's token states: the lease that it was made for, and what the task may do.
type Claims struct {
	Holder
	job.Delegation
}

// An Issuer makes a task's token, which outlives at least so many revocations of its job's tokens.
type Issuer func(claims Claims, revocations int) string

// tokenPrefix has the version of the format. The rest of a token is the Claims in
// JSON, a dot, and the signature of all that comes before the dot.
const tokenPrefix = "cellstone-task-2."

var encoding = base64.RawURLEncoding

// Token returns the task's credential, signed with the nodes' secret. Any node of
// the fleet can check it without asking another.
func (c Claims) Token(secret string) string { return sign(c.Encode(), secret) }

// Encode returns the start of a token, for a node that signs it in another way.
func (c Claims) Encode() string {
	claim, _ := json.Marshal(c) // Plain data.
	return tokenPrefix + encoding.EncodeToString(claim)
}

// ParseClaims undoes Claims.Encode.
func ParseClaims(claim string) (c Claims, ok bool) {
	text, err := encoding.DecodeString(strings.TrimPrefix(claim, tokenPrefix))
	if err == nil {
		err = json.Unmarshal(text, &c)
	}
	return c, err == nil
}

func sign(body, secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(body))
	return body + "." + encoding.EncodeToString(mac.Sum(nil))
}

// IsToken reports whether a token claims to be a task's.
func IsToken(token string) bool { return strings.HasPrefix(token, tokenPrefix) }

// Verify returns the claims of a token, if it was signed with the secret.
func Verify(token, secret string) (c Claims, ok bool) {
	text, _, _ := strings.Cut(strings.TrimPrefix(token, tokenPrefix), ".")
	if !hmac.Equal([]byte(token), []byte(sign(tokenPrefix+text, secret))) {
		return c, false
	}
	return ParseClaims(text)
}
