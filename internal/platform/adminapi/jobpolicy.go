package adminapi

import "github.com/cellstone/cellstone/internal/model/job"

// The methods about pools and quotas.
var (
	MethodSetPool = Declare[Pool, PoolChange]("set-pool", NeedAdmin).Logged("pool set")
	MethodPools   = Declare[None, []Pool]("pools", NeedLook)

	MethodSetQuota    = Declare[Quota, QuotaChange]("set-quota", NeedAdmin).Logged("quota set") // It keeps the limits that it leaves out.
	MethodDeleteQuota = Declare[TeamName, QuotaChange]("delete-quota", NeedAdmin).Logged("quota delete")
	MethodQuotas      = Declare[None, QuotaList]("quotas", NeedLook)
)

// A Pool is open if preemptible work may run in it.
type Pool struct {
	Name string `json:"name"`
	Open bool   `json:"open" request:"required"`
}

// A PoolChange says how far a change has spread, as a TokenChange does.
type PoolChange struct {
	Pool
	Unreached []string `json:"unreached"`
}

// TeamName names a team.
type TeamName struct {
	Team string `json:"team"`
}

// A Quota is one team's.
type Quota struct {
	Team string `json:"team"`
	job.Quota
}

// A QuotaChange has the whole quota, and says how far the change has spread.
type QuotaChange struct {
	Quota
	Unreached []string `json:"unreached"`
}

// A QuotaList is in order of team.
type QuotaList struct {
	Quotas []QuotaUse `json:"quotas"`
	Silent []string   `json:"silent,omitempty"` // Cells that did not answer, whose tasks are not counted.
}

// QuotaUse is a quota, and what is set aside for the team's tasks.
type QuotaUse struct {
	Quota
	Used job.Resources `json:"used"`
}
