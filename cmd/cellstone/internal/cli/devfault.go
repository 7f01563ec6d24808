package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/bytesize"
)

// targetCommand returns a command that does something to the nodes it names.
func (a *app) targetCommand(name, short, done string, act func(*localfleet.Fleet, ...string) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " TARGET...", Short: short, Args: cobra.MinimumNArgs(1)}
	return a.fleetCommand(cmd, func(fleet *localfleet.Fleet, targets []string) error {
		nodes, err := fleet.Nodes(targets...)
		if err != nil {
			return err
		}
		if err := act(fleet, targets...); err != nil {
			return err
		}
		return a.sayDone(done, nodes)
	})
}

// machineCommand is targetCommand for what can hit a node's tasks too.
func (a *app) machineCommand(name, short, done string, node, machine func(*localfleet.Fleet, ...string) error) *cobra.Command {
	var whole bool
	cmd := a.targetCommand(name, short, done, func(fleet *localfleet.Fleet, targets ...string) error {
		if whole {
			return machine(fleet, targets...)
		}
		return node(fleet, targets...)
	})
	cmd.Flags().BoolVar(&whole, "machine", false, "also their tasks and supervisors, as if it befell the whole machine")
	return cmd
}

func (a *app) sayDone(done string, nodes []localfleet.Node) error {
	names := localfleet.Names(nodes)
	return a.say(fields{"nodes": names}, "%s %s.", done, strings.Join(names, ", "))
}

func (a *app) copyCommand(name, short, done string, act func(*localfleet.Fleet, string, ...string) error) *cobra.Command {
	var copyName string
	cmd := a.targetCommand(name, short, done, func(fleet *localfleet.Fleet, targets ...string) error {
		return act(fleet, copyName, targets...)
	})
	cmd.Flags().StringVar(&copyName, "copy", "old", "the copy's `name`")
	return cmd
}

func (a *app) cutCommand() *cobra.Command {
	var cut fault.Cut
	cmd := a.targetCommand("cut", "Silently cut nodes off the network", "Cut off", func(fleet *localfleet.Fleet, targets ...string) error {
		cut.Nodes = targets
		return fleet.Cut(cut)
	})
	cmd.Long = `Silently cut nodes off from all the others, or from those in --from. They still
reach each other, and the command line reaches both sides. Cuts add up, and
outlast restarts, until "dev heal".`
	cmd.Flags().StringSliceVar(&cut.From, "from", nil, "cut them off only from this `TARGET`")
	cmd.Flags().BoolVar(&cut.OneWay, "one-way", false, "they are not heard, but still hear")
	return cmd
}

func (a *app) linkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "link CELL CELL", Short: "Add delay, loss or a rate cap between two cells", Args: cobra.ExactArgs(2),
		Long: `Slow the network between two cells, in place of whatever was set for them. An end
can also be a region, or "directory". Where settings overlap, the latest counts.
They apply to open connections too, and last until "dev heal".

The kernel's netem is used where it can be. Otherwise the nodes slow their own
connections, in user space. The answer says which.`,
	}
	var link fault.Link
	cmd.Flags().DurationVar(&link.Delay, "delay", 0, "each way, so 40ms makes a round trip of 80ms")
	cmd.Flags().Var(&link.Loss, "loss", "of the packets each way, as in 1%")
	cmd.Flags().Var(&link.Rate, "rate", "each way, for all connections together, as in 1mbit")
	return a.fleetCommand(cmd, func(fleet *localfleet.Fleet, ends []string) error {
		shaping, err := fleet.SetLink(ends[0], ends[1], link)
		if err != nil {
			return err
		}
		method, how := "netem", "with netem"
		if !shaping.Netem {
			method, how = "user space", "in user space, because "+shaping.Reason
		}
		result := fields{"ends": ends, "delay_ms": link.Delay.Seconds() * 1000, "loss": link.Loss, "rate_bits_per_s": link.Rate, "method": method}
		if link == (fault.Link{}) {
			return a.say(result, "The link between %s and %s has no setting of its own any more.", ends[0], ends[1])
		}
		return a.say(result, "Between %s and %s there is now %s, each way. It is done %s.", ends[0], ends[1], describeLink(link), how)
	})
}

