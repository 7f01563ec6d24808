package gateway

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/server/forwarded"
)

const (
	// MaxHeld is the most that a node gives to the Budget of its calls. Each call takes CallCost, its headers, its
	// message and its reply.
	MaxHeld  = 128 << 20
	CallCost = 32 << 10

	// maxInflation is the most that gzip can expand a byte to.
	maxInflation = 1032

	// partCost is about what one field or object of a message takes once it is decoded. An empty one is sent in two bytes.
	partCost = 128

	// A caller that does not finish its message must not keep its room for ever.
	readTimeout = 30 * time.Second
)

var errNoRoom = &client.Error{
	Outcome: client.ErrRefused, Code: kv.Overloaded.String(), Message: "this node is forwarding all the calls that it can", RetryAfter: 100 * time.Millisecond,
}

// HeaderSize returns about how much memory a request's headers take. HTTP/2 can send them in a thousandth of that.
func HeaderSize(r *http.Request) int {
	const perField = 96
	size := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + perField
		}
	}
	return size
}

var readProcedures = []string{
	cellstonev1connect.StoreServiceGetProcedure, cellstonev1connect.StoreServiceScanProcedure,
	cellstonev1connect.InventoryServiceNewCartIdProcedure, cellstonev1connect.InventoryServiceGetCartProcedure,
	cellstonev1connect.InventoryServiceGetStockProcedure, cellstonev1connect.InventoryServiceGetKeyProcedure,
}

// admit refuses a call before reading it, or as soon as its message does not fit.
func admit(budget *fairshare.Budget, traffic *stats.Meter, next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		share := budget.OpenMetered(access.From(r.Context()).Caller(), fairshare.MeterOf(r.Context()))
		call := &callMemory{ReadCloser: r.Body, share: share, compressed: isCompressed(r)}
		defer call.release()
		defer func() {
			if call.lackedRoom { // The message may be unread, so a transaction counts as a write.
				forwarded.Note(traffic, !slices.Contains(readProcedures, r.URL.Path), errNoRoom, true)
			}
		}()
		if !call.take(CallCost + max(0, HeaderSize(r)-CallCost/8)) {
			_ = refusals.Write(w, r, toStatus(errNoRoom)) // The caller may have gone.
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout)) // A node's server always can.
		r = r.WithContext(context.WithValue(r.Context(), callMemoryKey{}, call))
		r.Body = call
		next.ServeHTTP(w, r)
	})
}

func isCompressed(r *http.Request) bool {
	for _, header := range []string{"Content-Encoding", "Grpc-Encoding"} {
		if encoding := r.Header.Get(header); encoding != "" && encoding != "identity" {
			return true
		}
	}
	return false
}

type callMemoryKey struct{}

func memoryOf(ctx context.Context) *callMemory { return ctx.Value(callMemoryKey{}).(*callMemory) }

// A callMemory is what one call has taken from the budget. It is also the call's body, which takes memory as it is read.
type callMemory struct {
	io.ReadCloser
	share      *fairshare.Share
	compressed bool
	lackedRoom bool

	held       int // In all.
	forMessage int
	read       int // The bytes of the body.
}

func (m *callMemory) take(bytes int) bool {
	if !m.share.Take(int64(bytes)) {
		m.lackedRoom = true
		return false
	}
	m.held += bytes
	return true
}

func (m *callMemory) release() {
	m.share.Charge(int64(-m.held))
	m.share.Close()
}

// Read charges for the most that the bytes so far could become, because nothing can be charged while they are inflated
// and decoded.
func (m *callMemory) Read(b []byte) (int, error) {
	n, err := m.ReadCloser.Read(b)
	m.read += n
	size := m.read
	if m.compressed {
		size = min(m.read, maxMessageSize) + min(m.read*maxInflation, maxMessageSize)
	}
	size = min(size, 2*maxMessageSize) // The rest of a message that is too long is discarded.
	size += max(0, min(size/2, maxParts)*partCost-CallCost/2)
	if !m.take(size - m.forMessage) {
		return 0, toStatus(errNoRoom)
	}
	m.forMessage = size
	return n, err
}

// settle gives back what Read took beyond the needs of the decoded message, which has a size and so many operations.
func (m *callMemory) settle(size, ops int) {
	const partsPerOp = 4
	excess := m.forMessage - size - ops*partsPerOp*partCost
	if excess > 0 {
		m.share.Charge(int64(-excess))
		m.held -= excess
		m.forMessage -= excess
	}
}

// takeForReply charges for the items of a reply, which are held until the caller has read them: once as a message, and
// twice while it is encoded and sent. CallCost covers a small reply.
func (m *callMemory) takeForReply(items []client.Item) bool {
	const perItem = 256
	size := 0
	for _, item := range items {
		size += perItem + len(item.Key) + len(item.Value) + 2*(sizeInJSON([]byte(item.Key))+sizeInJSON(item.Value))
	}
	return size <= CallCost/2 || m.take(size)
}

// sizeInJSON bounds the size of a key or a value in any encoding.
func sizeInJSON(b []byte) int {
	if !utf8.Valid(b) {
		return len(b)*4/3 + 4
	}
	size := len(b)
	for _, c := range b {
		if c < ' ' {
			size += len(`\u0000`) - 1
		} else if c == '"' || c == '\\' {
			size++
		}
	}
	return size
}
