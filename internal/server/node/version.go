package node

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file refuses callers of another version, before they can change anything.

// refuseHello returns the reason for rejecting a hello of another version.
func (d *listeners) refuseHello(hello wire.Hello, grant access.Grant) string {
	if hello.Purpose.Version() == wire.ClientVersion {
		return fmt.Sprintf("this node speaks version %d of the clients' protocol, not %d", wire.ClientVersion, hello.Version)
	}
	return d.refuseVersion(strconv.Itoa(hello.Version), hello.Addr, grant)
}

// speaksOurVersion is true of an admin call that names this version, and of any request that needs to name none.
func speaksOurVersion(r *http.Request) bool {
	if version := adminapi.VersionOf(r); version != "" && strings.HasPrefix(r.URL.Path, adminapi.PathPrefix) {
		return version == strconv.Itoa(wire.NodeVersion)
	}
	rule, named := ruleFor(r)
	fromNode := r.Header.Get(adminapi.FleetHeader) != "" // It may be calling a method that is open to users.
	return !fromNode && !(named && rule.NeedsVersion())
}

// refuseCall returns the reason for refusing a request that fails speaksOurVersion.
func (d *listeners) refuseCall(r *http.Request, grant access.Grant) string {
	return d.refuseVersion(cmp.Or(adminapi.VersionOf(r), "11 or below"), r.RemoteAddr, grant)
}

func (d *listeners) refuseVersion(theirs, from string, grant access.Grant) string {
	why := fmt.Sprintf("%s speaks protocol %d, and its caller speaks %.20s; nothing was changed. %s", d.cfg.Name, wire.NodeVersion, theirs, adminapi.UpgradeAdvice)
	if grant.Node {
		d.warnOfVersion(why, from)
	}
	return why
}

// warnOfVersion logs at most once a minute, because the other node tries again all the time.
func (d *listeners) warnOfVersion(why, from string) {
	now, last := time.Now().Unix()/60, d.versionWarned.Load()
	if now != last && d.versionWarned.CompareAndSwap(last, now) {
		d.cfg.Logger.Warn("refusing a node of another version", "from", from, "reason", why)
	}
}
