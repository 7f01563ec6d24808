package adminapi

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A Client names its version in the query of each call. A header would not do: nodes of protocol 11 and before would
// ignore that, and act on the call. They refuse any query, and change nothing.
const (
	versionParameter = "protocol"
	queryRefusal     = "its URL has a query" // What those nodes say.
)

var versionQuery = versionParameter + "=" + strconv.Itoa(wire.NodeVersion)

// UpgradeAdvice ends the refusal of another version.
const UpgradeAdvice = "All nodes of a fleet, and the cellstone command, must be of one version; see docs/upgrade.md"

// VersionOf returns the version that a call names, or "" if it names none, as a user's program need not.
func VersionOf(r *http.Request) string { return r.URL.Query().Get(versionParameter) }

// NeedsVersion reports whether a call must name its version. The others are the same in every version.
func (r Rule) NeedsVersion() bool { return r.Internal || r.Need == NeedNode || r.Need == NeedJoin }

// explainVersion says what a node means if it refuses the query, which has nothing but the version.
func explainVersion(failure *Error, addr string) *Error {
	if failure.Code != "bad_request" || !strings.Contains(failure.Message, queryRefusal) {
		return failure
	}
	return &Error{Kind: Invalid, Code: wire.RejectVersion, Message: fmt.Sprintf(
		"the node at %s runs an older version, with protocol 11 or below, and this program speaks %d; nothing was changed. %s",
		addr, wire.NodeVersion, UpgradeAdvice)}
}
