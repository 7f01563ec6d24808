package redis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// An inventoryCall runs a command on the inventory that has the user's name.
type inventoryCall func(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error)

// inventoryCommand makes a command that ends before its connection reads the next. Any two of them may depend on each other
// through an item's stock, so a pipeline of them must run in order.
func inventoryCommand(minArgs, maxArgs int, needs need, call inventoryCall) command {
	return command{min: minArgs, max: maxArgs, needs: needs, notInMulti: true, act: func(c *conn, args []string) {
		reply, err := c.runOnInventory(call, args)
		switch {
		case errors.Is(err, client.ErrSoldOut):
			reason := reasonOf(err)
			reply = resp.Array(resp.Bulk(reason.Code), resp.Bulk(reason.Item))
		case errors.Is(err, client.ErrCartNotFound):
			reply = resp.NullArray
		case errors.Is(err, client.ErrConditionFailed):
			reply = resp.Array(resp.Bulk(reasonOf(err).Code))
		case err != nil:
			c.listener.noteFailure(needs == writing, err)
			reply = wordOutcome(reasonOf(err), needs == writing)
		}
		c.reply(reply)
	}}
}

// A doubt is a command that may yet take effect. Those that had arrived behind it are refused, as they are in a lane,
// because it could land after them.
type doubt struct {
	err  error
	mark int64 // See Arrivals.mark.
}

func (c *conn) runOnInventory(call inventoryCall, args []string) (resp.Reply, error) {
	due := c.commandDeadline(new(plan))
	if d := c.cartInDoubt; d != nil && c.arrivals.isBefore(d.mark) {
		return resp.Null, as(client.ErrRefused, d.err)
	}
	if time.Now().After(due.lastStart) {
		return resp.Null, errWaitedTooLong
	}
	if err := c.listener.cfg.AwaitCellTime(due.ctx); err != nil {
		return resp.Null, err
	}
	reply, err := call(due.ctx, c.login.client.Inventory(c.login.table.Name()), args)
	if errors.Is(err, client.ErrUnknown) {
		c.cartInDoubt = &doubt{err, c.arrivals.mark()}
	}
	return reply, err
}

func badRequest(format string, args ...any) error {
	return &client.Error{Outcome: client.ErrInvalid, Code: kv.BadRequest.String(), Message: fmt.Sprintf(format, args...)}
}

func wholeNumber(what, text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, badRequest("%s must be a whole number of 64 bits, not %.40q", what, text)
	}
	return n, nil
}

func parseLines(args []string) (lines []client.Line, err error) {
	if len(args)%2 != 0 {
		return nil, badRequest("each item must be followed by its quantity")
	}
	for pair := range slices.Chunk(args, 2) {
		quantity, err := wholeNumber("a quantity", pair[1])
		if err != nil {
			return nil, err
		}
		lines = append(lines, client.Line{Item: pair[0], Quantity: quantity})
	}
	return lines, nil
}

// showState answers with a list, as a cart that is sold out does, so that a typed client reads both alike.
func showState(cart client.Cart, err error) (resp.Reply, error) {
	return resp.Array(resp.Bulk(string(cart.State))), err
}

func newCart(ctx context.Context, inv *client.Inventory, _ []string) (resp.Reply, error) {
	id, err := inv.NewCartID(ctx)
	return resp.Bulk(id), err
}

// holdCart takes: id seconds item n [item n ...].
func holdCart(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error) {
	const longest = int64(client.MaxHold / time.Second)
	seconds, err := strconv.ParseInt(args[1], 10, 64)
	if err != nil || seconds < 1 || seconds > longest {
		return resp.Null, badRequest("a hold lasts for 1 to %d seconds, not %.40q", longest, args[1])
	}
	lines, err := parseLines(args[2:])
	if err != nil {
		return resp.Null, err
	}
	return showState(inv.Hold(ctx, args[0], lines, time.Duration(seconds)*time.Second))
}

// placeCart takes: id order [item n ...].
func placeCart(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error) {
	lines, err := parseLines(args[2:])
	if err != nil {
		return resp.Null, err
	}
	return showState(inv.Place(ctx, args[0], lines, []byte(args[1])))
}

func cancelCart(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error) {
	return showState(inv.Cancel(ctx, args[0]))
}

// showCart answers with: state order [item n ...].
func showCart(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error) {
	cart, err := inv.Cart(ctx, args[0])
	if cart.ShardClosed { // The reply has no place to say that it may be out of date.
		err = &client.Error{Outcome: client.ErrRefused, Code: string(inventory.ShardClosed), Message: "the cart's cell was failed over, and its shard has yet to reopen"}
	}
	parts := []resp.Reply{resp.Bulk(string(cart.State)), resp.Bulk(string(cart.Order))}
	for _, line := range cart.Lines {
		parts = append(parts, resp.Bulk(line.Item), resp.Bulk(strconv.FormatInt(line.Quantity, 10)))
	}
	return resp.Array(parts...), err
}

// showStock answers with the units that are available, and 1 if that is exact.
func showStock(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error) {
	stock, err := inv.Stock(ctx, args[0])
	return resp.Array(resp.Int(stock.Available), resp.Bool(stock.Exact)), err
}

// addStock takes: item n request-id. The ID is required, because Redis clients retry by themselves.
func addStock(ctx context.Context, inv *client.Inventory, args []string) (resp.Reply, error) {
	by, err := wholeNumber("the change of stock", args[1])
	if err != nil {
		return resp.Null, err
	}
	if args[2] == "" {
		return resp.Null, badRequest("the request id is empty")
	}
	_, err = inv.AddStock(ctx, args[0], by, client.RequestID(args[2]))
	return resp.Array(resp.Bulk("added")), err
}
