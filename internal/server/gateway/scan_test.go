package gateway_test

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A node that has stepped over many expired keys answers with the last of them, not found, as the place to go on from.
func TestAScanGoesOnPastExpiredKeysAndListsNoneOfThem(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Key: []byte("{t}live"), Found: true}}})
	expired := []string{"{t}b", "{t}c\xff"}
	for _, key := range expired {
		d.first = append(d.first, kv.Result{More: true, Items: []kv.Item{{Key: []byte(key)}}})
	}

	_, page := d.post(t, "Scan", `{"prefix":"{t}","after":"{t}a","limit":7}`)
	if items, _ := page["items"].([]any); len(items) != 1 || items[0].(map[string]any)["key"] != "{t}live" {
		t.Errorf("the scan answered %v", page)
	}
	var after []string
	for _, cmd := range d.received() {
		after = append(after, string(cmd.Ops[0].After))
		if cmd.Ops[0].Limit != 7 {
			t.Errorf("the node was asked for %d keys, and not 7", cmd.Ops[0].Limit)
		}
	}
	if want := append([]string{"{t}a"}, expired...); !slices.Equal(after, want) {
		t.Errorf("the node was asked for the keys after %q, and not after %q", after, want)
	}
}

func TestAScanIsSentAgainUnchangedToANodeThatRemembersItsPlace(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Key: []byte("{t}live"), Found: true}}})
	d.first = []kv.Result{{More: true, Items: []kv.Item{{Key: []byte("{t}b"), Version: kv.ScanAgain}}}}
	d.post(t, "Scan", `{"prefix":"{t}","after":"{t}a"}`)
	if sent := d.received(); len(sent) != 2 || string(sent[1].Ops[0].After) != "{t}a" {
		t.Errorf("the node was sent %+v", sent)
	}
}
