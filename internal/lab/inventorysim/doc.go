// Package inventorysim runs the real inventory protocol over the real evaluator, in simulated time. It has only tests.
//
// A seed decides the shoppers and the faults: lost, late and repeated requests, processes that die, moves, and failovers
// that drop writes at homes, shards and the archive. The invariants are checked after every write. Raft, the streams and
// the directory are left out: a standby is simply a prefix of its home's log.
//
//	go test ./internal/lab/inventorysim -run 'TestSeeds$' -seed 7 -v
package inventorysim
