package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
)

// DumpMain prints the record in a folder, a call to a line.
func DumpMain(args []string) error {
	h, err := Load(args[0])
	if err != nil {
		return err
	}
	w := bufio.NewWriter(os.Stdout)
	for _, c := range h.Calls {
		fmt.Fprintln(w, c)
	}
	for _, s := range h.Steps {
		fmt.Fprintln(w, s)
	}
	for _, cart := range h.Carts {
		for _, c := range cart.Calls {
			fmt.Fprintln(w, "cart", cart.ID, c)
		}
	}
	for _, s := range h.Restocks {
		fmt.Fprintf(w, "restock %+v\n", *s)
	}
	for _, c := range h.Consumers {
		for _, ch := range c.Changes {
			fmt.Fprintln(w, "change", c.Name, ch.Position, ch)
		}
		fmt.Fprintf(w, "notices %s %+v\n", c.Name, c.Notices)
	}
	for _, p := range h.Probes {
		fmt.Fprintf(w, "probe %+v\n", p)
	}
	for _, j := range h.Jobs {
		fmt.Fprintf(w, "job %+v\n", j)
	}
	for _, in := range h.Instances {
		fmt.Fprintf(w, "run %+v\n", in)
	}
	for _, s := range h.Statuses {
		streams, _ := json.Marshal(s.Streams)
		fmt.Fprintf(w, "status %v settled=%t %q %s\n", s.Begin, s.Settled, s.Problems, streams)
	}
	return w.Flush()
}
