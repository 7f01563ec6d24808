package inventory

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// The tests that need a store are in internal/lab/inventorysim.

var (
	testLayout = Layout{Cells: []string{"east-1", "west-1"}, ShardsPerCell: 4, Keep: DefaultKeep}
	testID     = CartID{Cell: "east-1", Born: 1_800_000_000_000_000, Random: 0x5e0c41d2a97b3f68}
	mugs       = []Line{{"mug", 2}}
)

// noStore is a driver that panics if a command is sent.
type noStore struct{ Driver }

func (noStore) Now() time.Duration { return 0 }
func (noStore) Wall() kv.Timestamp { return testID.Born }

func TestBadInputIsRefusedBeforeAnyCommand(t *testing.T) {
	inv, d := New(func() Layout { return testLayout }), noStore{}
	place := func(lines ...Line) error { return errorIn(inv.Place(d, testID, lines, nil, false)) }
	list := func(filter Filter, cursor string, limit int) error {
		_, _, err := inv.List(d, filter, cursor, limit)
		return err
	}
	var tooMany []Line
	for i := range MaxLines + 1 {
		tooMany = append(tooMany, Line{fmt.Sprint("item ", i), 1})
	}
	elsewhere := CartID{Cell: "north-9", Born: testID.Born}
	alone := New(func() Layout { return Layout{Cells: []string{"east-1"}, ShardsPerCell: 1, NoStandby: true} })
	for _, each := range []struct {
		err  error
		code Code
		says string
	}{
		{place(Line{"mug", 1}, Line{"cap", 1}, Line{"mug", 2}), BadRequest, `"mug" twice`},
		{place(tooMany...), BadRequest, "at most 100 lines"},
		{place(Line{"mug", 0}), BadRequest, "at least 1"},
		{place(Line{"mug", -1}), BadRequest, "at least 1"},
		{place(Line{"mug", math.MaxInt64}), Overflow, "at most"},
		{place(Line{"", 1}), BadRequest, "1 to 200 bytes"},
		{place(Line{strings.Repeat("x", MaxNameSize+1), 1}), BadRequest, "1 to 200 bytes"},
		{place(Line{"a/b", 1}), BadRequest, "no slash"},
		{place(Line{"a}", 1}), BadRequest, "no braces"},
		{place(Line{"mug\r", 1}), BadRequest, "no control character"},
		{place(Line{" mug", 1}), BadRequest, "no space"},
		{place(Line{"\xff", 1}), BadRequest, "UTF-8"},
		{errorIn(inv.Place(d, testID, mugs, make([]byte, MaxOrderSize+1), false)), BadRequest, "an order has at most"},
		{errorIn(inv.Place(d, elsewhere, mugs, nil, false)), UnknownCell, "only in east-1, west-1"},
		{errorIn(inv.Place(d, CartID{Cell: "east-1"}, mugs, nil, false)), BadRequest, "not a cart's id"},
		{errorIn(alone.Place(d, testID, mugs, nil, true)), BadRequest, "no standby"},
		{errorIn(inv.Hold(d, testID, nil, time.Minute)), BadRequest, "needs a line"},
		{errorIn(inv.Hold(d, testID, mugs, 0)), BadRequest, "a hold lasts"},
		{errorIn(inv.Hold(d, testID, mugs, math.MaxInt64)), BadRequest, "a hold lasts"},
		{errorIn(inv.Cancel(d, elsewhere, false)), UnknownCell, "north-9"},
		{errorIn(inv.Return(d, testID, Return{RequestID: "r"}, false)), BadRequest, "needs a line"},
		{errorIn(inv.Return(d, testID, Return{Lines: mugs}, false)), BadRequest, "request id"},
		{errorIn(inv.Return(d, testID, Return{RequestID: "r", Lines: []Line{{"mug", -1}}}, false)), BadRequest, "at least 1"},
		{errorIn(alone.Return(d, testID, Return{RequestID: "r", Lines: mugs}, true)), BadRequest, "no standby"},
		{errorIn(inv.Update(d, testID, Update{}, false)), BadRequest, "or makes it final"},
		{errorIn(inv.Update(d, testID, Update{Order: new(make([]byte, MaxOrderSize+1))}, false)), BadRequest, "an order has at most"},
		{errorIn(inv.Cart(d, elsewhere)), UnknownCell, "north-9"},
		{errorIn(inv.ImportStock(d, mugs, "")), BadRequest, "request id"},
		{errorIn(inv.ImportStock(d, nil, "r")), BadRequest, "needs an item"},
		{errorIn(inv.ImportStock(d, []Line{{"mug", 1}, {"cap", 1}, {"mug", 1}}, "r")), BadRequest, `"mug" twice`},
		{errorIn(inv.ImportStock(d, []Line{{"cap", 1}, {"mug", -1}}, "r")), BadRequest, "only adds"},
		{list(Filter{}, "", 0), BadRequest, "1 to 1000 carts"},
		{list(Filter{}, "AAAAAAAAAAAA", 1), BadRequest, "the cursor"},
		{list(Filter{State: Placed}, new(listCursor).encode(Filter{}), 1), BadRequest, "another filter"},
		{list(Filter{Since: testID.Born.Add(time.Hour)}, "", 1), BadRequest, "in the future"},
		{list(Filter{Since: 2, Until: 1}, "", 1), BadRequest, "must be later"},
		{list(Filter{Customer: new("")}, "", 1), BadRequest, "a customer's name"},
		{errorIn(inv.Stock(d, "{mug}")), BadRequest, "no braces"},
		{errorIn(inv.AddStock(d, "mug", 1, "")), BadRequest, "request id"},
		{errorIn(inv.AddStock(d, "mug", math.MinInt64, "r")), Overflow, "at most"},
		{errorIn(inv.AddStock(d, "mug", MaxStock+1, "r")), Overflow, "at most"},
		{Layout{ShardsPerCell: 1, Keep: time.Hour}.Validate(), BadRequest, "needs a cell"},
		{Layout{Cells: []string{"a"}, ShardsPerCell: 33, Keep: time.Hour}.Validate(), BadRequest, "1 to 32 shards"},
		{Layout{Cells: []string{"a"}, ShardsPerCell: 1}.Validate(), BadRequest, "kept for"},
		{Layout{Cells: []string{"a", "a"}, ShardsPerCell: 1, Keep: time.Hour}.Validate(), BadRequest, "twice"},
		{Layout{Cells: []string{"a/b"}, ShardsPerCell: 1, Keep: time.Hour}.Validate(), BadRequest, "no slash"},
	} {
		if CodeOf(each.err) != each.code || !strings.Contains(each.err.Error(), each.says) || each.code.Outcome() != kv.Invalid {
			t.Errorf("got %v, want %s with %q", each.err, each.code, each.says)
		}
	}
	if err := testLayout.Validate(); err != nil {
		t.Error(err)
	}
}

