package adminapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// PathPrefix starts the URL path of every method. A call is a POST of one JSON
// object, answered by another, or by an Error with a status other than 200.
const PathPrefix = "/admin/v1/"

// An Error is a node's reason for not doing what was asked.
type Error struct {
	Kind    ErrorKind `json:"kind"`
	Code    string    `json:"code"`
	Message string    `json:"message"`

	Action string `json:"action,omitempty"` // What could not be done, if the node can say it better than its caller.
	Advice string `json:"advice,omitempty"` // What to do next.
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%s)", e.Message, e.Code) }

// Errorf returns an Error with a formatted message.
func Errorf(kind ErrorKind, code, format string, args ...any) *Error {
	return &Error{Kind: kind, Code: code, Message: fmt.Sprintf(format, args...)}
}

// Advise sets the advice, and returns e.
func (e *Error) Advise(format string, args ...any) *Error {
	e.Advice = fmt.Sprintf(format, args...)
	return e
}

// The codes of refusals that any call may get.
var (
	CodeNotJoined    = Passing("not_joined") // The node is in no cell yet.
	CodeNoController = Passing("no_steward") // The metadata range does not answer.
	CodeNotReady     = Passing("not_ready")  // The metadata range is still forming.
	CodeOverloaded   = Passing("overloaded") // The node is answering all the requests that it can.
)

// CodeWritesRefused is the code of a problem: a range has too few disks with room.
const CodeWritesRefused = "writes_refused"

// An ErrorKind says what became of a failed call.
type ErrorKind string

// Only after Unknown can anything have changed.
const (
	NotFound ErrorKind = "not_found"
	Invalid  ErrorKind = "invalid"
	Refused  ErrorKind = "refused"
	Unknown  ErrorKind = "unknown"
)

// A Client calls one node. Every call is safe to repeat.
type Client struct {
	Addr  string
	Token string
	HTTP  *http.Client // Nil for the default.
}

// The methods about one cell, its nodes and its tables.
var (
	MethodInit        = Declare[None, None]("init", NeedAdmin).Logged("cell init").OfOwnCell()
	MethodStatus      = Declare[StatusRequest, Status]("status", NeedLook)
	MethodRanges      = Declare[None, []RangeStatus]("ranges", NeedLook)
	MethodTables      = Declare[None, []TableSpec]("tables", NeedLook)
	MethodCreateTable = Declare[TableSpec, None]("create-table", NeedAdmin).Logged("table create")
	MethodUsage       = Declare[None, Usage]("usage", NeedLook)
	MethodReadiness   = Declare[None, Readiness]("readiness", NeedLook)
	MethodDrain       = Declare[DrainRequest, None]("drain", NeedAdmin).Begins("node drain")
	MethodRemove      = Declare[RemoveRequest, None]("remove", NeedAdmin).Logged("node remove")
	MethodMaintain    = Declare[MaintenanceRequest, None]("maintain", NeedAdmin).Logged("maintenance")
	MethodTrust       = Declare[TrustRequest, None]("trust", NeedAdmin).Logged("node trust")
	MethodWaits       = Declare[TrustRequest, []Problem]("waits", NeedLook)

	MethodVouchForDisk = Declare[TrustRequest, None]("vouch-for-disk", NeedAdmin).Logged("node vouch")
	MethodAcceptTime   = Declare[TrustRequest, AcceptedTime]("accept-time", NeedAdmin).Logged("node accept-time")
)

// AcceptedTime answers MethodAcceptTime with the node's cell time.
type AcceptedTime struct {
	Time time.Time `json:"time"`
}

// Init founds a cell on this node, unless the node is already in one.
func (c Client) Init(ctx context.Context) error { return MethodInit.Do(ctx, c, nil) }

// A Scope says how much of a fleet a status covers. They are all the same to a
// cell that stands alone.
type Scope string

// The wider the scope, the longer a dead cell holds the answer up.
const (
	WholeFleet       Scope = ""
	OwnCell          Scope = "cell"
	CellAndDirectory Scope = "reach" // The node's own cell, and whether the directory answers it.
)

// StatusRequest asks for a status.
type StatusRequest struct {
	Scope Scope `json:"scope,omitempty"`

	// Spans asks for Status.Spans, which is otherwise left out because a large fleet has many.
	Spans bool `json:"spans,omitempty"`
}

// Status describes the whole fleet, even when parts of it have no quorum.
func (c Client) Status(ctx context.Context) (Status, error) { return c.statusOf(ctx, WholeFleet) }

// StatusWithSpans is Status, and also lists the spans that its streams carry.
func (c Client) StatusWithSpans(ctx context.Context) (Status, error) {
	return MethodStatus.Call(ctx, c, StatusRequest{Spans: true})
}

func (c Client) statusOf(ctx context.Context, scope Scope) (Status, error) {
	return MethodStatus.Call(ctx, c, StatusRequest{Scope: scope})
}

// Ranges lists every range of the node's own cell.
func (c Client) Ranges(ctx context.Context) ([]RangeStatus, error) {
	return MethodRanges.Call(ctx, c, nil)
}

