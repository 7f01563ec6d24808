package node

import (
	"net/http"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/gateway"
)

const (
	// requestCost is about what an HTTP request takes while it waits: its goroutine, its stream and their buffers.
	requestCost = 24 << 10

	// statusReportCost is for an answer that is gathered from other nodes, or for reflection's stream.
	statusReportCost = 256 << 10

	// Once a reply has begun, its caller must take each replyPart within about transferTimeout. A body gets as long.
	transferTimeout = 30 * time.Second
	replyPart       = 256 << 10

	// gRPC's reflection and health services read their bodies after they have been charged for.
	standardServices = "/grpc."
	reflectionPrefix = standardServices + "reflection."
)

// A boundedReply is the reply to a caller that is no node. It has a deadline, and is charged to its connection until it
// has been sent. One HTTP/2 connection can carry hundreds of requests, and its caller need leave no room for the replies.
type boundedReply struct {
	http.ResponseWriter
	request     *http.Request
	trackedConn *trackedConn

	held     int64
	largest  int       // The longest write so far.
	extended time.Time // When the deadline was last set.
	readBy   time.Time // The deadline of the request's body.

	reading, writing alarm // The deadlines of an HTTP/2 stream.
}

func (r *boundedReply) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// chargeRequest charges for the request itself, once.
func (r *boundedReply) chargeRequest() {
	if r.held > 0 {
		return
	}
	r.charge(requestCost + gateway.HeaderSize(r.request))
	if r.request.ProtoMajor == 2 && !strings.HasPrefix(r.request.URL.Path, standardServices) {
		r.request.Body.Close() // This frees what has arrived and will never be read.
	}
}

func (r *boundedReply) charge(bytes int) {
	r.held += int64(bytes)
	r.trackedConn.holdReply(int64(bytes))
}

// beforeSending precedes all that may wait for the caller.
func (r *boundedReply) beforeSending() {
	r.chargeRequest()
	now := time.Now()
	if now.Sub(r.extended) > time.Second {
		r.extended = now
		_ = r.SetWriteDeadline(now.Add(transferTimeout)) // A node's server always can.
	}
}

func (r *boundedReply) Write(b []byte) (written int, err error) {
	r.chargeRequest()
	if len(b) > max(r.largest, requestCost/8) {
		r.charge(len(b) - r.largest)
		r.largest = len(b)
	}
	for {
		r.beforeSending()
		n, err := r.ResponseWriter.Write(b[written:min(written+replyPart, len(b))])
		written += n
		if err != nil || written == len(b) {
			return written, err
		}
	}
}

// Flush implements http.Flusher.
func (r *boundedReply) Flush() {
	r.beforeSending()
	_ = http.NewResponseController(r.ResponseWriter).Flush() // The caller may have gone.
}

// finish follows the handler. The server would send the rest after the charge had ended. That is harmless with HTTP/1,
// where a connection has only one reply at a time.
func (r *boundedReply) finish() {
	if r.request.ProtoMajor == 2 {
		r.Flush()
	} else {
		r.beforeSending()
	}
}

func (r *boundedReply) release() {
	r.reading.stop()
	r.writing.stop()
	r.trackedConn.releaseReply(r.held)
}

// adminCost estimates the memory of a request to anything but the gateway, which keeps its own account.
func adminCost(r *http.Request, need adminapi.Need) int64 {
	const decodingCost = 32 // For each byte of JSON, which may be a list of empty objects.
	cost := int64(requestCost + gateway.HeaderSize(r))
	switch {
	case strings.HasPrefix(r.URL.Path, reflectionPrefix):
		return cost + statusReportCost
	case need != adminapi.NeedKnown:
		cost += statusReportCost
	}
	if r.ContentLength < 0 || r.ContentLength > adminapi.MaxRequestSize {
		return cost + adminapi.MaxRequestSize*decodingCost
	}
	return cost + r.ContentLength*decodingCost
}

// limitBodyTime keeps a request whose body never comes from holding its memory for ever. Admins and backups are exempt, since a
// restore sends large bodies over links of any speed.
func limitBodyTime(w http.ResponseWriter, r *http.Request, need adminapi.Need) {
	if r.ContentLength != 0 && need != adminapi.NeedAdmin && need != adminapi.NeedBackup {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTimeout)) // A node's server always can.
	}
}
