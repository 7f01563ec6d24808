package localfleet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
)

// netemQueue is how much of a capped link's time its queue holds, unless fault.Link.Queue is more.
const netemQueue = 100 * time.Millisecond

// kernelState is what a fleet knows about netem.
type kernelState struct {
	Usable bool   `json:"usable,omitempty"`
	WhyNot string `json:"why_not,omitempty"` // It is not usable, or refused the last links.

	// Handle names the fleet's queue on the loopback device, while it has one. The
	// device has room for one, so other fleets then do without.
	Handle uint16 `json:"handle,omitempty"`
}

// A trafficControl runs lines of tc, on the machine's network or on a scratch one.
type trafficControl func(scratch bool, lines ...string) error

func runTC(scratch bool, lines ...string) error {
	cmd := exec.Command("tc", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if scratch {
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	}
	out, err := cmd.CombinedOutput()
	if complaint, _, _ := strings.Cut(string(out), "\n"); err != nil && complaint != "" {
		return errors.New(strings.TrimSuffix(strings.TrimPrefix(complaint, "Error: "), "."))
	}
	return err
}

// probe tries all that the links need on a scratch network, so that finding out
// changes nothing.
func (k *kernelState) probe(tc trafficControl) {
	sample := []Node{{Cell: "east-1", Region: "east", Addr: "127.0.0.1:1"}, {Cell: "west-1", Region: "west", Addr: "127.0.0.1:2"}}
	link := setting{[2]string{"east", "west"}, fault.Link{Delay: time.Millisecond, Loss: 0.01, Rate: 1e6}}
	err := tc(true, append([]string{addRoot(1)}, netemLines(1, sample, []setting{link})...)...)
	switch k.Usable = err == nil; {
	case errors.Is(err, exec.ErrNotFound):
		k.WhyNot = "tc is not installed"
	case errors.Is(err, syscall.EPERM):
		k.WhyNot = "netem needs root"
	case err != nil:
		k.WhyNot = fmt.Sprintf("this kernel has no netem that works (%v)", err)
	}
}

// shape gives the links to the kernel, in place of those that it had. If it does not
// take them all, it is left with none.
func (k *kernelState) shape(tc trafficControl, nodes []Node, links []setting) error {
	if err := k.unshape(tc); err != nil || !k.Usable || len(links) == 0 {
		return err
	}
	handle := nodes[0].port() & 0x7fff // The kernel hands the higher ones out itself.
	if err := tc(false, addRoot(handle)); err != nil {
		k.WhyNot = fmt.Sprintf("the loopback device did not take a queue (%v)", err)
		return nil
	}
	k.Handle = handle
	if err := tc(false, netemLines(handle, nodes, links)...); err != nil {
		k.WhyNot = fmt.Sprintf("netem refused these links (%v)", err)
		return k.unshape(tc)
	}
	return nil
}

// unshape removes the fleet's queue, and never another.
func (k *kernelState) unshape(tc trafficControl) error {
	if k.Handle == 0 {
		return nil
	}
	err := tc(false, fmt.Sprintf("qdisc del dev lo root handle %x:", k.Handle))
	if err != nil && tc(false, fmt.Sprintf("class replace dev lo parent %x: classid %[1]x:ffff htb rate 1gbit", k.Handle)) == nil {
		return fmt.Errorf("cannot remove the queue from the loopback device: %w", err)
	}
	k.Handle = 0 // If it could not be added to either, it is gone, as after a reboot.
	return nil
}

// addRoot makes a queue that lets through whatever no filter picks.
func addRoot(handle uint16) string {
	return fmt.Sprintf("qdisc add dev lo root handle %x: htb default 0", handle)
}

// netemLines gives each direction of each link a netem, and filters that pick its
// packets. Later links get the filters that are tried first.
func netemLines(handle uint16, nodes []Node, links []setting) (lines []string) {
	for i, l := range links {
		classes := [2]string{fmt.Sprintf("%x:%x", handle, 2*i+1), fmt.Sprintf("%x:%x", handle, 2*i+2)}
		for _, class := range classes {
			lines = append(lines,
				fmt.Sprintf("class add dev lo parent %x: classid %s htb rate 100gbit burst 16m cburst 16m quantum 65536", handle, class),
				fmt.Sprintf("qdisc add dev lo parent %s netem %s", class, netemOptions(l.Link)))
		}
		filter := fmt.Sprintf("filter add dev lo parent %x: protocol ip prio %d u32", handle, len(links)-i)
		for from := range 2 {
			for _, origin := range originsOf(atEnd(nodes, l.Ends[from])) {
				for _, callee := range atEnd(nodes, l.Ends[1-from]) {
					if callee.origin() != origin {
						lines = append(lines,
							fmt.Sprintf("%s match ip src %v/32 match ip dport %d 0xffff flowid %s", filter, origin, callee.port(), classes[from]),
							fmt.Sprintf("%s match ip dst %v/32 match ip sport %d 0xffff flowid %s", filter, origin, callee.port(), classes[1-from]))
					}
				}
			}
		}
	}
	return lines
}

// netemOptions sets a limit because netem's own, of 1000 packets, includes those
// that are only being delayed, and so would cap the rate.
func netemOptions(l fault.Link) string {
	const packetBits, leastPackets, uncapped = 1500 * 8, 32, 10e9
	packets := int(float64(cmp.Or(l.Rate, uncapped)) * (l.Delay + max(l.Queue, netemQueue)).Seconds() / packetBits)
	options := fmt.Sprintf("limit %d delay %dus loss %v", max(packets, leastPackets), l.Delay.Microseconds(), l.Loss)
	if l.Rate > 0 {
		options += fmt.Sprintf(" rate %dbit", uint64(l.Rate))
	}
	return options
}

// origin is the address that a node dials from when the kernel must know its cell
// and region, which a caller's port does not show. For west-3 it is 127.2.0.3.
func (n Node) origin() netip.Addr {
	number, _ := strconv.Atoi(strings.TrimPrefix(n.Cell, n.Region+"-")) // Zero for the directory.
	return netip.AddrFrom4([4]byte{127, byte(slices.Index(regions, n.Region) + 1), byte(number >> 8), byte(number)})
}

func originsOf(nodes []Node) (origins []netip.Addr) {
	for _, node := range nodes {
		if !slices.Contains(origins, node.origin()) {
			origins = append(origins, node.origin())
		}
	}
	return origins
}

func (n Node) port() uint16 {
	addr, _ := netip.ParseAddrPort(n.Addr)
	return addr.Port()
}