// Tables lists every table.
func (c Client) Tables(ctx context.Context) ([]TableSpec, error) {
	return MethodTables.Call(ctx, c, nil)
}

// CreateTable returns once the table serves. It succeeds if the same table
// exists already.
func (c Client) CreateTable(ctx context.Context, spec TableSpec) error {
	return MethodCreateTable.Do(ctx, c, spec)
}

// Usage describes the process that answers.
func (c Client) Usage(ctx context.Context) (Usage, error) {
	return MethodUsage.Call(ctx, c, nil)
}

// Readiness says whether a node, and those that share a range with it, could each be stopped.
type Readiness struct {
	Node     string `json:"node"`
	WaitsFor string `json:"waits_for,omitempty"` // Empty if so.
}

// Ready fails unless the node that answers has this name, and its Readiness waits for nothing.
func (c Client) Ready(ctx context.Context, name string) error {
	switch r, err := MethodReadiness.Call(ctx, c, nil); {
	case err != nil:
		return err
	case r.Node != name:
		return Errorf(Refused, CodeNotReady, "%s answers at the address of %s", r.Node, name)
	case r.WaitsFor != "":
		return Errorf(Refused, CodeNotReady, "%s", r.WaitsFor)
	}
	return nil
}

// DrainRequest starts or ends the draining of a node.
type DrainRequest struct {
	Node   string `json:"node"`
	Cancel bool   `json:"cancel,omitempty"`
}

// Drain starts to move every replica off a node. Status shows the progress.
func (c Client) Drain(ctx context.Context, req DrainRequest) error {
	return MethodDrain.Do(ctx, c, req)
}

// RemoveRequest names a node to forget.
type RemoveRequest struct {
	Node string `json:"node"`

	// AcceptLoss removes a node that is down even if it may have writes that the cell lacks.
	AcceptLoss bool `json:"accept_loss,omitempty"`
}

// Remove forgets a node for good. It is refused while the node has replicas.
func (c Client) Remove(ctx context.Context, req RemoveRequest) error {
	return MethodRemove.Do(ctx, c, req)
}

// MaintenanceRequest announces that a domain will be away.
type MaintenanceRequest struct {
	Domain string        `json:"domain"`
	For    time.Duration `json:"for_ns" request:"required"` // Zero ends the maintenance.
}

// Maintain moves leaders off a domain, and holds back the repair of its nodes.
func (c Client) Maintain(ctx context.Context, req MaintenanceRequest) error {
	return MethodMaintain.Do(ctx, c, req)
}

// Trust tells this node's waiting replicas to trust their disk without the
// word of the peers that they wait for. If the disk is old, writes are lost.
func (c Client) Trust(ctx context.Context, req TrustRequest) error {
	return MethodTrust.Do(ctx, c, req)
}

// TrustRequest names the node that is meant, because another may have taken over its address. A field that is empty
// matches whichever node answers.
type TrustRequest struct {
	Node   string `json:"node,omitempty"`
	CellID string `json:"cell_id,omitempty"`

	// Adopt lists ranges of which the node is a learner with no leader. Its copies then replace those of the voters.
	Adopt []uint64 `json:"adopt,omitempty"`
}

// Waits lists what Trust would end on this node.
func (c Client) Waits(ctx context.Context, req TrustRequest) ([]Problem, error) {
	return MethodWaits.Call(ctx, c, req)
}

// Call posts request to a method, and decodes the reply unless it is nil.
func (c Client) Call(ctx context.Context, method string, request, reply any) error {
	req, err := c.NewRequest(ctx, method, request)
	if err != nil {
		return err
	}
	client := c.HTTP
	if client == nil {
		client = HTTPFor(c.Token)
	}
	resp, err := client.Do(req)
	if rejection, ok := errors.AsType[*wire.Rejection](err); ok {
		return &Error{Kind: Invalid, Code: rejection.Code, Message: rejection.Message}
	} else if err != nil {
		return err
	}
	defer resp.Body.Close()
	return decodeReply(resp, reply)
}

// NewRequest returns what Call would send.
func (c Client) NewRequest(ctx context.Context, method string, request any) (*http.Request, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, URL(c.Addr, c.Token)+PathPrefix+method+"?"+versionQuery(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	return req, nil
}

func decodeReply(resp *http.Response, reply any) error {
	if resp.StatusCode != http.StatusOK {
		failure := new(Error)
		if json.NewDecoder(resp.Body).Decode(failure) != nil || failure.Kind == "" {
			err := fmt.Errorf("%s answered %s", resp.Request.URL.Host, resp.Status)
			if resp.StatusCode >= http.StatusInternalServerError {
				return lostReply(resp, err)
			}
			return err
		}
		return explainVersion(failure, resp.Request.URL.Host)
	}
	if reply == nil {
		return nil
	}
	if err := json.NewDecoder(resp.Body).Decode(reply); err != nil {
		return lostReply(resp, err)
	}
	return nil
}

// lostReply reports a reply that was cut short, or that a proxy made up, in the same way as one that never came. The
// node may have done what it was asked.
func lostReply(resp *http.Response, err error) error {
	return &url.Error{Op: "Post", URL: resp.Request.URL.String(), Err: err}
}
