package mass

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
)

// A gateway is one node's gRPC or JSON service, without TLS.
type gateway struct {
	cellstonev1connect.InventoryServiceClient
}

func dialGateways() (all []gateway) {
	authorize := connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			req.Header().Set("Authorization", "Bearer "+os.Getenv("CELLSTONE_TOKEN"))
			return next(ctx, req)
		}
	}))
	http2 := &http.Transport{Protocols: new(http.Protocols)}
	http2.Protocols.SetUnencryptedHTTP2(true)
	for addr := range strings.SplitSeq(os.Getenv("CELLSTONE_ADDR"), ",") {
		all = append(all,
			gateway{cellstonev1connect.NewInventoryServiceClient(&http.Client{Transport: http2}, "http://"+addr, authorize, connect.WithGRPC())},
			gateway{cellstonev1connect.NewInventoryServiceClient(&http.Client{Transport: new(http.Transport)}, "http://"+addr, authorize, connect.WithProtoJSON())})
	}
	return all
}

func wireLines(lines []client.Line) (wire []*pb.Line) {
	for _, line := range lines {
		wire = append(wire, &pb.Line{Item: line.Item, Quantity: line.Quantity})
	}
	return wire
}

func linesOf(wire []*pb.Line) (lines []client.Line) {
	for _, line := range wire {
		lines = append(lines, client.Line{Item: line.Item, Quantity: line.Quantity})
	}
	return lines
}

func cartOf(r *pb.CartResponse) client.Cart {
	s := r.GetStatus()
	return client.Cart{ID: r.Id, State: client.CartState(r.State), Lines: linesOf(r.Lines), Order: []byte(r.GetOrder()), Duplicate: r.Duplicate, ShardClosed: r.GetShardClosed(),
		Placed: s.GetPlaced().AsTime(), Version: client.Version(s.GetVersion()), Final: s.GetFinal(), Returned: linesOf(s.GetReturned()), Scrapped: linesOf(s.GetScrapped())}
}

func (g gateway) send(ctx context.Context, id string, c orderCall) (_ client.Cart, err error) {
	var r *pb.CartResponse
	switch c.kind {
	case "place":
		r, err = g.Place(ctx, &pb.PlaceRequest{Id: id, Lines: wireLines(c.lines), Order: c.text})
	case "return":
		r, err = g.Return(ctx, &pb.ReturnRequest{Id: id, Lines: wireLines(c.lines), RequestId: c.requestID, NoRestock: c.noRestock})
	case "update":
		r, err = g.Update(ctx, &pb.UpdateRequest{Id: id, Order: proto.String(c.text), Final: c.final, IfVersion: (*int64)(c.ifVersion)})
	case "cancel":
		r, err = g.Cancel(ctx, &pb.CancelRequest{Id: id})
	default:
		r, err = g.GetCart(ctx, &pb.GetCartRequest{Id: id})
	}
	switch {
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		return client.Cart{}, &client.Error{Outcome: client.ErrInvalid, Message: err.Error()}
	case err != nil:
		return client.Cart{}, err
	case !r.Applied:
		return client.Cart{}, &client.Error{Outcome: client.ErrConditionFailed, Code: r.GetReason(), Message: r.GetReason()}
	}
	return cartOf(r), nil
}

func sendByGo(ctx context.Context, inv *client.Inventory, id string, c orderCall) (client.Cart, error) {
	switch c.kind {
	case "place":
		return inv.Place(ctx, id, c.lines, []byte(c.text))
	case "return":
		return inv.Return(ctx, id, client.Return{RequestID: c.requestID, Lines: c.lines, NoRestock: c.noRestock})
	case "update":
		return inv.Update(ctx, id, client.Update{Order: []byte(c.text), Final: c.final, IfVersion: c.ifVersion})
	case "cancel":
		return inv.Cancel(ctx, id)
	}
	return inv.Cart(ctx, id)
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrConditionFailed)
}

// persist repeats a call until it is answered. Some tries have almost no time, so that their outcomes are unknown.
func (l *load) persist(try func(context.Context) error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		limit := 5 * time.Second
		if rand.IntN(15) == 0 {
			limit = time.Millisecond + rand.N(10*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		err := try(ctx)
		if cancel(); isAnswer(err) || time.Since(began) > patience {
			return err
		}
		l.count("calls that failed with " + codeOf(err))
	}
}

// send repeats a call about an order until it is answered, each time by any protocol.
func (s *shop) send(id string, c orderCall) (cart client.Cart, err error) {
	err = s.persist(func(ctx context.Context) (err error) {
		if rand.IntN(2) == 0 {
			cart, err = sendByGo(ctx, s.inventory, id, c)
		} else {
			cart, err = anyOf(s.gateways).send(ctx, id, c)
		}
		if cart.ShardClosed {
			return errors.New("the shard is closed")
		}
		return err
	})
	return cart, err
}

func anyOf[T any](list []T) T { return list[rand.IntN(len(list))] }
