package wire

import (
	"regexp"
	"strings"
)

// Redacted stands where a secret was.
const Redacted = "[secret]"

// tokenPattern matches a client's token and a task's, even if they are cut short, and whatever else a Pin has sealed.
// It does not match a host such as cellstone-1.example.com.
var tokenPattern = regexp.MustCompile(`cellstone-(\d+\.[A-Z2-7]{16}|task-\d+\.eyJ|\d+\.[\w+/=-]+\.sha256-)([\w.-]*\w)?`)

// shortestSecret keeps a secret that is an ordinary word from being given away by the gaps that it would leave.
const shortestSecret = 10

// Redact takes out of a text all that looks like a token, and some other secrets, which may have any form.
func Redact(text string, secrets ...string) string {
	text = tokenPattern.ReplaceAllLiteralString(text, Redacted)
	for _, secret := range secrets {
		if len(secret) >= shortestSecret {
			text = strings.ReplaceAll(text, secret, Redacted)
		}
	}
	return text
}
