//go:build e2e

package reproduce

// When a bug is fixed, remove its entries here, and the files in testdata that no other entry names.
var scripts []script
