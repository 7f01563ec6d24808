package node

import (
	"bufio"
	"context"
	"io"
	"net"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/server/redis"
)

func (d *listeners) openRedis() {
	d.redis = redis.New(redis.Config{
		Gate: d.credentialManager, Timeout: d.cfg.RedisTimeout, Now: d.plane.date, HasCellTime: d.plane.cellTime.MayExpireKeys,
		Memory: int64(d.cfg.redisMemory()), Traffic: &d.plane.traffic, Calls: d.plane.poller,
		AwaitCellTime: func(ctx context.Context) error { return d.forwarders.time.await(ctx) },
		CloseClient:   func(token string) { d.forwarders.closeClient(token) },
		ClientFor:     func(token string) (*client.Client, func(), error) { return d.forwarders.clientFor(token) },
	})
}

func (d *listeners) serveRedis(conn net.Conn, reader *bufio.Reader, arrivals *redis.Arrivals, from origin) {
	if d.credentialManager.SpeaksTLS() && !from.secure {
		io.WriteString(conn, "-ERR this node speaks only TLS; use rediss:// or --tls\r\n")
		return
	}
	d.redis.Serve(conn, reader, arrivals, from.trackedConn, func(grant access.Grant) bool { return from.trackedConn.sit(grant, false) })
}

func (d *listeners) closeRedis(life context.Context) {
	if d.redis.Drain(life, d.cfg.StopTimeout) != nil {
		d.cfg.Logger.Warn("stopping with Redis commands unanswered")
	}
}
