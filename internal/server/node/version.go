package node

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file refuses callers whose version does not fit this node's, before they can change anything.

// refuseHello returns the reason for rejecting a hello that is not compatible.
func (d *listeners) refuseHello(hello wire.Hello, grant access.Grant) string {
	if !hello.Purpose.IsBetweenNodes() {
		return fmt.Sprintf("this node speaks version %d of the clients' protocol, not %d", wire.ClientVersion, hello.Version)
	}
	return d.refuseVersion(hello.Protocols().Newest, hello.Addr, grant)
}

// followDialer brings this node up to the stage of a node of its own fleet, before it takes anything from that node. It
// closes the connection if this node is later fenced against the dialer.
func (d *listeners) followDialer(hello wire.Hello, conn net.Conn) (stop func(), err error) {
	if hello.Purpose == wire.ForPeer || hello.Fleet != "" && hello.Fleet == d.member.FleetID() {
		err = d.member.Advance(hello.Protocols().Stage)
	}
	if hello.Active <= release.Own().Fenced {
		err = nil // A full disk need not cut a node off while the dialer still writes the old formats.
	}
	return d.member.OnceFencedOut(hello.Protocols(), func() { conn.Close() }), err
}

// speaksOurVersion is true of an admin call that names a version which fits, and of any request that needs to name none.
func speaksOurVersion(r *http.Request) bool {
	rule, ruled := ruleFor(r)
	fromNode := r.Header.Get(adminapi.FleetHeader) != "" // It may be calling a method that is open to users.
	inEveryVersion := !fromNode && !(ruled && rule.NeedsVersion())
	theirs, named := adminapi.ProtocolsOf(r)
	if !named || !strings.HasPrefix(r.URL.Path, adminapi.PathPrefix) {
		return inEveryVersion
	}
	own := release.Own()
	if inEveryVersion {
		own.Fenced = release.Oldest // An older cellstone command can still ask for the status.
	}
	return own.CanTalkTo(theirs)
}

// refuseCall returns the reason for refusing a request that fails speaksOurVersion.
func (d *listeners) refuseCall(r *http.Request, grant access.Grant) string {
	theirs, _ := adminapi.ProtocolsOf(r)
	return d.refuseVersion(theirs.Newest, r.RemoteAddr, grant)
}

func (d *listeners) refuseVersion(newest release.Protocol, from string, grant access.Grant) string {
	theirs := fmt.Sprint(newest)
	if newest == 0 {
		theirs = "11 or below"
	}
	why := fmt.Sprintf("%s speaks protocol %d, and its caller speaks %s; nothing was changed. %s", d.cfg.Name, release.Own().Fenced, theirs, adminapi.UpgradeAdvice)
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
