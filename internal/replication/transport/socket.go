package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file has what a conversation asks of the kernel. It works without: a connection may have no socket, or an old kernel.

// shortenTimeouts has TCP resend after a few milliseconds, where it would wait for 200. That makes a lossy connection
// ten times as fast. But each needless timeout shrinks a connection's window to one packet, so it is only for spares
// that carry parts. It takes Linux 6.15, which refuses less than two ticks of its clock.
func shortenTimeouts(conn net.Conn) {
	wire.Control(conn, func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		for _, least := range []time.Duration{4 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond} {
			if unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(least.Microseconds())) == nil {
				return
			}
		}
	})
}

// A tcpState is what the kernel knows of a connection's losses.
type tcpState struct {
	repaired int           // The packets that it has resent with success, and not in vain, since the connection began.
	hasGap   bool          // The other end has packets that came after one which it lacks.
	silence  time.Duration // For how much longer than two round trips it has been waiting for any acknowledgment.
}

func tcpStateOf(conn net.Conn) (state tcpState) {
	wire.Control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		state.repaired = int(info.Total_retrans) - int(info.Dsack_dups) - max(int(info.Retransmits), int(info.Retrans))
		state.hasGap = info.Sacked > 0
		if info.Unacked > 0 {
			state.silence = time.Duration(info.Last_ack_recv)*time.Millisecond - 2*time.Duration(info.Rtt)*time.Microsecond
		}
	})
	return state
}
