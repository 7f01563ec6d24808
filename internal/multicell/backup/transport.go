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

// RoundTrip reads the whole answer, unless that is an object. A download goes on from where it broke.
func (t storageTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.Transport.RoundTrip(req)
	if isDownload := req.Method == http.MethodGet && req.URL.RawQuery == ""; err != nil || isDownload {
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
