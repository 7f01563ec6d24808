// Package inventorymodel searches every interleaving of the inventory protocol, within small bounds. It has only tests.
// The protocol is described in internal/model/inventory/FORMAT.md.
//
// The model has one item, its home, two shards, and the archive of finished carts. Each of those is a range with an
// asynchronous standby. A transaction is one step, because a range applies it whole, and every cart takes one unit.
//
// It has no callers and no messages. It remembers instead what any caller may have been told, and any step that rests on
// that may happen at any later time, any number of times. That covers lost, late, repeated and reordered requests, and
// callers that die.
//
// It checks safety only. It assumes that a standby holds a prefix of its home's writes, and that a key's version and
// epoch reveal every change.
//
// Read the files in this order:
//
//	state_test.go       the state, and what bounds a search
//	invariants_test.go  what must hold
//	transfers_test.go   units move between the home and the shards
//	carts_test.go       carts take units, are returned, and move to the archive and back
//	reopen_test.go      a shard fails over, and is reopened
//	durable_test.go     a shard makes its orders wait, and so needs no replay
//	count_test.go       a caller finds out whether the item is sold out
//	protocol_test.go    the searches, and the mistakes that they must catch
package inventorymodel
