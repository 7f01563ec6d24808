package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

const (
	attempts = 3

	// stallPatience is how long a server may send nothing.
	stallPatience = 30 * time.Second
)

// downloader obeys the node's http_proxy, because a job's files are on the web and not on nodes.
var downloader = &http.Client{CheckRedirect: func(next *http.Request, before []*http.Request) error {
	const maxRedirects = 10
	if len(before) > maxRedirects {
		return finalError{fmt.Errorf("it redirects over %d times", maxRedirects)}
	}
	next.Header.Del("Referer") // The query of a signed URL is a credential.
	return nil
}}

// A finalError is an answer that asking again would not change.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// download fills part, and tries again if a server or the network falters.
func (c *Cache) download(ctx context.Context, file job.File, part *os.File, written *atomic.Int64) error {
	before := written.Load()
	for attempt, pause := 1, 500*time.Millisecond; ; attempt, pause = attempt+1, 2*pause {
		part.Truncate(0)
		written.Store(before)
		part.Seek(0, io.SeekStart)
		err := c.attempt(ctx, file, part, written)
		if _, final := errors.AsType[finalError](err); final || !IsSources(err) || attempt == attempts {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Cache) attempt(ctx context.Context, file job.File, part *os.File, written *atomic.Int64) error {
	asking, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stall := time.AfterFunc(stallPatience, func() { giveUp(fmt.Errorf("nothing came for %v", stallPatience)) })
	defer stall.Stop()

	body, err := c.open(asking, file)
	if err != nil {
		return blame(file, err)
	}
	defer body.Close()
	err = c.copy(ctx, part, &intake{file: file, from: body, most: c.config.Size, stall: stall}, file.SHA256, written)
	if errors.Is(err, errChecksum) {
		return blame(file, finalError{err})
	}
	return err
}

func (c *Cache) open(ctx context.Context, file job.File) (io.ReadCloser, error) {
	if !file.IsURL() {
		local, err := c.config.Open(file.Source)
		if err != nil {
			return nil, finalError{err}
		}
		return local, nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, file.Source, nil)
	if err != nil {
		return nil, finalError{err}
	}
	req.Header.Set("Accept-Encoding", "identity") // Or a .gz might be unpacked on the way.
	resp, err := downloader.Do(req)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	resp.Body.Close()
	mayPass := resp.StatusCode >= 500 || resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusRequestTimeout
	if err = fmt.Errorf("the server answered %s", resp.Status); !mayPass {
		err = finalError{err}
	}
	return nil, err
}

// blame leaves out the parts of a URL that may be secret.
func blame(file job.File, err error) error {
	source := file.Source
	if u, _ := url.Parse(source); file.IsURL() {
		u.User, u.RawQuery = nil, ""
		source = u.String()
	}
	return &SourceError{Source: source, Err: err}
}

// An intake reads a source, up to a size, and blames it for what goes wrong.
type intake struct {
	file       job.File
	from       io.Reader
	read, most int64
	stall      *time.Timer
}

func (in *intake) Read(buffer []byte) (int, error) {
	in.stall.Reset(stallPatience)
	n, err := in.from.Read(buffer)
	if in.read += int64(n); in.read > in.most {
		n, err = 0, finalError{fmt.Errorf("it is larger than the node's --file-cache-size of %v", job.Bytes(in.most))}
	}
	if err != nil && err != io.EOF {
		err = blame(in.file, err)
	}
	return n, err
}
