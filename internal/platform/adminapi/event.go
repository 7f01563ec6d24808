package adminapi

import (
	"context"
	"time"
)

// An Event records a dangerous action.
type Event struct {
	ID      string    `json:"id"`
	Time    time.Time `json:"time"`
	Actor   string    `json:"actor"`          // The name of the token.
	From    string    `json:"from,omitempty"` // Its address.
	Node    string    `json:"node"`           // That took the request.
	Action  string    `json:"action"`         // As the command line calls it: "cell failover".
	Subject string    `json:"subject,omitempty"`
	Detail  string    `json:"detail,omitempty"`

	// Outcome is OutcomeStarted, OutcomeDone, OutcomeAccepted, OutcomePromoted, OutcomeNotWhole, or the code of an error.
	Outcome string `json:"outcome"`

	// Failover is set in the event that the directory adds when it promotes standbys.
	Failover *FailoverRecord `json:"failover,omitempty"`
}

// An event stays OutcomeStarted if its node died before it had the answer.
const (
	OutcomeStarted = "started"
	OutcomeDone    = "done"

	// OutcomeAccepted ends the event of a request that only begins some work. It does not say whether that work ended.
	OutcomeAccepted = "accepted"

	// OutcomePromoted marks the directory's own event for a failover, which has the figures.
	OutcomePromoted = "promoted"

	// OutcomeNotWhole marks a later one, if that failover was to be whole, and may have dropped writes that waited after all.
	OutcomeNotWhole = "not_whole"
)

// EventsRequest asks for the newest events.
type EventsRequest struct {
	Limit int       `json:"limit,omitempty"` // Zero for all that are kept.
	Since time.Time `json:"since,omitzero"`
}

// EventList is in order of time.
type EventList struct {
	Events []Event `json:"events"`
}

// MethodEvents lists events.
var MethodEvents = Declare[EventsRequest, EventList]("events", NeedLook)

// Events lists the events of the whole fleet.
func (c Client) Events(ctx context.Context, req EventsRequest) (EventList, error) {
	return MethodEvents.Call(ctx, c, req)
}
