package etcd

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cellstone/cellstone/bench/internal/rig"
)

const statusEvery = 25 * time.Millisecond

// A leaderWatch sends transactions straight to the leader. It asks every member
// whether it leads, and cuts the old leader's calls short as soon as another
// does, so that no timeout of the client's adds to a stall.
type leaderWatch struct {
	conns   []*grpc.ClientConn
	mu      sync.Mutex // Held to replace current.
	current atomic.Pointer[reign]
}

type reign struct {
	member int
	term   uint64
	ctx    context.Context
	end    context.CancelFunc
}

func newLeaderWatch(addrs []string) (*leaderWatch, error) {
	w := new(leaderWatch)
	for _, addr := range addrs {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		if err != nil {
			w.close()
			return nil, err
		}
		w.conns = append(w.conns, conn)
	}
	return w, nil
}

func (w *leaderWatch) close() {
	for _, conn := range w.conns {
		conn.Close()
	}
}

func (w *leaderWatch) known() error {
	if w.current.Load() == nil {
		return errors.New("no member leads")
	}
	return nil
}

func (w *leaderWatch) watch(ctx context.Context, member int) {
	maintenance := pb.NewMaintenanceClient(w.conns[member])
	for ; ctx.Err() == nil; time.Sleep(statusEvery) {
		status, err := maintenance.Status(ctx, new(pb.StatusRequest))
		if err == nil && status.Leader == status.Header.MemberId {
			w.crown(ctx, member, status.RaftTerm)
		}
	}
}

func (w *leaderWatch) crown(ctx context.Context, member int, term uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	old := w.current.Load()
	if old != nil && old.term >= term {
		return
	}
	next := &reign{member: member, term: term}
	next.ctx, next.end = context.WithCancel(ctx)
	w.current.Store(next)
	if old != nil {
		old.end()
	}
}

func (w *leaderWatch) txn(req *pb.TxnRequest) (*pb.TxnResponse, error) {
	r := w.current.Load()
	ctx, cancel := context.WithTimeout(r.ctx, rig.Timeout)
	defer cancel()
	return pb.NewKVClient(w.conns[r.member]).Txn(ctx, req, grpc.WaitForReady(true))
}
