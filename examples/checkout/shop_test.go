package main

import (
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
)

func TestShop(t *testing.T) {
	cell := testcell.New(t)
	c, err := client.New(client.Config{Addrs: cell.Addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	testcell.CreateInventory(t, cell.Addrs[0], "default")
	inv := c.Inventory("default")
	if _, err := inv.AddStock(t.Context(), "mug", 3); err != nil {
		t.Fatal(err)
	}
	send := func(method, path, body string) *httptest.ResponseRecorder {
		resp := httptest.NewRecorder()
		shop(inv).ServeHTTP(resp, httptest.NewRequest(method, path, strings.NewReader(body)))
		return resp
	}
	newID := func() string {
		var cart struct{ ID string }
		if err := json.NewDecoder(send("POST", "/carts", "").Body).Decode(&cart); err != nil {
			t.Fatal(err)
		}
		return cart.ID
	}

	const one, two = `[{"item":"mug","quantity":1}]`, `[{"item":"mug","quantity":2}]`
	a, b := newID(), newID()
	for _, step := range []struct {
		method, path, body string
		status             int
		says               string
		left               int64
	}{
		{"GET", "/orders/" + a, "", 404, "cart_not_found", 3},
		{"PUT", "/orders/" + a, two, 200, `"state":"placed"`, 1},
		{"PUT", "/orders/" + a, two, 200, `"state":"placed"`, 1},
		{"PUT", "/orders/" + a, one, 400, "cart_id_reused", 1},
		{"PUT", "/orders/" + b, two, 409, "sold_out", 1},
		{"PUT", "/orders/" + b, `[{"item":"mug","quantity":-5}]`, 400, "quantity", 1},
		{"PUT", "/orders/" + b, `[{"item":"mug","count":1}]`, 400, "send a list", 1},
		{"PUT", "/orders/1", one, 400, "not a cart's id", 1},
		{"PUT", "/carts/" + b, one, 200, `"state":"held"`, 0},
		{"PUT", "/orders/" + b, "", 200, `"state":"placed"`, 0},
		{"DELETE", "/orders/" + a, "", 200, `"state":"canceled"`, 2},
		{"GET", "/orders/" + a, "", 200, `"state":"canceled"`, 2},
		{"PUT", "/orders/" + a, two, 409, "cart_ended", 2},
	} {
		resp := send(step.method, step.path, step.body)
		stock, err := inv.Stock(t.Context(), "mug")
		if resp.Code != step.status || !strings.Contains(resp.Body.String(), step.says) || err != nil || stock.Available != step.left {
			t.Errorf("%+v: got %d %s, with %d left; %v", step, resp.Code, resp.Body, stock.Available, err)
		}
	}
}
