package main

import (
	"encoding/json"
	"fmt"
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
	if _, err := inv.AddStock(t.Context(), "mug", 6); err != nil {
		t.Fatal(err)
	}
	var own struct{ Customer, ID string }
	send := func(method, path, body string) *httptest.ResponseRecorder {
		req, resp := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		req.Header.Set("Customer", own.Customer)
		shop(inv).ServeHTTP(resp, req)
		return resp
	}
	post := func(path string) string {
		if err := json.NewDecoder(send("POST", path, "").Body).Decode(&own); err != nil {
			t.Fatal(err)
		}
		return own.ID
	}
	mugs := func(n int, payment string) string {
		return fmt.Sprintf(`{"lines":[{"item":"mug","quantity":%d}],"payment":%q}`, n, payment)
	}

	post("/customers")
	a, b, third, fourth := post("/carts"), post("/carts"), post("/carts"), post("/carts")
	for _, step := range []struct {
		method, path, body string
		status             int
		says               string
		left               int64
	}{
		{"GET", "/orders/" + a, "", 404, "cart_not_found", 6},
		{"PUT", "/orders/" + a, mugs(2, "p1"), 200, `"state":"placed"`, 4},
		{"PUT", "/orders/" + a, mugs(2, "p1"), 200, `"state":"placed"`, 4},
		{"PUT", "/orders/" + a, mugs(1, "p1"), 400, "cart_id_reused", 4},
		{"PUT", "/orders/" + b, mugs(5, "p2"), 409, "sold_out", 4},
		{"PUT", "/orders/" + b, mugs(1, "p1"), 409, "payment/p1", 4},
		{"PUT", "/orders/" + b, mugs(1, ""), 400, "needs a payment", 4},
		{"PUT", "/orders/" + b, mugs(-5, "p2"), 400, "quantity", 4},
		{"PUT", "/orders/" + b, `{"lines":[{"item":"mug","count":1}]}`, 400, "send an object", 4},
		{"PUT", "/orders/other" + b, mugs(1, "p2"), 400, "not a cart of this customer", 4},
		{"PUT", "/carts/" + b, mugs(1, ""), 200, `"state":"held"`, 3},
		{"PUT", "/orders/" + b, mugs(1, "p2"), 200, `"state":"placed"`, 3},
		{"PUT", "/orders/" + third, mugs(1, "p3"), 200, `"state":"placed"`, 2},
		{"PUT", "/orders/" + fourth, mugs(1, "p4"), 409, `key "orders"`, 2},
		{"DELETE", "/orders/" + a, "", 200, `"state":"canceled"`, 4},
		{"GET", "/orders/" + a, "", 200, `"state":"canceled"`, 4},
		{"PUT", "/orders/" + a, mugs(2, "p1"), 409, "cart_ended", 4},
		{"PUT", "/orders/" + fourth, mugs(1, "p4"), 200, `"state":"placed"`, 3},
	} {
		resp := send(step.method, step.path, step.body)
		stock, err := inv.Stock(t.Context(), "mug")
		if resp.Code != step.status || !strings.Contains(resp.Body.String(), step.says) || err != nil || stock.Available != step.left {
			t.Errorf("%+v: got %d %s, with %d left; %v", step, resp.Code, resp.Body, stock.Available, err)
		}
	}
	unused := post("/carts")
	post("/customers")
	for _, call := range [][2]string{{"DELETE", "/orders/" + b}, {"GET", "/orders/" + b}, {"PUT", "/carts/" + unused}, {"PUT", "/orders/" + unused}} {
		if resp := send(call[0], call[1], mugs(1, "p5")); resp.Code != 400 || !strings.Contains(resp.Body.String(), "wrong_customer") {
			t.Errorf("%v by another customer got %d %s", call, resp.Code, resp.Body)
		}
	}
}
