// Package streambench has the benchmarks of streams and backfills between real processes. They need the tag e2e:
//
//	go test -tags e2e -run - -bench . -benchtime 1x ./internal/lab/streambench
package streambench
