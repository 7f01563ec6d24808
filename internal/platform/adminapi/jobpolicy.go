package adminapi

// The methods about pools.
var (
	MethodSetPool = Declare[Pool, PoolChange]("set-pool", NeedAdmin).Logged("pool set")
	MethodPools   = Declare[None, []Pool]("pools", NeedLook)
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
