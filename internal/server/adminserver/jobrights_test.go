package adminserver

import (
	"testing"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

func TestATeamUsesTheCheckoutPoolOnlyIfItsTokenNamesIt(t *testing.T) {
	for _, c := range []struct {
		roles             []access.Role
		checkout, ownPool bool
	}{
		{roles: []access.Role{"jobs:search"}},
		{roles: []access.Role{"jobs:search", "pool:batch"}, ownPool: true},
		{roles: []access.Role{"jobs:search", "pool:batch", "pool:checkout"}, checkout: true},
		{roles: []access.Role{access.RoleJobs}, checkout: true},
	} {
		grant := access.Grant{Roles: c.roles}
		if err := confine(&job.Spec{Pool: cell.PoolCheckout}, grant); (err == nil) != c.checkout {
			t.Errorf("with %v, a job in the checkout pool got the error %v", c.roles, err)
		}
		idle := job.Spec{Pool: cell.PoolBatch, Preemptible: true}
		if err := confine(&idle, grant); err != nil || idle.Delegation.OwnPool != c.ownPool {
			t.Errorf("with %v, a preemptible job got the error %v, and keeps to its pool: %v", c.roles, err, idle.Delegation.OwnPool)
		}
	}
}
