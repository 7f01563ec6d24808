// Package keepermodel checks the rules for keepers on two small models, by visiting every state that they can reach. The
// package is all tests, and shares no code with the product.
//
// The first has one span of one range, a directory, and four cells, named A to D. Every write waits. No step has to happen, so
// the search covers every cut, pause and crash, and any number of cells that never return. It has stale maps, a delayed
// message, overflow, one restore, changes of keeper and standby, failovers, moves, adoptions and fallbacks. With
// candidates, a new log proves nothing until it has reached its home. It has no time, and knows exactly which cells have restarted.
//
// Its invariants are:
//
//  1. A serving home has a prefix of one history, with every acknowledged write that no operator gave up.
//  2. A log is freed only if the home or the standby has its acknowledged writes.
//  3. Without a restore, each acknowledged write of the epoch is in a second cell.
//  4. Unless a backlog has overflowed too, writes go on past a silent cell, and a standby can take over unaided.
//
// The second, in ranges_test.go, has two ranges that hear news and answer pulls apart.
//
// Read state_test.go first, then the steps in cell_test.go and directory_test.go, and then invariants_test.go. The tests are
// in rules_test.go: the rules hold, and each is needed. With -v, each wrong variant prints a shortest way to its harm.
// CELLSTONE_SOAK=1 adds the larger searches. See journal/6311-a-model-of-keepers.md.
package keepermodel
