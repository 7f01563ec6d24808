package runner

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A PortRange is written as in 61000-65535.
type PortRange struct{ First, Last int }

// DefaultPorts lie above those that Linux gives to outgoing connections.
var DefaultPorts = PortRange{61000, 65535}

func (r PortRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// Type implements pflag.Value.
func (r *PortRange) Type() string { return "range" }

// Set implements pflag.Value.
func (r *PortRange) Set(text string) error {
	fmt.Sscanf(text, "%d-%d", &r.First, &r.Last)
	if r.String() != text || r.First < 1 || r.First > r.Last || r.Last > 65535 {
		return fmt.Errorf("%q is not a range of ports, such as %v", text, DefaultPorts)
	}
	return nil
}

// reserve picks a free port, which no node on this machine will pick again while
// the ticket is open, even before the task listens on it.
func (r PortRange) reserve() (port int, ticket *os.File, err error) {
	count := r.Last - r.First + 1
	for i, start := 0, rand.IntN(count); i < count; i++ {
		port = r.First + (start+i)%count
		if ticket, err = takeTicket("port", port); err != nil {
			continue
		}
		if isFree(port) {
			return port, ticket, nil
		}
		ticket.Close()
	}
	return 0, nil, fmt.Errorf("no port in %v is free", r)
}

func isFree(port int) bool {
	// A child forked meanwhile would hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", fmt.Sprint(":", port))
	return err == nil && listener.Close() == nil
}

// takeTicket binds an abstract socket: a name that all users share, and that the
// kernel frees when its holder dies.
func takeTicket(kind string, number int) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("@cellstone-%s-%d", kind, number)
	if err := unix.Bind(fd, &unix.SockaddrUnix{Name: name}); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}
