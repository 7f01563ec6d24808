package auditlog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	maxSubject = 128
	maxDetail  = 256
)

// noise lists the fields of requests that would tell a reader nothing, or that a mistaken request could put a secret in.
var noise = []string{"hash", "key", "request_id", "value", "base64"}

var errSecretAsName = adminapi.Errorf(adminapi.Invalid, "bad_request", "a secret was given in place of a name").
	Advise("Give the name. `cellstone token list` shows the names and IDs of tokens.")

// Serve passes a call to h, and records it.
func (l *Log) Serve(rule adminapi.Rule, h http.Handler, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(io.LimitReader(r.Body, adminapi.MaxRequestSize)) // If this fails, so will h.
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
	if rule.Harmless != nil && rule.Harmless(body) {
		h.ServeHTTP(w, r)
		return
	}
	subject, detail := describe([]byte(l.cfg.Redact(string(body))))
	if rule.OfOwnCell {
		subject = l.cfg.Cell
	}
	reply := &witness{ResponseWriter: w, end: l.Begin(r.Context(), adminapi.Event{Action: rule.Action, Subject: subject, Detail: detail, From: r.RemoteAddr})}
	reply.success = adminapi.OutcomeDone
	if rule.Begins {
		reply.success = adminapi.OutcomeAccepted
	}
	if namesSecret(subject) { // As the name of a table, say, it would be shown to all.
		adminapi.Respond(reply, nil, errSecretAsName)
		return
	}
	h.ServeHTTP(reply, r)
	reply.Write(nil)
}

// namesSecret reports whether a name in a redacted subject, or either half of a CELL/NODE, was a secret. A mere part of a
// name does not count, since a chosen --token may happen to be one.
func namesSecret(subject string) bool {
	return slices.Contains(strings.Fields(strings.ReplaceAll(subject, "/", " ")), wire.Redacted)
}

// describe sums a request up. It leaves out nested objects, since a job's spec may hold secrets.
func describe(body []byte) (subject, detail string) {
	var named struct {
		Name, Node, Cell, Domain, Team string
		Spec                           struct{ Name string }
	}
	var fields map[string]any
	json.Unmarshal(body, &named)
	json.Unmarshal(body, &fields)
	subject = subjectOf(named.Spec.Name, named.Name, named.Node, named.Cell, named.Domain, named.Team)
	var details []string
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if text := phrase(key, fields[key]); text != "" && clip(text, maxDetail) != key+"="+subject && !slices.Contains(noise, key) {
			details = append(details, text)
		}
	}
	return subject, clip(strings.Join(details, " "), maxDetail)
}

// subjectOf gives every name. A method reads one and ignores the rest, which could be decoys.
func subjectOf(names ...string) string {
	for i := range names {
		names[i] = clip(names[i], maxSubject)
	}
	return strings.Join(slices.DeleteFunc(names, func(name string) bool { return name == "" }), " ")
}

func phrase(key string, value any) string {
	switch value := value.(type) {
	case float64:
		if name, ok := strings.CutSuffix(key, "_ns"); ok {
			return fmt.Sprintf("%s=%v", name, time.Duration(value))
		}
		return key + "=" + strconv.FormatFloat(value, 'f', -1, 64)
	case []any:
		if slices.ContainsFunc(value, func(v any) bool { _, text := v.(string); return !text }) {
			return ""
		}
	case map[string]any, nil:
		return ""
	}
	return fmt.Sprintf("%s=%v", key, value)
}

// clip also drops what could forge a line of a listing, or steer a terminal.
func clip(text string, size int) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return -1
		}
		return r
	}, text[:min(len(text), size)])
}

// A witness ends an event before its caller hears the outcome.
type witness struct {
	http.ResponseWriter
	status  int
	success string               // The outcome, unless the reply is an error.
	end     func(outcome string) // Nil once called.
}

func (w *witness) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w *witness) Write(p []byte) (int, error) {
	if w.end != nil {
		failure := adminapi.Error{Code: w.success}
		if w.status >= http.StatusMultipleChoices {
			failure.Code = "failed"
			json.Unmarshal(p, &failure)
		}
		w.end(failure.Code)
		w.end = nil
	}
	return w.ResponseWriter.Write(p)
}

func (w *witness) Unwrap() http.ResponseWriter { return w.ResponseWriter }
