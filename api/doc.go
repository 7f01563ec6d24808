// Package api holds the protobuf definition of Cellstone's gRPC and JSON API.
// The Go code in the folders below is generated from it.
//
// Go programs are better served by package client, which batches requests and
// sends them straight to the right node.
package api

//go:generate go tool -modfile=../tools/go.mod buf lint
//go:generate go tool -modfile=../tools/go.mod buf format --write
//go:generate go tool -modfile=../tools/go.mod buf generate
