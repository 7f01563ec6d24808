package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/server/forwarded"
)

type inventoryService struct {
	client  *client.Client
	traffic *stats.Meter
}

// An inventoryRequest is any message that names an inventory.
type inventoryRequest interface {
	proto.Message
	GetInventory() string
}

func (s inventoryService) open(ctx context.Context, req inventoryRequest) *client.Inventory {
	parts := client.MaxCartOps
	if cart, hasLines := req.(interface{ GetLines() []*pb.Line }); hasLines {
		parts += len(cart.GetLines())
	}
	memoryOf(ctx).settle(proto.Size(req), parts)
	return s.client.Inventory(cmp.Or(req.GetInventory(), client.DefaultInventory))
}

// sortOut tells a failed condition, which is an answer, from an error, which it counts.
func (s inventoryService) sortOut(err error, writes bool) (unmet *client.Error, _ error) {
	if unmet, ok := errors.AsType[*client.Error](err); ok && unmet.Outcome == client.ErrConditionFailed {
		return unmet, nil
	}
	forwarded.Note(s.traffic, writes, err, false)
	return nil, err
}

func (s inventoryService) NewCartId(ctx context.Context, req *pb.NewCartIdRequest) (*pb.NewCartIdResponse, error) {
	id, err := s.open(ctx, req).CustomerOrShop(req.Customer).NewCartID(ctx, client.InCell(req.Cell))
	if _, err := s.sortOut(err, false); err != nil {
		return nil, err
	}
	return &pb.NewCartIdResponse{Id: id}, nil
}

func (s inventoryService) Hold(ctx context.Context, req *pb.HoldRequest) (*pb.CartResponse, error) {
	t, holdFor := new(translator), client.DefaultHold
	if req.HoldFor != nil {
		holdFor = t.duration("hold_for", req.HoldFor)
	}
	if t.err != nil {
		return nil, t.err
	}
	cart, err := s.open(ctx, req).CustomerOrShop(req.Customer).Hold(ctx, req.Id, linesOf(req.Lines), holdFor)
	return s.answer(ctx, req.Id, true, cart, err)
}

func (s inventoryService) Place(ctx context.Context, req *pb.PlaceRequest) (*pb.CartResponse, error) {
	t := new(translator)
	order, ops := t.either("order", req.Order, req.OrderBytes), t.steps(req.Ops)
	if t.err != nil {
		return nil, t.err
	}
	cart, err := s.open(ctx, req).CustomerOrShop(req.Customer).Place(ctx, req.Id, linesOf(req.Lines), []byte(order), ops, waitRemoteIf(req.WaitRemote))
	return s.answer(ctx, req.Id, true, cart, err)
}

func (s inventoryService) Cancel(ctx context.Context, req *pb.CancelRequest) (*pb.CartResponse, error) {
	t := new(translator)
	ops := t.steps(req.Ops)
	if t.err != nil {
		return nil, t.err
	}
	cart, err := s.open(ctx, req).CustomerOrShop(req.Customer).Cancel(ctx, req.Id, ops, waitRemoteIf(req.WaitRemote))
	return s.answer(ctx, req.Id, true, cart, err)
}

func (s inventoryService) Return(ctx context.Context, req *pb.ReturnRequest) (*pb.CartResponse, error) {
	asked := client.Return{RequestID: req.RequestId, Lines: linesOf(req.Lines), NoRestock: req.NoRestock}
	cart, err := s.open(ctx, req).CustomerOrShop(req.Customer).Return(ctx, req.Id, asked, waitRemoteIf(req.WaitRemote))
	return s.answer(ctx, req.Id, true, cart, err)
}

func (s inventoryService) Update(ctx context.Context, req *pb.UpdateRequest) (*pb.CartResponse, error) {
	t, asked := new(translator), client.Update{Final: req.Final}
	if req.Order != nil || req.OrderBytes != nil {
		asked.Order = []byte(t.either("order", req.GetOrder(), req.OrderBytes))
	}
	if req.IfVersion != nil {
		asked.IfVersion = new(client.Version(*req.IfVersion))
	}
	if t.err != nil {
		return nil, t.err
	}
	cart, err := s.open(ctx, req).CustomerOrShop(req.Customer).Update(ctx, req.Id, asked, waitRemoteIf(req.WaitRemote))
	return s.answer(ctx, req.Id, true, cart, err)
}

func (s inventoryService) GetCart(ctx context.Context, req *pb.GetCartRequest) (*pb.CartResponse, error) {
	cart, err := s.open(ctx, req).CustomerOrShop(req.Customer).Cart(ctx, req.Id)
	return s.answer(ctx, req.Id, false, cart, err)
}

func (s inventoryService) ListCarts(ctx context.Context, req *pb.ListCartsRequest) (*pb.ListCartsResponse, error) {
	const defaultLimit = 100
	filter := client.CartFilter{State: client.CartState(req.State)}
	if req.Since != nil {
		filter.Since = givenTime(req.Since)
	}
	if req.Until != nil {
		filter.Until = givenTime(req.Until)
	}
	page, err := s.open(ctx, req).CustomerOrShop(req.Customer).ListCarts(ctx, filter, req.Cursor, int(cmp.Or(req.Limit, defaultLimit)))
	if _, err := s.sortOut(err, false); err != nil {
		return nil, err
	}
	resp, charged := &pb.ListCartsResponse{Cursor: page.Cursor}, []client.Item{{Key: page.Cursor}}
	for _, cart := range page.Carts {
		resp.Carts, charged = append(resp.Carts, cartResponseOf(cart)), append(charged, itemsOfCart(cart)...)
	}
	if !memoryOf(ctx).takeForReply(charged) {
		return nil, errNoRoom
	}
	return resp, nil
}

