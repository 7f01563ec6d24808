package adminapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A Client names its version in the query of each call. A header would not do: nodes of protocol 11 and before would
// ignore that, and act on the call. They refuse any query, and change nothing.
const (
	versionParameter = "protocol"
	queryRefusal     = "its URL has a query" // What those nodes say.
)

// versionQuery names this process's fence, and the newest protocol that it knows.
func versionQuery() string {
	own := release.Own()
	return fmt.Sprintf("%s=%d-%d", versionParameter, own.Fenced, own.Newest)
}

// isVersionQuery reports whether a query names a version, and nothing else.
func isVersionQuery(query string) bool {
	return strings.HasPrefix(query, versionParameter+"=") && !strings.ContainsAny(query, "&;")
}

// UpgradeAdvice ends the refusal of another version.
const UpgradeAdvice = "Upgrade whichever is older; see docs/operations/upgrade.md"

// ProtocolsOf describes a caller, unless it names no version, as a user's program need not. A number that cannot be
// read counts as 0, which no node accepts.
func ProtocolsOf(r *http.Request) (_ release.Protocols, named bool) {
	version := r.URL.Query().Get(versionParameter)
	first, last, _ := strings.Cut(version, "-")
	fenced, _ := strconv.Atoi(first)
	newest, _ := strconv.Atoi(cmp.Or(last, first))
	return release.Protocols{Newest: release.Protocol(newest), Stage: release.Stage{Fenced: release.Protocol(fenced)}}, version != ""
}

// NeedsVersion reports whether a call must name its version. The others are the same in every version.
func (r Rule) NeedsVersion() bool { return r.Internal || r.Need == NeedNode || r.Need == NeedJoin }

// explainVersion says what a node means if it refuses the query, which has nothing but the version.
func explainVersion(failure *Error, addr string) *Error {
	if failure.Code != "bad_request" || !strings.Contains(failure.Message, queryRefusal) {
		return failure
	}
	return &Error{Kind: Invalid, Code: wire.RejectVersion, Message: fmt.Sprintf(
		"the node at %s runs an older version, with protocol 11 or below, and this program speaks %d; nothing was changed. %s",
		addr, release.Newest, UpgradeAdvice)}
}
