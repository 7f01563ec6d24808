package adminapi

import "net/http"

// FleetHeader carries the ID of the sender's fleet, in a call between two nodes and in its answer. Two fleets may share
// a secret or an authority, so a node's credentials do not say which fleet it is in.
const FleetHeader = "Cellstone-Fleet"

// A FleetMember knows which fleet a node is in. It is safe for concurrent use.
type FleetMember interface {
	// FleetID returns "" if the node has yet to learn it.
	FleetID() string

	// AdoptFleet fails if the node is in another fleet. If it is in none, it is in this one from now on.
	AdoptFleet(id string) error
}

// WithinFleet returns a client that names the member's fleet in each call, and takes no answer from another fleet.
// If member is nil, it returns client.
func WithinFleet(client *http.Client, member FleetMember) *http.Client {
	if member == nil {
		return client
	}
	return &http.Client{Transport: fleetTransport{client, member}, Timeout: client.Timeout}
}

type fleetTransport struct {
	*http.Client // Its CloseIdleConnections serves the outer client too.
	member       FleetMember
}

func (t fleetTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if id := t.member.FleetID(); id != "" {
		req = req.Clone(req.Context())
		req.Header.Set(FleetHeader, id)
	}
	resp, err := t.Transport.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	if err := t.member.AdoptFleet(resp.Header.Get(FleetHeader)); err != nil {
		resp.Body.Close()
		return nil, err
	}
	return resp, nil
}
