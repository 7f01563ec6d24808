package wire

import (
	"context"
	"net"
	"time"
)

// HeadStart is the usual delay between the dials of a race. RFC 8305 recommends 250 ms.
const HeadStart = 250 * time.Millisecond

// Race dials one or more paths, each a head start after the last, and returns the first connection with its path. It closes any
// other. If all fail, the error is the first path's.
//
// A slow or paused node delays every path equally, so a later path wins only if the earlier ones are cut.
func Race[Path any](ctx context.Context, paths []Path, headStart time.Duration, dial func(context.Context, Path) (net.Conn, error)) (conn net.Conn, winner Path, err error) {
	type result struct {
		index int
		conn  net.Conn
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	for i, path := range paths {
		go func() {
			if i > 0 {
				select {
				case <-time.After(time.Duration(i) * headStart):
				case <-ctx.Done():
					results <- result{i, nil, ctx.Err()}
					return
				}
			}
			conn, err := dial(ctx, path)
			results <- result{i, conn, err}
		}()
	}
	for range paths {
		switch r := <-results; {
		case r.err == nil && conn == nil:
			conn, winner, err = r.conn, paths[r.index], nil
			cancel()
		case r.err == nil:
			r.conn.Close()
		case r.index == 0 && conn == nil:
			err = r.err
		}
	}
	return conn, winner, err
}
