//go:build !releasedclient

package main

import (
	"maps"

	"github.com/cellstone/checker/internal/mass"
)

// These loads need today's Go client. The recorder that an upgrade's scene builds with a released client leaves them out.
func init() {
	maps.Copy(commands, map[string]func([]string) error{
		"ids": mass.IDsMain, "expiries": mass.ExpiriesMain, "renewals": mass.RenewalsMain, "follow": mass.FollowMain, "orders": mass.OrdersMain, "rivals": mass.RivalsMain,
	})
}
