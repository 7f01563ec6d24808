// Package gateway serves the public gRPC and JSON API.
//
// It holds no state. It forwards each call through the Go client, so any node
// can answer for any key, with the client's batching, retries and outcomes.
// Checking the token is the job of whoever mounts it.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/proto"

	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// maxMessageSize fits the largest valid request in base64, with its field names.
const maxMessageSize = 2 * client.MaxRequestSize

// The metadata of an error. HTTP has them as headers, and gRPC as trailers.
const (
	outcomeHeader   = "Cellstone-Outcome"
	codeHeader      = "Cellstone-Code"
	requestIDHeader = "Cellstone-Request-Id"

	retryAfterHeader   = "Retry-After" // HTTP's own, which has only whole seconds.
	retryAfterMsHeader = "Cellstone-Retry-After-Ms"
)

// classHeader is a caller's. With the value "batch", its call gives way to all others.
const classHeader = "Cellstone-Class"

type batchKey struct{}

// The paths under which to mount the API's handler.
const (
	StorePath     = "/" + cellstonev1connect.StoreServiceName + "/"
	InventoryPath = "/" + cellstonev1connect.InventoryServiceName + "/"
	FeedPath      = "/" + cellstonev1connect.FeedServiceName + "/"
)

// Serves reports whether a path is part of the API.
func Serves(path string) bool {
	return strings.HasPrefix(path, StorePath) || strings.HasPrefix(path, InventoryPath) || strings.HasPrefix(path, FeedPath)
}

// New returns the API's handler. Several may share a budget for their calls. The calls that fail are counted in traffic.
func New(c *client.Client, budget *fairshare.Budget, traffic *stats.Meter) http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxMessageSize),
		connect.WithCompressMinBytes(4<<10),
		connect.WithCodec(deferringCodec{boundedProto{}}),
		connect.WithCodec(deferringCodec{strictJSON{"json"}}),
		connect.WithCodec(deferringCodec{strictJSON{"json; charset=utf-8"}}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(guard)),
	)
	mux := http.NewServeMux()
	mux.Handle(cellstonev1connect.NewStoreServiceHandler(service{c, traffic}, options))
	mux.Handle(cellstonev1connect.NewInventoryServiceHandler(inventoryService{c, traffic}, options))
	mux.Handle(cellstonev1connect.NewFeedServiceHandler(feedService{c, traffic}, options))
	return admit(budget, traffic, mux)
}

// Reflection returns, by path, the handlers with which tools such as grpcurl
// discover the API.
func Reflection() map[string]http.Handler {
	reflector := grpcreflect.NewStaticReflector(cellstonev1connect.StoreServiceName, cellstonev1connect.InventoryServiceName, cellstonev1connect.FeedServiceName)
	limit := connect.WithReadMaxBytes(64 << 10)
	path, handler := grpcreflect.NewHandlerV1(reflector, limit)
	oldPath, oldHandler := grpcreflect.NewHandlerV1Alpha(reflector, limit)
	return map[string]http.Handler{path: handler, oldPath: oldHandler}
}

// guard wraps every call.
func guard(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := cmp.Or(rejectUndecodable(req.Any()), rejectUnknownFields(req.Any().(proto.Message).ProtoReflect())); err != nil {
			return nil, toStatus(err)
		}
		if req.HTTPMethod() == http.MethodPost && len(req.Peer().Query) > 0 {
			return nil, toStatus(invalid("the URL has a query, and every parameter belongs in the body"))
		}
		if req.Header().Get(requestIDHeader) != "" { // To ignore it would apply a retry a second time.
			return nil, toStatus(invalid("a request id belongs in the field request_id, and not in the header " + requestIDHeader))
		}
		switch class := req.Header().Get(classHeader); class {
		case "":
		case "batch":
			if strings.HasPrefix(req.Spec().Procedure, InventoryPath) {
				return nil, toStatus(invalid("an inventory's calls cannot be batch work, so leave out " + classHeader))
			}
			ctx = context.WithValue(ctx, batchKey{}, true)
		default:
			return nil, toStatus(invalid(fmt.Sprintf("the only %s is batch, and not %q", classHeader, class)))
		}
		ctx, cancel := endEarly(ctx)
		defer cancel()
		resp, err := next(ctx, req)
		if err != nil {
			return nil, toStatus(err)
		}
		return resp, nil
	}
}

