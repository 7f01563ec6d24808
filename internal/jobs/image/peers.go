package image

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// For each blob, the nodes of a cell form a tree, in the order of a hash. Each fetches from its parent, and only the root
// asks the registry. A node asks only nodes that come before it, so no two wait for each other, even if their maps differ.
// A node that finds the registry down asks all the others for a copy that they already have, which waits for nothing.

const (
	fanOut = 8

	askedAtOnce = 32 // In a search for a cached copy.

	// A parent that is still fetching says so within peerWait. One that says nothing for peerPatience is passed over.
	peerWait     = 500 * time.Millisecond
	peerPatience = 2 * time.Second
)

// MethodBlob answers with a blob's bytes, with 202 while the node is fetching it, or with 502 if the origin has failed.
var MethodBlob = adminapi.Declare[BlobRequest, adminapi.None]("image-blob", adminapi.NeedNode)

// A BlobRequest asks another node of the cell for a blob.
type BlobRequest struct {
	Blob
	OnlyCached bool `json:"only_cached,omitempty"` // The node must not fetch it.
}

// Peers says how a node reaches the rest of its cell.
type Peers struct {
	Self  string
	Addrs func() []string // Of the others.
	Dial  wire.DialFunc
	Token string
}

func (p Peers) client() *http.Client {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, peerPatience)
		defer cancel()
		return p.Dial(ctx, addr)
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, ResponseHeaderTimeout: peerPatience, IdleConnTimeout: 10 * time.Second}}
}

// ancestors returns the nodes to ask for a blob, the parent first.
func ancestors(self string, others []string, key string) (addrs []string) {
	ranked := append(slices.Clone(others), self)
	slices.SortFunc(ranked, func(a, b string) int { return cmp.Compare(xxhash.Sum64String(key+a), xxhash.Sum64String(key+b)) })
	for i := slices.Index(ranked, self); i > 0; {
		i = (i - 1) / fanOut
		addrs = append(addrs, ranked[i])
	}
	return addrs
}

// An originError is a failure of the registry or the layout. Asking it from another node would not help.
type originError struct{ error }

func (e originError) Unwrap() error { return e.error }

// openAtPeer waits for a peer for as long as that is fetching.
func (s *Store) openAtPeer(ctx context.Context, addr string, b BlobRequest, progress func()) (io.ReadCloser, error) {
	for ; ; progress() {
		req, err := adminapi.Client{Addr: addr, Token: s.cfg.Peers.Token}.NewRequest(ctx, MethodBlob.Name, b)
		if err != nil {
			return nil, err
		}
		resp, err := s.http.Do(req)
		if err != nil {
			return nil, err
		}
		if resp.StatusCode == http.StatusOK {
			return resp.Body, nil
		}
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1000))
		resp.Body.Close()
		switch resp.StatusCode {
		case http.StatusAccepted:
		case http.StatusBadGateway:
			return nil, originError{errors.New(string(reason))}
		default:
			return nil, errors.New(resp.Status)
		}
	}
}

// holders yields the peers that have a blob in their caches.
func (s *Store) holders(b Blob) iter.Seq[string] {
	return func(yield func(string) bool) {
		for addrs := range slices.Chunk(s.cfg.Peers.Addrs(), askedAtOnce) {
			answers := make(chan string, len(addrs)) // Empty for a peer that lacks it.
			for _, addr := range addrs {
				go func() {
					body, err := s.openAtPeer(s.ctx, addr, BlobRequest{Blob: b, OnlyCached: true}, func() {})
					if err != nil {
						answers <- ""
						return
					}
					body.Close()
					answers <- addr
				}()
			}
			for range addrs {
				if addr := <-answers; addr != "" && !yield(addr) {
					return
				}
			}
		}
	}
}

// ServeHTTP answers MethodBlob.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var b BlobRequest
	body, _ := io.ReadAll(io.LimitReader(r.Body, adminapi.MaxRequestSize))
	if adminapi.DecodeRequest(body, &b) != nil || b.Digest.Hex == "" {
		adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Invalid, "bad_request", "the request names no blob"))
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), peerWait)
	defer cancel()
	file, err := s.openForPeer(ctx, b)
	switch _, ofOrigin := errors.AsType[originError](err); {
	case err == nil:
		defer file.Close()
		io.Copy(w, file)
	case ofOrigin:
		w.WriteHeader(http.StatusBadGateway)
		io.WriteString(w, err.Error())
	case ctx.Err() != nil:
		w.WriteHeader(http.StatusAccepted)
	default:
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (s *Store) openForPeer(ctx context.Context, req BlobRequest) (*os.File, error) {
	if req.OnlyCached {
		return os.Open(s.path(req.entry()))
	}
	return s.openBlob(ctx, req.Blob)
}
