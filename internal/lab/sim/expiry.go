package sim

import (
	"fmt"
	"maps"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// ttlFamilies is how many families in each table have a key whose ttl keeps changing. They are few, so that one key
// is written several times while a single flush is under way.
const ttlFamilies = 4

// nextTTLChange makes up a command that sets, changes or removes a key's ttl, or looks at the key. Its ttls are about
// as long as the time between two commands for a key, so some pass and some do not.
//
// No command here depends on the key's absence. If its outcome were unknown, the checker could not tell whether it
// had found the key expired.
func (w *workload) nextTTLChange() (cellcheck.Family, []kv.Op) {
	d := w.site.dice
	family := w.family(fmt.Sprint("ttl", d.IntN(ttlFamilies)))
	ttl := d.around(10*ms, time.Second)
	op := w.put(family, cellcheck.Fleeting)
	switch roll := d.IntN(100); {
	case roll < 20:
		op.TTL = ttl
	case roll < 40: // A put without a ttl removes any that the key had.
	case roll < 55:
		op.If.Test = kv.IfPresent
	case roll < 65:
		op = kv.Op{Kind: kv.Expire, Key: op.Key, TTL: ttl}
	case roll < 75:
		op = kv.Op{Kind: kv.Expire, Key: op.Key}
	case roll < 78:
		op = kv.Op{Kind: kv.Delete, Key: op.Key}
	case roll < 85:
		op = scan(family)
	default:
		op = get(family, cellcheck.Fleeting)
	}
	return family, []kv.Op{op}
}

// countTTLChange tallies what an answered command did to a ttl.
func (cs *clients) countTTLChange(command *kv.Command, result *kv.Result) {
	op := &command.Ops[0]
	if op.Kind != kv.Expire || result.Code != kv.OK || result.Items[0].Expires == 0 {
		return
	}
	if op.TTL == 0 {
		cs.site.tally[ttlRemoved]++
	} else {
		cs.site.tally[ttlChanged]++
	}
}

// checkExpiryIndex returns an error unless a store's expiry index lists exactly the rows that have an expiry.
func checkExpiryIndex(st *store.Store, bounds keyspace.Bounds) error {
	inRows := map[string]kv.Timestamp{}
	for row, err := range st.Within(bounds, nil) {
		if err != nil {
			return err
		}
		if row.Expires != 0 {
			inRows[string(row.Key)] = row.Expires
		}
	}
	inIndex := map[string]kv.Timestamp{}
	for entry, err := range st.Expiring(bounds, nil) {
		if err != nil {
			return err
		}
		if !entry.Gap {
			inIndex[string(entry.Key)] = entry.Expires
		}
	}
	if !maps.Equal(inRows, inIndex) {
		return fmt.Errorf("the expiry index has %v, and the rows have %v", inIndex, inRows)
	}
	return nil
}
