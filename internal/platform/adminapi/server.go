package adminapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	strictjson "sigs.k8s.io/json"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// MaxRequestSize bounds a request's body.
const MaxRequestSize = 128 << 10

// Serve turns a function into a method of the protocol.
func Serve[Request, Reply any](f func(context.Context, Request) (Reply, error)) http.Handler {
	return ServeUpTo(MaxRequestSize, f)
}

// ServeUpTo is Serve for a method whose requests have a limit of their own.
func ServeUpTo[Request, Reply any](limit int64, f func(context.Context, Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
		if err == nil {
			err = DecodeRequest(body, &request)
		}
		if err == nil && r.URL.RawQuery != "" && !isVersionQuery(r.URL.RawQuery) {
			err = errors.New(queryRefusal + ", and every parameter belongs in the JSON body")
		}
		if err != nil {
			Respond(w, nil, Errorf(Invalid, "bad_request", "cannot read the request: %v; nothing was changed", err))
			return
		}
		reply, err := f(r.Context(), request)
		Respond(w, reply, err)
	})
}

// DecodeRequest reads the body of a call. An empty body leaves the request as it is.
//
// It refuses a field that is unknown, repeated or spelt in another case, where encoding/json would skip or guess. The field
// could be the one that makes the request harmless: without its "dry_run", a rehearsal of a failover is a real one.
// For the same reason it refuses a null, and the lack of a field that is tagged `request:"required"`.
func DecodeRequest(body []byte, request any) error {
	if len(body) == 0 {
		return nil
	}
	fieldErrors, err := strictjson.UnmarshalStrict(body, request)
	if err == nil && len(fieldErrors) > 0 {
		err = fieldErrors[0]
	}
	if err == nil {
		err = rejectGaps(body, request)
	}
	return err
}

var httpStatus = map[ErrorKind]int{
	NotFound: http.StatusNotFound,
	Invalid:  http.StatusBadRequest,
	Refused:  http.StatusConflict,
	Unknown:  http.StatusServiceUnavailable,
}

// Respond writes a reply, or an error.
func Respond(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		failure := Errorf(Unknown, "interrupted", "%v", err)
		errors.As(err, &failure)
		w.WriteHeader(httpStatus[failure.Kind])
		shown := *failure // It may quote the request.
		shown.Message, shown.Advice = wire.Redact(shown.Message), wire.Redact(shown.Advice)
		reply = &shown
	}
	json.NewEncoder(w).Encode(reply)
}
