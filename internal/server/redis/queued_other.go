//go:build !linux

package redis

import (
	"net"
	"time"
)

// queuedBytes cannot tell on this system, so bytes are dated from when they are read.
func queuedBytes(net.Conn) int { return 0 }

func growReceiveBuffer(net.Conn, int) int { return 0 }

func sinceLastData(net.Conn) time.Duration { return 0 }

func deliveredBytes(net.Conn) uint64 { return 0 }
