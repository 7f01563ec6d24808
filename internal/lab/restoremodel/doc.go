// Package restoremodel checks the rules for restarts and restores on a small model of a fleet, by visiting every state that
// it can reach. The package is all tests, and shares no code with the product.
//
// The model has one span, a directory, and three or four cells, named A, B, C and E. Each party has a disk, which a restore
// puts back, and a memory, which any restart erases. A step is one thing that can happen, such as "B reports to the
// directory". No step has to happen, so the search covers every partition and every delay. It has no ranges, learners,
// tasks or clocks. A backfill and an admission are one step each.
//
// The rules are:
//
//  1. A cold party, which is one that has restarted, does nothing until others have confirmed it.
//  2. Two cells store a decision before it takes effect.
//  3. A home that may be behind its standby never goes on in its epoch. One that has been open under a standing word is not behind while that stands.
//
// The invariants are:
//
//  1. No cell answers once another has in a later epoch, while any disk knows of that epoch.
//  2. A home answers only if it has every acknowledged write of its epoch that it or its standby still holds.
//  3. Once all links are up, the span serves again. Only a restore or a destroyed cell may need an operator.
//
// Read the files in this order:
//
//	state_test.go       what a state consists of
//	cells_test.go       the steps of a cell
//	directory_test.go   the steps of the directory, and the operator's commands
//	faults_test.go      restores, destruction and power cuts
//	invariants_test.go  the invariants
//	search_test.go      the search
//	rules_test.go       the tests: the rules hold, each is needed, and what no rule can prevent
//
// With -v, each test that must find a violation prints a shortest sequence of steps to it. CELLSTONE_SOAK=1 adds the larger
// searches. See journal/3093-a-model-of-restarts-and-restores.md.
package restoremodel
