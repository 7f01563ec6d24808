package saga

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"

	"github.com/cellstone/cellstone/client"
)

const maxCartSize = 16 << 10

var errBadCart = errors.New("bad cart")

// validName keeps braces out of keys, where they would change the tag.
var validName = regexp.MustCompile(`^[\w.-]{1,64}$`).MatchString

func (s shop) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /orders/{id}", orderHandler(func(r *http.Request, id string) (order, error) {
		lines, err := readCart(r)
		if err != nil {
			return order{}, err
		}
		return s.place(r.Context(), id, lines)
	}))
	mux.Handle("GET /orders/{id}", orderHandler(func(r *http.Request, id string) (order, error) {
		return s.load(r.Context(), id)
	}))
	mux.Handle("DELETE /orders/{id}", orderHandler(func(r *http.Request, id string) (order, error) {
		return s.cancel(r.Context(), id)
	}))
	return http.MaxBytesHandler(mux, maxCartSize)
}

func readCart(r *http.Request) (lines []line, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&lines); err != nil || len(lines) == 0 {
		return nil, fmt.Errorf(`%w: send a list such as [{"item":"mug","quantity":2}]`, errBadCart)
	}
	seen := map[string]bool{}
	for _, l := range lines {
		if !validName(l.Item) || l.Quantity < 1 || seen[l.Item] {
			return nil, fmt.Errorf("%w: each line needs an item of its own, and a quantity", errBadCart)
		}
		seen[l.Item] = true
	}
	return lines, nil
}

type orderHandler func(r *http.Request, id string) (order, error)

func (h orderHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("id")
	if !validName(id) {
		http.Error(w, "an order's id has up to 64 letters, digits, dots and dashes", http.StatusBadRequest)
		return
	}
	o, err := h(r, id)
	if err != nil {
		http.Error(w, err.Error(), statusOf(err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(o)
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, errBadCart):
		return http.StatusBadRequest
	case errors.Is(err, errNoOrder):
		return http.StatusNotFound
	case errors.Is(err, errOtherCart):
		return http.StatusConflict
	case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrUnknown):
		return http.StatusServiceUnavailable // The caller repeats the request.
	}
	return http.StatusInternalServerError
}