func errorIn[T any](_ T, err error) error { return err }

func TestAnIDHasOneText(t *testing.T) {
	const text = "east-1/6651728988000-5e0c41d2a97b3f68"
	if id, err := ParseCartID(text); id != testID || err != nil || id.String() != text {
		t.Errorf("got %+v, %v; %v is wanted", id, err, testID)
	}
	for _, bad := range []string{
		"", "east-1", "east-1/my-cart", text + "0", text + "\n", text[:len(text)-1], strings.ToUpper(text), text[len("east-1"):], "{" + text,
		"east-1/0000000000000-5e0c41d2a97b3f68", "east-1/-651728988000-5e0c41d2a97b3f68",
	} {
		if id, err := ParseCartID(bad); CodeOf(err) != BadRequest {
			t.Errorf("%q was read as %+v: %v", bad, id, err)
		}
	}
}

// These are stored, so none may change.
func TestTheStoredFormat(t *testing.T) {
	shard, _ := testLayout.ShardOf(testID)
	record := Record{State: Placed, Lines: []Line{{"cap", 1}, {"mug", 2}}, Order: []byte("gift"), Sealed: true}
	for want, got := range map[string][]byte{
		"{mug}/granted/east-1/0":                                      homeKey("mug", rowGranted+shard.String()),
		"{mug}:request/cs1_AAAAAAAAAACFS5dEozREff_sDAEW4s53Tgz3vQ":    requestKey("mug", "delivery 7"),
		"{east-1/0}/item/mug/free":                                    shard.itemKey("mug", rowFree),
		"{east-1/0}/cart/6651728988000-5e0c41d2a97b3f68":              shard.cartKey(testID),
		"{east-1/0}/due/00000000000ff/6651728988000-5e0c41d2a97b3f68": shard.dueKey(testID, 255),
		"{east-1/665172898}8000-5e0c41d2a97b3f68":                     archiveKey(testID),
		"\x01\x02\x01\x00\x02\x03cap\x02\x03mug\x04\x04gift":          record.encode(),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if decoded, err := DecodeRecord(record.encode()); err != nil || !reflect.DeepEqual(decoded, record) {
		t.Errorf("it was decoded as %+v: %v", decoded, err)
	}
	if _, err := DecodeRecord([]byte{recordFormat + 1}); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a later format gave %v", err)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	whole := Record{State: Held, Lines: mugs, Expires: testID.Born}.encode()
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Add(Record{State: Placed, Lines: []Line{{"mug", -2}}}.encode())
	f.Add(Record{State: Placed, Lines: mugs, PlacedAt: 1, Version: 2, Returned: mugs, returns: []returnRequest{{1, 2}}}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		record, err := DecodeRecord(value)
		if err != nil {
			return
		}
		again, err := DecodeRecord(record.encode())
		if err != nil || !reflect.DeepEqual(again, record) || slices.ContainsFunc(record.Lines, func(l Line) bool { return l.Quantity < 1 }) {
			t.Errorf("%q was decoded as %+v, and then as %+v: %v", value, record, again, err)
		}
	})
}
