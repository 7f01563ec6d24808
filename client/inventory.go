package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// The limits on a cart.
const (
	MaxCartLines = inventory.MaxLines
	MaxOrderSize = inventory.MaxOrderSize
	MaxHold      = inventory.MaxHold
)

// The defaults where a name or a time may be left out, as on the command line.
const (
	DefaultInventory = "default"
	DefaultHold      = 10 * time.Minute
)

// An Inventory is a shop's stock and carts. A cart takes all its lines or none, in one transaction in the cell that its id
// names, so checkout goes on while another cell is dead. It is safe for concurrent use.
//
// A cart's id makes every call safe to repeat. After [ErrUnknown], repeat the call with the same id, or give up with
// [Inventory.Cancel]. docs/applications/carts.md is the guide.
type Inventory struct {
	name   string
	client *Client
}

// Inventory returns a handle on an inventory that `cellstone inventory create` has made. It does not check that it exists.
func (c *Client) Inventory(name string) *Inventory { return &Inventory{name: name, client: c} }

// Name returns the inventory's name.
func (inv *Inventory) Name() string { return inv.name }

// A Line is some units of one item.
type Line struct {
	Item     string `json:"item"`
	Quantity int64  `json:"quantity"`
}

// A CartState is how far a cart has come.
type CartState string

// Only a held or a placed cart has units.
const (
	CartHeld     CartState = "held"
	CartPlaced   CartState = "placed"
	CartCanceled CartState = "canceled"
	CartExpired  CartState = "expired"
)

// A Cart is a hold or an order, as a call found or left it.
type Cart struct {
	ID      string
	State   CartState
	Lines   []Line    // In order of item, as they were held or placed.
	Order   []byte    // What was given to Place, or to the last Update.
	Expires time.Time // Of a hold.

	// These are for a cart that has been placed.
	Placed   time.Time
	Version  Version // It rises with each change.
	Final    bool    // It cannot be canceled.
	Returned []Line  // The sum of its returns.
	Scrapped []Line  // The part of those that was not restocked.

	// Duplicate reports that the cart was already as asked. An attempt of this same call, whose reply was lost, may have
	// made it so.
	Duplicate bool

	// Fetched reports that the cart's own cell had too few units, so the call waited for more.
	Fetched bool

	// ShardClosed, after a read, reports that the cart's cell was failed over. Later changes to the cart may be missing until
	// its shard reopens.
	ShardClosed bool
}

// A Stock is how many units of an item are in no cart, in the whole fleet.
type Stock struct {
	Available   int64
	Exact       bool     // That was so at one moment during the call. Otherwise it is an estimate.
	Unreachable []string // The estimate leaves out the units in these cells.
}

// NewCartID returns an id for a new cart. It stores nothing. The cart will live in the first cell of [Config.Addrs] that
// answers and can take carts, or else in any other, preferably of the same region. Ids avoid a cell within a second of its death.
// With [InCell] it lives in that cell's shards, wherever they are, and whether or not they answer.
func (inv *Inventory) NewCartID(ctx context.Context, opts ...Option) (string, error) {
	return inv.newCartID(ctx, nil, opts)
}

func (inv *Inventory) newCartID(ctx context.Context, customer *string, opts []Option) (string, error) {
	cell, err := onlyOption(opts, optionCell, "NewCartID takes only the option InCell")
	if err != nil {
		return "", err
	}
	d, err := inv.begin(ctx, cell.text)
	if err != nil {
		return "", err
	}
	id, err := d.state.newCartID(d, cell.text, customer)
	if err != nil {
		return "", d.explain(err)
	}
	return id.String(), nil
}

// Hold takes the units of some lines for a time, so that Place needs no other cell. For a cart that is held already, it
// replaces the lines and renews the hold. If it fails, the earlier hold stands.
func (inv *Inventory) Hold(ctx context.Context, id string, lines []Line, holdFor time.Duration) (Cart, error) {
	return inv.CustomerOrShop(nil).Hold(ctx, id, lines, holdFor)
}

// Place makes a cart an order, and stores the shop's own text with it. With no lines it takes those that are held.
// It takes [WaitRemote]. In a durable inventory it needs the lines, and always waits.
func (inv *Inventory) Place(ctx context.Context, id string, lines []Line, order []byte, opts ...Option) (Cart, error) {
	return inv.place(ctx, nil, id, lines, order, nil, opts)
}

func (inv *Inventory) place(ctx context.Context, customer *string, id string, lines []Line, order []byte, keys []inventory.KeyOp, opts []Option) (Cart, error) {
	wait, err := onlyOption(opts, optionWaitRemote, "Place takes only the option WaitRemote; the cart's id makes it safe to repeat")
	if err != nil {
		return Cart{}, err
	}
	return inv.onCart(ctx, id, func(d *inventoryDriver, id inventory.CartID) (inventory.Cart, error) {
		return d.state.protocol.ForCustomer(customer).Place(d, id, plainLines(lines), order, wait == WaitRemote(), keys...)
	})
}

// Cancel frees the units of a hold, or those of an order that have not been returned, however old, unless it is final. It writes the
// cart even if there is none, and so stops a call whose outcome was unknown from taking effect later.
//
// It takes [WaitRemote], and waits for the standby anyway if the inventory is durable, or the order waited or has been archived.
func (inv *Inventory) Cancel(ctx context.Context, id string, opts ...Option) (Cart, error) {
	return inv.cancel(ctx, nil, id, nil, opts)
}

