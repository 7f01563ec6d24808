package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
)

// A customer may place orderLimit orders, and then none until a day after the last.
const (
	orderLimit = 3
	limitLasts = 24 * time.Hour
)

// shop is the whole service. It keeps nothing in memory, so after a crash or a 503 the shopper repeats the request at any copy.
func shop(inv *client.Inventory) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /customers", func(w http.ResponseWriter, r *http.Request) {
		// A customer's name begins with the nearest cell, which will have all their carts and keys. So their limit is exact.
		id, err := inv.NewCartID(r.Context())
		cell, _, _ := strings.Cut(id, "/")
		respond(w, map[string]string{"customer": cell + ":" + rand.Text()}, err)
	})
	for pattern, step := range map[string]func(visit) (client.Cart, error){
		"POST /carts":            visit.newCart,
		"PUT /carts/{id...}":     visit.hold,
		"PUT /orders/{id...}":    visit.place,
		"GET /orders/{id...}":    visit.read,
		"DELETE /orders/{id...}": visit.cancel,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			v, err := newVisit(inv, r)
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			cart, err := step(v)
			respond(w, map[string]any{"id": cart.ID, "state": cart.State, "lines": cart.Lines}, err)
		})
	}
	// The health check does not ask the store: a range that is slow for a moment is no reason to restart every shop at once.
	mux.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	return http.MaxBytesHandler(mux, 16<<10)
}

// A visit is one request of a customer. The header Customer stands in for a login.
type visit struct {
	*http.Request
	customer client.Customer
	cell, id string
	body     struct {
		Lines   []client.Line `json:"lines"`
		Payment string        `json:"payment"` // What the payment provider has authorized.
	}
}

func newVisit(inv *client.Inventory, r *http.Request) (visit, error) {
	name := r.Header.Get("Customer")
	cell, _, named := strings.Cut(name, ":")
	v := visit{Request: r, customer: inv.Customer(name), cell: cell, id: r.PathValue("id")}
	body := json.NewDecoder(r.Body)
	body.DisallowUnknownFields()
	switch err := body.Decode(&v.body); {
	case err != nil && err != io.EOF:
		return v, errors.New(`send an object such as {"lines":[{"item":"mug","quantity":2}],"payment":"auth-9"}`)
	case !named || cell == "":
		return v, errors.New("send the header Customer, with a name from POST /customers")
	case v.id != "" && !strings.HasPrefix(v.id, cell+"/"): // Another cell would have another counter.
		return v, errors.New("that is not a cart of this customer")
	}
	return v, nil
}

func (v visit) newCart() (client.Cart, error) {
	id, err := v.customer.NewCartID(v.Context(), client.InCell(v.cell))
	return client.Cart{ID: id}, err
}

func (v visit) hold() (client.Cart, error) {
	return v.customer.Hold(v.Context(), v.id, v.body.Lines, client.DefaultHold)
}

// place takes the stock, records the payment and counts toward the limit, all in one transaction or not at all.
func (v visit) place() (client.Cart, error) {
	if v.body.Payment == "" {
		return client.Cart{}, fmt.Errorf("%w: an order needs a payment", client.ErrInvalid)
	}
	return v.customer.Place(v.Context(), v.id, v.body.Lines, []byte(v.body.Payment), []client.Op{
		client.Put("payment/"+v.body.Payment, []byte(v.id), client.IfAbsent(), client.TTL(client.MaxCustomerKeyTTL)),
		client.Add("orders", 1, client.Max(orderLimit), client.TTL(limitLasts)),
	})
}

func (v visit) read() (client.Cart, error) { return v.customer.Cart(v.Context(), v.id) }

// cancel gives the customer their order back. The operation applies only if the cart was an order, and only once.
func (v visit) cancel() (client.Cart, error) {
	cart, err := v.customer.Cancel(v.Context(), v.id, []client.Op{client.Add("orders", -1, client.IfPresent(), client.Min(0))})
	if errors.Is(err, client.ErrConditionFailed) { // The counter has expired since the order.
		return v.customer.Cancel(v.Context(), v.id, nil)
	}
	return cart, err
}

func respond(w http.ResponseWriter, answer any, err error) {
	switch {
	case errors.Is(err, client.ErrInvalid):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, client.ErrCartNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, client.ErrConditionFailed): // An item is sold out, the cart has ended, the payment was used, or the limit is reached.
		http.Error(w, err.Error(), http.StatusConflict)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(answer)
	}
}
