package adminapi

import "github.com/cellstone/cellstone/internal/model/release"

// CodeNotFinalized refuses a request that needs a format which the fleet has yet to activate.
const CodeNotFinalized = "upgrade_not_finalized"

// The methods of a rolling upgrade.
var (
	MethodUpgradeStatus = Declare[None, Upgrade]("upgrade-status", NeedLook)

	// MethodFinalize takes the next step, and returns the state that it found. Call it until that is UpgradeDone.
	MethodFinalize = Declare[None, Upgrade]("upgrade-finalize", NeedAdmin).Begins("upgrade finalize")

	// MethodAdvance raises the stage of one node, from which its cell's controller passes it on.
	MethodAdvance = Declare[release.Stage, None]("upgrade-advance", NeedNode)
)

// An UpgradeState says what a fleet's upgrade needs next.
type UpgradeState string

// An upgrade passes through these in order. It can go back only from the first two.
const (
	UpgradeRolling    UpgradeState = "rolling"    // Some nodes run an older build.
	UpgradeReady      UpgradeState = "ready"      // All know the new protocol, and none is fenced.
	UpgradeFencing    UpgradeState = "fencing"    // Some are fenced.
	UpgradeActivating UpgradeState = "activating" // All have been fenced, and some still write the old formats.
	UpgradeDone       UpgradeState = "done"
)

// An Upgrade says how far a fleet is from the newest protocol that any of its nodes knows.
type Upgrade struct {
	State  UpgradeState     `json:"state"`
	Active release.Protocol `json:"active"` // The oldest that any node writes.
	Target release.Protocol `json:"target"`
	Builds []BuildStatus    `json:"builds"`

	// Unheard names the cells and nodes whose builds are unknown. The upgrade is not finalized while there are any.
	Unheard []string `json:"unheard,omitempty"`
}

// A BuildStatus lists the live nodes that run one build.
type BuildStatus struct {
	Version  string           `json:"version"`
	Protocol release.Protocol `json:"protocol"`
	Nodes    []string         `json:"nodes"`
}
