// Command checker records what clients of a Cellstone fleet send and get back, and checks that record against the promises.
// Its module lies outside Cellstone's path, so it cannot import an internal package. See README.md.
package main

import (
	"fmt"
	"os"

	"github.com/cellstone/checker/internal/check"
	"github.com/cellstone/checker/internal/disk"
	"github.com/cellstone/checker/internal/history"
	"github.com/cellstone/checker/internal/record"
)

const usage = `usage:
  checker record [flags] DIR          put load on the fleet, and write the record to DIR
  checker note DIR [-must] COMMAND... run a command, and add it and its output to the record
  checker restored DIR BACKUP         read the record's keys from a fleet into which BACKUP was restored
  checker power-cut MOUNT=PID...      freeze the processes, and drop what their ext4 file systems have not synced
  checker flip FILE...                change one bit in each file
  checker serves TABLE [flags]        write keys all over a table; exits 1 unless each is acknowledged
  checker bulk put|delete [flags]     write or delete many keys, off the record
  checker ids [flags] DIR             send very many own ids and repeat them, until SIGTERM; exits 1 on a violation
  checker expiries [flags] DIR        the same for very many keys that expire
  checker renewals [flags] DIR        change ttls just as they are due, and follow the feed, until SIGTERM
  checker follow DIR                  read the changes that "ids" makes from far away, until SIGTERM
  checker orders [flags] DIR          change, list and follow orders until SIGTERM, or compare a restored inventory with them
  checker rivals [flags] DIR          place carts as soon as their ids are made, while another client uses them, until SIGTERM
  checker check DIR                   check the record; exits 1 on a violation, and 3 if it is unsure
  checker plant DIR...                plant a fault in the records for each check, which must notice it
  checker dump DIR                    print the record, a call to a line
  checker task ADDR [DURATION]        what the recorded jobs run`

var commands = map[string]func([]string) error{
	"record": record.Main, "note": record.NoteMain, "check": check.Main, "plant": check.PlantMain, "dump": history.DumpMain, "task": record.TaskMain,
	"restored": record.RestoredMain, "power-cut": disk.PowerCutMain, "flip": disk.FlipMain, "serves": record.ServesMain, "bulk": record.BulkMain,
}

func main() {
	if len(os.Args) < 3 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(1)
	}
}
