package main

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/cellstone/cellstone/client"
)

// shop is the whole service. It keeps nothing in memory, so after a crash or a 503 the shopper repeats the request at any copy.
func shop(inv *client.Inventory) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /carts", cartHandler(func(r *http.Request, _ []client.Line) (client.Cart, error) {
		id, err := inv.NewCartID(r.Context())
		return client.Cart{ID: id}, err
	}))
	mux.Handle("PUT /carts/{id...}", cartHandler(func(r *http.Request, lines []client.Line) (client.Cart, error) {
		return inv.Hold(r.Context(), r.PathValue("id"), lines, client.DefaultHold)
	}))
	mux.Handle("PUT /orders/{id...}", cartHandler(func(r *http.Request, lines []client.Line) (client.Cart, error) {
		return inv.Place(r.Context(), r.PathValue("id"), lines, nil)
	}))
	mux.Handle("GET /orders/{id...}", cartHandler(func(r *http.Request, _ []client.Line) (client.Cart, error) {
		return inv.Cart(r.Context(), r.PathValue("id"))
	}))
	mux.Handle("DELETE /orders/{id...}", cartHandler(func(r *http.Request, _ []client.Line) (client.Cart, error) {
		return inv.Cancel(r.Context(), r.PathValue("id"))
	}))
	// The health check does not ask the store: a range that is slow for a moment is no reason to restart every shop at once.
	mux.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	return http.MaxBytesHandler(mux, 16<<10)
}

// A cartHandler is given the lines in a request's body, if it has any.
type cartHandler func(*http.Request, []client.Line) (client.Cart, error)

func (handle cartHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var lines []client.Line
	body := json.NewDecoder(r.Body)
	body.DisallowUnknownFields()
	if err := body.Decode(&lines); err != nil && err != io.EOF {
		http.Error(w, `send a list such as [{"item":"mug","quantity":2}]`, http.StatusBadRequest)
		return
	}
	switch cart, err := handle(r, lines); {
	case errors.Is(err, client.ErrInvalid):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, client.ErrCartNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, client.ErrConditionFailed): // An item is sold out, or the cart has ended.
		http.Error(w, err.Error(), http.StatusConflict)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]any{"id": cart.ID, "state": cart.State, "lines": cart.Lines})
	}
}
