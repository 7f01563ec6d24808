package permit

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"

	"github.com/cellstone/cellstone/internal/job"
)

// A Holder is one lease of one task.
type Holder struct {
	Cell  string         `json:"cell"` // Whose scheduler granted it.
	Task  job.TaskID     `json:"task"`
	Epoch job.LeaseEpoch `json:"epoch"`
	Batch bool           `json:"batch,omitempty"` // Its commands give way to all others.
}

// tokenPrefix has the version of the format. The rest of a token is the Holder in
// JSON, a dot, and the signature of all that comes before the dot.
const tokenPrefix = "cellstone-task-1."

var encoding = base64.RawURLEncoding

// Token returns the task's credential, signed with the nodes' secret. Any node of
// the fleet can check it without asking another.
func (h Holder) Token(secret string) string { return sign(h.Claim(), secret) }

// Claim returns the start of a token, for a node that signs it in another way.
func (h Holder) Claim() string {
	claim, _ := json.Marshal(h) // Plain data.
	return tokenPrefix + encoding.EncodeToString(claim)
}

// ParseClaim undoes Claim.
func ParseClaim(claim string) (h Holder, ok bool) {
	text, err := encoding.DecodeString(strings.TrimPrefix(claim, tokenPrefix))
	return h, err == nil && json.Unmarshal(text, &h) == nil
}

func sign(body, secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(body))
	return body + "." + encoding.EncodeToString(mac.Sum(nil))
}

// IsToken reports whether a token claims to be a task's.
func IsToken(token string) bool { return strings.HasPrefix(token, tokenPrefix) }

// Verify returns the holder of a token, if it was signed with the secret.
func Verify(token, secret string) (h Holder, ok bool) {
	text, _, _ := strings.Cut(strings.TrimPrefix(token, tokenPrefix), ".")
	if !hmac.Equal([]byte(token), []byte(sign(tokenPrefix+text, secret))) {
		return h, false
	}
	return ParseClaim(text)
}
