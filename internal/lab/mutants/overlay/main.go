// Overlay prints the -overlay argument that plants a bug, or lists the bugs.
//
//	go build -overlay "$(go run ./internal/lab/mutants/overlay early-ack)" ./cmd/cellstone
package main

import (
	"fmt"
	"os"

	"github.com/cellstone/cellstone/internal/lab/mutants"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: overlay BUG")
		for _, bug := range mutants.All() {
			fmt.Fprintf(os.Stderr, "  %-20s %s\n", bug.Name, bug.Story)
		}
		os.Exit(2)
	}
	path, err := overlay(os.Args[1])
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		fmt.Println(os.DevNull) // An empty argument would build without the bug. This one fails.
		os.Exit(1)
	}
	fmt.Println(path)
}

func overlay(name string) (string, error) {
	bug, err := mutants.Named(name)
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "cellstone-planted-")
	if err != nil {
		return "", err
	}
	return bug.Overlay(dir)
}
