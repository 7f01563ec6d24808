package adminapi

import "time"

// MethodPolicy gives or withdraws the standing order to fail silent cells over. It returns the order as it then is.
var MethodPolicy = Declare[PolicyRequest, Policy]("policy", NeedAdmin).Logged("cell policy")

// MethodShowPolicy only returns it.
var MethodShowPolicy = Declare[None, Policy]("show-policy", NeedLook)

// A PolicyRequest replaces the standing order.
type PolicyRequest struct {
	Off bool `json:"off,omitempty"` // The other fields are then ignored.

	After   time.Duration `json:"failover_after_ns,omitempty"`
	MaxLoss time.Duration `json:"max_loss_ns,omitempty"`
	For     time.Duration `json:"for_ns,omitempty"`
}

// An order that is neither of these has "expired", or is "suspended" because the directory may have lost data.
const (
	PolicyOff    = "off"
	PolicyActive = "active"
)

// The problems of a standing order.
const (
	CodePolicyHolds     = "policy_holds_back" // It leaves a silent cell alone.
	CodePolicySuspended = "policy_suspended"
)

// A Policy describes the standing order.
type Policy struct {
	State   string    `json:"state"`
	By      string    `json:"given_by,omitempty"`
	Given   time.Time `json:"given,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
	After   Millis    `json:"failover_after_ms,omitempty"`
	MaxLoss Millis    `json:"max_loss_ms,omitempty"`

	Fences []PolicyFence `json:"fenced,omitempty"`
	Holds  []PolicyHold  `json:"holds_back,omitempty"`
}

// A PolicyFence says that the order began a failover, and what that could lose.
type PolicyFence struct {
	Cell   string    `json:"cell"`
	Region string    `json:"region"`
	Time   time.Time `json:"time"`
	Loss   Millis    `json:"possible_loss_ms"`

	FailedBack bool `json:"failed_back,omitempty"` // So the fence no longer limits the order.
}

// A PolicyHold says why the order does not fail a silent cell over.
type PolicyHold struct {
	Cell   string `json:"cell"`
	Code   string `json:"code"`
	Reason string `json:"reason"`
}
