// Package callers has benchmarks of what callers cost a cell of real processes: 2,000 clients that start at once, the
// same load through each protocol, expiries, and all that reads or writes a whole table or inventory.
//
//	go test -tags e2e ./internal/lab/workload/callers -bench . -benchtime 1x
//
// The nodes get half of the cores, and the callers the rest. To measure another version's client, copy this folder into
// that version, and pass -program with this version's program.
package callers
