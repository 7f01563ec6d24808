package rig

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	echoEnv     = "CELLSTONE_BENCH_ECHO"
	messageSize = 128
	blockSize   = 4096
	floorTries  = 2000
)

// A Floor is the median cost of what no replicated write can do without.
type Floor struct {
	RoundTripMs float64 `json:"round_trip_ms"` // Over TCP, to a process on the servers' cores.
	AppendMs    float64 `json:"append_ms"`     // A block written at the end of a file, and synced.
	OverwriteMs float64 `json:"overwrite_ms"`  // The same over a block that was written before.
}

// BecomeEcho must be called first in main. In a process that MeasureFloor started
// it sends back what one connection sends, and does not return.
func BecomeEcho() {
	addr := os.Getenv(echoEnv)
	if addr == "" {
		return
	}
	conn, err := net.Dial("tcp", addr)
	for message := make([]byte, messageSize); err == nil; {
		if _, err = io.ReadFull(conn, message); err == nil {
			_, err = conn.Write(message)
		}
	}
	os.Exit(0)
}

// MeasureFloor times a site's network and disk, one operation after another.
func MeasureFloor(ctx context.Context, site Site) (f Floor, err error) {
	if f.RoundTripMs, err = timeRoundTrip(ctx, site.Cores); err != nil {
		return f, err
	}
	file, err := os.CreateTemp(site.Dir, "sync-")
	if err != nil {
		return f, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	block := make([]byte, blockSize)
	sync := func(i int) error {
		_, err := file.WriteAt(block, int64(i)*blockSize)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	}
	if f.AppendMs, err = medianMs(sync); err == nil {
		f.OverwriteMs, err = medianMs(sync)
	}
	return f, err
}

func timeRoundTrip(ctx context.Context, cores Cores) (float64, error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	echo := cores.Command(ctx, self)
	echo.Env = append(os.Environ(), echoEnv+"="+listener.Addr().String())
	if err := echo.Start(); err != nil {
		return 0, err
	}
	defer echo.Wait() // It ends with the connection.
	conn, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	message := make([]byte, messageSize)
	return medianMs(func(int) error {
		_, writeErr := conn.Write(message)
		_, err := io.ReadFull(conn, message)
		return errors.Join(writeErr, err)
	})
}

func medianMs(do func(i int) error) (float64, error) {
	times := make([]time.Duration, floorTries)
	for i := range times {
		began := time.Now()
		if err := do(i); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[floorTries/2].Seconds() * 1000, nil
}