func (s inventoryService) GetKey(ctx context.Context, req *pb.GetKeyRequest) (*pb.GetKeyResponse, error) {
	t := new(translator)
	key := t.either("key", req.Key, req.KeyBytes)
	if t.err != nil {
		return nil, t.err
	}
	item, err := s.open(ctx, req).Customer(req.Customer).Get(ctx, req.Cell, key)
	if _, err := s.sortOut(err, false); err != nil {
		return nil, err
	}
	if !memoryOf(ctx).takeForReply([]client.Item{item}) {
		return nil, errNoRoom
	}
	return &pb.GetKeyResponse{Item: itemOf(item, true)}, nil
}

func linesOf(given []*pb.Line) (lines []client.Line) {
	for _, line := range given {
		lines = append(lines, client.Line{Item: line.Item, Quantity: line.Quantity})
	}
	return lines
}

// answer translates the end of a call about a cart.
func (s inventoryService) answer(ctx context.Context, id string, writes bool, cart client.Cart, err error) (*pb.CartResponse, error) {
	switch unmet, err := s.sortOut(err, writes); {
	case err != nil:
		return nil, err
	case unmet != nil:
		resp := &pb.CartResponse{Id: id, Reason: &unmet.Code}
		if errors.Is(unmet, client.ErrSoldOut) {
			resp.Item, resp.Available = &unmet.Item, &unmet.Available
		} else if unmet.Code == kv.ConditionFailed.String() {
			resp.FailedOp = new(int32(unmet.FailedOp))
		}
		return resp, nil
	}
	if fits := memoryOf(ctx).takeForReply(itemsOfCart(cart)); !fits && writes {
		return nil, replyDropped("")
	} else if !fits {
		return nil, errNoRoom
	}
	return cartResponseOf(cart), nil
}

// itemsOfCart returns what a reply that has the cart is charged for.
func itemsOfCart(cart client.Cart) []client.Item {
	items := []client.Item{{Value: cart.Order}}
	for _, line := range slices.Concat(cart.Lines, cart.Returned, cart.Scrapped) {
		items = append(items, client.Item{Key: line.Item})
	}
	return items
}

func cartResponseOf(cart client.Cart) *pb.CartResponse {
	resp := &pb.CartResponse{
		Id: cart.ID, Applied: true, State: string(cart.State), Duplicate: cart.Duplicate, Lines: messagesOf(cart.Lines), Status: statusOf(cart),
	}
	resp.Order, resp.OrderBytes = textOrBytes(cart.Order)
	if !cart.Expires.IsZero() {
		resp.Expires = timestamppb.New(cart.Expires)
	}
	if cart.ShardClosed {
		resp.ShardClosed = new(true)
	}
	return resp
}

func messagesOf(lines []client.Line) (messages []*pb.Line) {
	for _, line := range lines {
		messages = append(messages, &pb.Line{Item: line.Item, Quantity: line.Quantity})
	}
	return messages
}

func statusOf(cart client.Cart) *pb.OrderStatus {
	if cart.Placed.IsZero() {
		return nil
	}
	return &pb.OrderStatus{
		Placed: timestamppb.New(cart.Placed), Version: int64(cart.Version), Final: cart.Final,
		Returned: messagesOf(cart.Returned), Scrapped: messagesOf(cart.Scrapped),
	}
}

func (s inventoryService) AddStock(ctx context.Context, req *pb.AddStockRequest) (*pb.AddStockResponse, error) {
	if req.By == nil {
		return nil, invalid("a change of stock needs by")
	}
	duplicate, err := s.open(ctx, req).AddStock(ctx, req.Item, *req.By, client.RequestID(req.RequestId))
	switch unmet, err := s.sortOut(err, true); {
	case err != nil:
		return nil, err
	case unmet != nil:
		return &pb.AddStockResponse{Reason: &unmet.Code, Available: &unmet.Available}, nil
	}
	return &pb.AddStockResponse{Applied: true, Duplicate: duplicate}, nil
}

func (s inventoryService) ImportStock(ctx context.Context, req *pb.ImportStockRequest) (*pb.ImportStockResponse, error) {
	if len(req.Lines) > maxImportLines {
		return nil, invalid(errTooManyParts.Error())
	}
	duplicate, err := s.open(ctx, req).ImportStock(ctx, linesOf(req.Lines), req.RequestId)
	if _, err := s.sortOut(err, true); err != nil {
		return nil, err
	}
	return &pb.ImportStockResponse{Duplicate: duplicate}, nil
}

func (s inventoryService) GetStock(ctx context.Context, req *pb.GetStockRequest) (*pb.GetStockResponse, error) {
	stock, err := s.open(ctx, req).Stock(ctx, req.Item)
	if _, err := s.sortOut(err, false); err != nil {
		return nil, err
	}
	return &pb.GetStockResponse{Available: stock.Available, Exact: stock.Exact, Unreachable: stock.Unreachable}, nil
}

func waitRemoteIf(asked bool) (wait client.Option) {
	if asked {
		wait = client.WaitRemote()
	}
	return wait
}
