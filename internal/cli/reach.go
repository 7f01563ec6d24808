package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strings"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/devfleet"
)

// localFleet returns the fleet that requests go to, or nil if --addr names one.
func (a *app) localFleet() (*devfleet.Fleet, error) {
	if len(a.addrs) > 0 {
		return nil, nil
	}
	return devfleet.Open(a.dir)
}

// finder returns the addresses and the token of the fleet that requests go to.
func (a *app) finder() (finder admin.Finder, err error) {
	fleet, err := a.localFleet()
	if err != nil {
		return finder, err
	}
	if fleet != nil {
		finder, err = fleet.Finder()
		if err == nil && !fleet.IsUp() {
			err = fail(exitRefused, "fleet_down", "the local fleet in %s is down", fleet.Dir()).advise("Start it with `cellstone dev up`.")
		}
	}
	for _, addr := range a.addrs {
		addr = strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(addr), "http://"), "/")
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return finder, badUsage("the address %q is not a host:port", addr)
		}
		finder.Addrs = append(finder.Addrs, addr)
	}
	finder.Token = cmp.Or(a.token, finder.Token)
	return finder, err
}

// connect returns a client whose calls are bounded by --timeout.
func (a *app) connect() (*client.Client, error) {
	finder, err := a.finder()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Addrs: finder.Addrs, Token: finder.Token, Timeout: cmp.Or(a.timeout, defaultTimeout)})
}

// A contact is a node that answers, and the status that it gave.
type contact struct {
	admin.Client
	status admin.Status
}

// ask finds a node that answers and passes it to call, all within --timeout.
func (a *app) ask(ctx context.Context, call func(context.Context, contact) error) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	ctx, cancel := a.within(ctx, defaultTimeout)
	defer cancel()
	node, status, err := finder.Find(ctx)
	if err != nil {
		return unanswered(exitRefused, err)
	}
	return unanswered(exitUnknown, call(ctx, contact{node, status}))
}

// unanswered classifies the error of an admin call. Without the node's own word,
// only the caller knows whether anything can have changed.
func unanswered(exit int, err error) error {
	if err == nil {
		return nil
	}
	if transport, ok := errors.AsType[net.Error](err); ok {
		return fail(exit, "unreachable", "no answer came: %v", cmp.Or[error](errors.Unwrap(transport), transport))
	}
	return err
}
