package kv

import (
	"slices"
	"strings"
	"testing"
)

func TestValidate(t *testing.T) {
	k, v, largest := []byte("{t}k"), []byte("v"), make([]byte, MaxValueSize)
	get := Op{Kind: Get, Key: k}
	for _, tc := range []struct {
		ops  []Op
		says string // Empty if valid.
	}{
		{slices.Repeat([]Op{get}, MaxOps), ""},
		{[]Op{{Kind: Put, Key: make([]byte, MaxKeySize), Value: largest, TTL: MaxTTL}}, ""},
		{[]Op{get, {Kind: Delete, Key: []byte("t")}}, ""},
		{[]Op{{Kind: Add, Key: k, Guard: Guard{HasMin: true, HasMax: true, Min: 3, Max: 3}}}, ""},
		{[]Op{{Kind: Scan, Key: k, Limit: MaxScanLimit}}, ""},
		{[]Op{{Kind: Watch, Key: k}, {Kind: Put, Key: k, Until: 1}, {Kind: Expire, Key: k, TTL: 1}}, ""},

		{nil, "1 to 128 operations"},
		{slices.Repeat([]Op{get}, MaxOps+1), "1 to 128 operations"},
		{[]Op{{Key: k}}, "unknown operation"},
		{[]Op{{Kind: Control, Key: k}}, "unknown operation"},
		{[]Op{{Kind: Call, Key: k}}, "unknown operation"},
		{[]Op{{Kind: Watch + 1, Key: k}}, "unknown operation"},
		{[]Op{{Kind: Get, Key: k, If: Condition{Test: IfSurelyBefore + 1}}}, "or condition"},
		{[]Op{{Kind: Get}}, "key is empty"},
		{[]Op{{Kind: Get, Key: make([]byte, MaxKeySize+1)}}, "key has 1025 bytes"},
		{[]Op{{Kind: Put, Key: k, Until: -1}}, "a time of expiry"},
		{[]Op{{Kind: Put, Key: k, Until: 1, TTL: 1}}, "a time of expiry"},
		{[]Op{{Kind: Get, Key: k, Until: 1}}, "take a ttl"},
		{[]Op{{Kind: Put, Key: k, Value: make([]byte, MaxValueSize+1)}}, "value has 1048577 bytes"},
		{slices.Repeat([]Op{{Kind: Put, Key: k, Value: largest}}, 2), "the request holds"},
		{[]Op{{Kind: Check, Key: k, If: Condition{Test: IfValue, Value: make([]byte, MaxCommandSize)}}}, "the request holds"},
		{[]Op{{Kind: Put, Key: k, Value: v, TTL: -1}}, "a ttl is between"},
		{[]Op{{Kind: Put, Key: k, Value: v, TTL: MaxTTL + 1}}, "a ttl is between"},
		{[]Op{{Kind: Delete, Key: k, TTL: 1}}, "take a ttl"},
		{[]Op{{Kind: Put, Key: k, Value: v, Guard: Guard{HasMin: true}}}, "only add"},
		{[]Op{{Kind: Add, Key: k, Guard: Guard{HasMin: true, HasMax: true, Min: 1}}}, "min 1 is above max 0"},
		{[]Op{get, {Kind: Get, Key: []byte("{u}k")}}, "different tags"},
		{[]Op{get, {Kind: Scan, Key: k, Limit: 1}}, "part of a transaction"},
		{[]Op{{Kind: Scan, Key: []byte("{t"), Limit: 1}}, "a whole {tag}"},
		{[]Op{{Kind: Scan, Key: k}}, "keys a page"},
		{[]Op{{Kind: Scan, Key: k, Limit: MaxScanLimit + 1}}, "keys a page"},
		{[]Op{{Kind: Scan, Key: k, Limit: 1, After: make([]byte, MaxKeySize+1)}}, "key has 1025 bytes"},
		{[]Op{{Kind: Scan, Key: k, Limit: 1, If: Condition{Test: IfAbsent}}}, "no condition"},
	} {
		err := (&Command{Ops: tc.ops}).Validate()
		if (err == nil) != (tc.says == "") || err != nil && !strings.Contains(err.Error(), tc.says) {
			t.Errorf("got %v, want %q", err, tc.says)
		}
	}
}