func describeLink(link fault.Link) string {
	limit := "no rate cap"
	if link.Rate > 0 {
		limit = fmt.Sprint("a cap of ", link.Rate)
	}
	return fmt.Sprintf("a delay of %v, %v loss and %s", link.Delay, link.Loss, limit)
}

func (a *app) diskCommand() *cobra.Command {
	var disk fault.Disk
	var free bytesize.Size
	var cmd *cobra.Command
	cmd = a.targetCommand("disk", "Make disks hang, crawl, fail or fill", "Set the disk faults of", func(fleet *localfleet.Fleet, targets ...string) error {
		if _, err := filepath.Match(disk.FailReads, ""); err != nil {
			return badUsage("--fail-reads %q: %v", disk.FailReads, err)
		}
		if cmd.Flags().Changed("free") {
			return leaveFree(fleet, disk, uint64(free), targets)
		}
		disk.Full = disk.Full || cmd.Flags().Changed("capacity") && disk.Capacity == 0
		return fleet.SetDisk(disk, targets...)
	})
	cmd.Long = `Say what is wrong with the disks of nodes, in place of whatever was. With no
flag they work again. Faults outlast restarts, until "dev heal".`
	cmd.Flags().BoolVar(&disk.Hang, "hang", false, "writes and syncs never return")
	cmd.Flags().DurationVar(&disk.SyncDelay, "sync-delay", 0, "every sync takes this much longer")
	cmd.Flags().BoolVar(&disk.FailSyncs, "fail-syncs", false, "every sync fails")
	cmd.Flags().DurationVar(&disk.ReadDelay, "read-delay", 0, "every read of the log and the store takes this much longer")
	cmd.Flags().StringVar(&disk.FailReads, "fail-reads", "", "reads fail in the files whose names match this `pattern`, as in '*.sst'")
	cmd.Flags().BoolVar(&disk.Full, "full", false, "no space is free, whatever is deleted")
	cmd.Flags().Var((*bytesize.Size)(&disk.Capacity), "capacity", "the disk holds this much in all, as in 2GiB")
	cmd.Flags().Var(&free, "free", "the disk has room for this much more")
	cmd.MarkFlagsMutuallyExclusive("full", "capacity", "free")
	return cmd
}

func leaveFree(fleet *localfleet.Fleet, disk fault.Disk, free uint64, targets []string) error {
	nodes, err := fleet.Nodes(targets...)
	for i := 0; i < len(nodes) && err == nil; i++ {
		disk.Capacity = nodes[i].DiskUsed() + free
		err = fleet.SetDisk(disk, nodes[i].Name)
	}
	return err
}

func (a *app) clockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "clock TARGET OFFSET", Short: "Make the wall clocks of nodes wrong", Args: cobra.ExactArgs(2),
		Long: `Step the wall clock of a node to the true time plus OFFSET, as in 24h. An offset
of 0 puts it right. A negative one must come after "--", as in
"dev clock -- east-1-n1 -8760h". The machine's own clock is not changed. The
offset outlasts restarts, until "dev heal".`,
	}
	return a.fleetCommand(cmd, func(fleet *localfleet.Fleet, args []string) error {
		offset, err := time.ParseDuration(args[1])
		if err != nil {
			return badUsage("the offset %q is not a duration, such as 1s or 24h", args[1])
		}
		nodes, err := fleet.Nodes(args[0])
		if err != nil {
			return err
		}
		if err := fleet.SetClock(offset, args[0]); err != nil {
			return err
		}
		return a.sayDone(fmt.Sprintf("Set an offset of %v on the wall clock of", offset), nodes)
	})
}

func (a *app) healCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "heal", Short: "End every cut, link setting, slowdown, disk fault and clock fault", Args: cobra.NoArgs,
	}
	return a.fleetCommand(cmd, func(fleet *localfleet.Fleet, _ []string) error {
		if err := fleet.Heal(); err != nil {
			return err
		}
		return a.say(fields{"healed": true}, "Every cut, link setting, slowdown, disk fault and clock fault has ended.")
	})
}
