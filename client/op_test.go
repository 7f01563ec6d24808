package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
)

func TestAZeroOptionIsNotTakenForNone(t *testing.T) {
	c, err := client.New(client.Config{Addrs: []string{"127.0.0.1:1"}, Timeout: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for name, op := range map[string]client.Op{
		"a put with a ttl of zero":  client.Put("k", []byte("v"), client.TTL(0)),
		"an add with a ttl of zero": client.Add("k", 1, client.TTL(0)),
		"an expiry after no time":   client.Expire("k", client.TTL(0)),
		"a check of nothing":        client.Check("k", client.Option{}),
	} {
		if _, err := c.Table("default").Txn(t.Context(), []client.Op{op}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
