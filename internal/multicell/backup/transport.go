package backup

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// stallPatience is how long a connection to the storage may carry nothing, before it counts as broken.
const stallPatience = time.Minute

// A storageTransport turns any answer that stalls or is cut short into an error, so that the request is made again.
type storageTransport struct{ *http.Transport }

func newStorageTransport(patience time.Duration) storageTransport {
	t, _ := minio.DefaultTransport(true) // It never fails.
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn, patience}, nil
	}
	return storageTransport{t}
}

// mostTokenRequests is how often the keys of a role are asked for in a row.
const mostTokenRequests = 5

// RoundTrip repeats a request for a role's keys, since the library repeats only those for the storage.
func (t storageTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	asksForKeys := req.Header.Get("Content-Type") == "application/x-www-form-urlencoded"
	for sent := 1; ; sent++ {
		resp, err := t.send(req)
		if !asksForKeys || sent == mostTokenRequests || err == nil && resp.StatusCode < http.StatusInternalServerError {
			return resp, err
		}
		time.Sleep(time.Duration(sent) * 200 * time.Millisecond)
		req = req.Clone(req.Context())
		req.Body, _ = req.GetBody() // It is a string.
	}
}

// send reads the whole answer, unless that is an object. A download goes on from where it broke.
func (t storageTransport) send(req *http.Request) (*http.Response, error) {
	resp, err := t.Transport.RoundTrip(req)
	if isDownload := req.Method == http.MethodGet && req.URL.RawQuery == ""; err != nil || isDownload && resp.StatusCode < http.StatusMultipleChoices {
		return resp, err
	}
	defer resp.Body.Close()
	const largestAnswer = 16 << 20
	body, err := io.ReadAll(io.LimitReader(resp.Body, largestAnswer))
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// An impatientConn fails once it has been waited on for too long, with no progress in either direction.
type impatientConn struct {
	net.Conn
	patience time.Duration
}

func (c impatientConn) Read(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.patience))
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.patience))
	return c.Conn.Write(p)
}
