package client_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
)

// mustBeInvalid fails unless each operation is refused before it is sent.
func mustBeInvalid(t *testing.T, ops map[string]client.Op) {
	c, err := client.New(client.Config{Addrs: []string{"127.0.0.1:1"}, Timeout: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for name, op := range ops {
		if _, err := c.Table("default").Txn(t.Context(), []client.Op{op}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAZeroOptionIsNotTakenForNone(t *testing.T) {
	mustBeInvalid(t, map[string]client.Op{
		"a put with a ttl of zero":  client.Put("k", []byte("v"), client.TTL(0)),
		"an add with a ttl of zero": client.Add("k", 1, client.TTL(0)),
		"an expiry after no time":   client.Expire("k", client.TTL(0)),
		"a check of nothing":        client.Check("k", client.Option{}),
	})
}

func TestAnExpiryThatIsTooLateIsNotTakenForOneThatHasPassed(t *testing.T) {
	for _, never := range []time.Time{
		time.Unix(math.MaxInt64, 0), time.Unix(1<<62, 0), time.Unix(1<<63-62135596801, 999999999), time.UnixMilli(math.MaxInt64),
		time.UnixMicro(math.MaxInt64).Add(time.Microsecond), time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC),
	} {
		mustBeInvalid(t, map[string]client.Op{
			"a put until " + never.String():  client.Put("k", []byte("v"), client.Until(never)),
			"an expiry at " + never.String(): client.Expire("k", client.Until(never)),
		})
	}
}