func (inv *Inventory) cancel(ctx context.Context, customer *string, id string, keys []inventory.KeyOp, opts []Option) (Cart, error) {
	wait, err := onlyOption(opts, optionWaitRemote, "Cancel takes only the option WaitRemote; the cart's id makes it safe to repeat")
	if err != nil {
		return Cart{}, err
	}
	return inv.onCart(ctx, id, func(d *inventoryDriver, id inventory.CartID) (inventory.Cart, error) {
		return d.state.protocol.ForCustomer(customer).Cancel(d, id, wait == WaitRemote(), keys...)
	})
}

// Cart reads a cart. If there is none, the error matches [ErrCartNotFound].
func (inv *Inventory) Cart(ctx context.Context, id string) (Cart, error) {
	return inv.CustomerOrShop(nil).Cart(ctx, id)
}

// AddStock adds units of an item, and waits until they would survive the loss of a cell. Adding 0 creates the item. A negative
// number removes units that are in no cart, or fails with [ErrSoldOut].
//
// It takes [RequestID], which protects for seven days. Duplicate reports that the caller's ID had been used before.
func (inv *Inventory) AddStock(ctx context.Context, item string, by int64, opts ...Option) (duplicate bool, err error) {
	given, err := onlyOption(opts, optionRequestID, "AddStock takes only the option RequestID")
	if err != nil {
		return false, err
	}
	d, err := inv.begin(ctx, "")
	if err != nil {
		return false, err
	}
	requestID := cmp.Or(given.text, inv.client.NewRequestID())
	if duplicate, err = d.state.protocol.AddStock(d, item, by, requestID); err != nil {
		failure := d.explain(err)
		if failure.Outcome == ErrUnknown {
			failure.RequestID = requestID
		}
		return false, failure
	}
	return duplicate && given.text != "", nil
}

// ImportStock is [Inventory.AddStock] for any number of items, each with 0 or more units. It is batch work, and has no deadline but
// its context's. Duplicate reports that an earlier call had the request ID, so this one added only what that had not.
//
// It is no transaction. After [ErrUnknown], repeat it within seven days, and no item is added twice. The same ID with other
// lines is refused.
func (inv *Inventory) ImportStock(ctx context.Context, lines []Line, requestID string) (duplicate bool, err error) {
	d, err := inv.begin(ctx, "")
	if err != nil {
		return false, err
	}
	d.batch = true
	d.allowLongCall()
	if duplicate, err = d.state.protocol.ImportStock(d, plainLines(lines), requestID); err != nil {
		return false, d.explain(err)
	}
	return duplicate, nil
}

// Stock counts an item's units. It asks every cell that has some, so it is not for the path of a checkout.
func (inv *Inventory) Stock(ctx context.Context, item string) (Stock, error) {
	d, err := inv.begin(ctx, "")
	if err != nil {
		return Stock{}, err
	}
	stock, err := d.state.protocol.Stock(d, item)
	if err != nil {
		return Stock{}, d.explain(err)
	}
	return Stock(stock), nil
}

// refusalCounts is how long a call that was refused for load still counts against its shard. A quick refusal would make that look idle.
const refusalCounts = time.Second

// onCart makes a call about one cart.
func (inv *Inventory) onCart(
	ctx context.Context, text string, call func(*inventoryDriver, inventory.CartID) (inventory.Cart, error),
) (Cart, error) {
	id, err := inventory.ParseCartID(text)
	if err != nil {
		return Cart{}, inventoryError(err)
	}
	d, err := inv.begin(ctx, id.Cell)
	if err != nil {
		return Cart{}, err
	}
	d.cart = id
	d.cartIsNew = d.Wall().Sub(id.Born) < deadAfter
	done := d.state.protocol.CountCall(id)
	found, err := call(d, id)
	if err == nil {
		done()
		return cartOf(text, found), nil
	}
	failure := d.explain(err)
	if failure.Code == reasonOverloaded.code {
		time.AfterFunc(refusalCounts, done)
	} else {
		done()
	}
	return Cart{}, failure
}

func cartOf(id string, found inventory.Cart) Cart {
	cart := Cart{
		ID: id, State: CartState(found.State.String()), Order: found.Order,
		Duplicate: found.Duplicate, Fetched: found.Fetched, ShardClosed: found.ShardClosed,
		Lines: linesOf(found.Lines), Returned: linesOf(found.Returned), Scrapped: linesOf(found.Scrapped),
		Version: Version(found.Version), Final: found.Final,
	}
	if found.PlacedAt != 0 {
		cart.Placed = time.UnixMicro(int64(found.PlacedAt))
	}
	if found.Expires != 0 {
		cart.Expires = time.UnixMicro(int64(found.Expires))
	}
	return cart
}

func linesOf(plain []inventory.Line) (lines []Line) {
	for _, line := range plain {
		lines = append(lines, Line(line))
	}
	return lines
}

func plainLines(lines []Line) []inventory.Line {
	plain := make([]inventory.Line, len(lines))
	for i, line := range lines {
		plain[i] = inventory.Line(line)
	}
	return plain
}

// onlyOption returns the option of one kind, if it was given. Any other kind is an error with the given message.
func onlyOption(opts []Option, kind optionKind, message string) (found Option, err error) {
	for _, opt := range opts {
		if opt.kind == kind {
			found = opt
		} else if opt.kind != 0 {
			return Option{}, invalid(errors.New(message))
		}
	}
	return found, nil
}
