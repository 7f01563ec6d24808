package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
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
		if err == nil && len(body) > 0 {
			err = json.Unmarshal(body, &request)
		}
		if err != nil {
			Respond(w, nil, Errorf(Invalid, "bad_request", "cannot read the request: %v", err))
			return
		}
		reply, err := f(r.Context(), request)
		Respond(w, reply, err)
	})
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
		reply = failure
	}
	json.NewEncoder(w).Encode(reply)
}
