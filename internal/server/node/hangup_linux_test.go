package node_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A node that wakes from a pause finds such requests.
func TestAChangeWhoseCallerLeftBeforeItWasReadIsNotBegun(t *testing.T) {
	t.Parallel()
	n := start(t, configOf("a", t.TempDir()))
	conn, err := net.Dial("tcp", n.addr)
	must(t, err)
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	// The request and the end of the connection then arrive together.
	must(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }))
	must(t, err)
	fmt.Fprintf(conn, "POST %sinit HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n", adminapi.PathPrefix, n.addr, token)
	must(t, conn.(*net.TCPConn).CloseWrite())
	if answer, _ := io.ReadAll(conn); !strings.Contains(string(answer), "closed its connection") {
		t.Errorf("it was answered %q", answer)
	}
}