// endEarly gives up a little before the caller does. A caller that times out by
// itself must assume "unknown", where we might have told it "refused".
func endEarly(ctx context.Context) (context.Context, context.CancelFunc) {
	const longestCall, margin = time.Minute, 250 * time.Millisecond
	deadline, ok := ctx.Deadline()
	if !ok {
		return ctx, func() {} // The client has a default.
	}
	left := time.Until(deadline)
	return context.WithTimeout(ctx, min(left-min(left/10, margin), longestCall))
}

func invalid(message string) error {
	return &client.Error{Outcome: client.ErrInvalid, Code: "bad_request", Message: message}
}

// toStatus maps an outcome to a gRPC code.
//
// "Refused" must have a code that no library or proxy makes up when a reply is
// lost, which rules out UNAVAILABLE. Nor may "unknown" have that one, as proxies
// retry it, and a write without a request ID would then be applied twice.
func toStatus(err error) error {
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		return err
	}
	code, outcome := connect.CodeUnknown, "unknown"
	switch failure.Outcome {
	case client.ErrInvalid:
		code, outcome = connect.CodeInvalidArgument, "invalid"
	case client.ErrRefused:
		code, outcome = connect.CodeAborted, "refused"
		if failure.Code == wire.RejectForbidden {
			code = connect.CodePermissionDenied
		}
	}
	status := connect.NewError(code, errors.New(messageOf(*failure)))
	status.Meta().Set(outcomeHeader, outcome)
	status.Meta().Set(codeHeader, failure.Code)
	if isPrintable(failure.RequestID) {
		status.Meta().Set(requestIDHeader, failure.RequestID)
	}
	if after := failure.RetryAfter; after > 0 {
		status.Meta().Set(retryAfterHeader, roundedUp(after, time.Second))
		status.Meta().Set(retryAfterMsHeader, roundedUp(after, time.Millisecond))
	}
	return status
}

// messageOf describes a failure in few enough bytes for gRPC, which sends that as metadata. A library that finds its
// metadata too large reports RESOURCE_EXHAUSTED, and drops the outcome.
func messageOf(failure client.Error) string {
	failure.Message = shortened(failure.Message)
	if failure.RequestID != "" && !isPrintable(failure.RequestID) {
		failure.RequestID = "as before"
	}
	return failure.Error()
}

func shortened(message string) string {
	const longest = 1500 // Escaping can triple it, and some libraries take only 8 KiB.
	if len(message) <= longest {
		return strings.ToValidUTF8(message, "")
	}
	return strings.ToValidUTF8(message[:longest], "") + "..."
}

// Refuse answers a call that was turned away before it reached the API, with the same metadata as the API's own errors.
func Refuse(w http.ResponseWriter, r *http.Request, status connect.Code, code, why string) {
	refusal := connect.NewError(status, errors.New(shortened(why)))
	refusal.Meta().Set(outcomeHeader, "refused")
	refusal.Meta().Set(codeHeader, code)
	_ = connect.NewErrorWriter().Write(w, r, refusal) // The caller may have gone.
}

func roundedUp(d, unit time.Duration) string { return strconv.FormatInt(int64((d+unit-1)/unit), 10) }

// isPrintable reports whether an ID is fit for a header. One that is not came
// from the caller, who has no need of it.
func isPrintable(id string) bool {
	for i := range len(id) {
		if id[i] <= ' ' || id[i] > '~' {
			return false
		}
	}
	return id != "" && len(id) <= 256
}
