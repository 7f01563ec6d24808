// Package canary is the task that drills run. It reports straight to the drill's
// observer, so that nothing rests on what a scheduler or a node says of it.
//
// It sends back each heartbeat of the observer's clock, writes to the store with its own
// credential, and works until the observer tells it to finish. It never stops for
// a refused write or a lease that has run out: ending it is the fleet's job. It
// does exit when the observer goes, so a drill leaves none behind.
package canary

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/examples/saga"
)

// parentVariable gives a child the instance that it belongs to.
const parentVariable = "PROBE_PARENT"

// ImageVariable is set by the probe's image, and by nothing else.
const ImageVariable = "PROBE_IN_IMAGE"

// A probe is one process of a task.
type probe struct {
	Hello
	orders     Orders
	heartbeats *json.Decoder
	clock      atomic.Int64 // The last heartbeat.

	mu    sync.Mutex
	ticks *json.Encoder
}

// Run is the whole life of a probe, and its process should exit when it returns.
// Its child is the same command line again.
func Run(observer string) error {
	hello, err := introduce()
	if err != nil {
		return err
	}
	err = run(observer, hello)
	writeReceipt(hello.Identity, err)
	return err
}

// run returns nil for a batch task only after the observer has confirmed its report of completion.
func run(observer string, hello Hello) error {
	notice := make(chan os.Signal, 1)
	signal.Notify(notice, syscall.SIGTERM)
	conn, err := net.Dial("tcp", observer)
	if err != nil {
		return err
	}
	p := &probe{Hello: hello, heartbeats: json.NewDecoder(conn), ticks: json.NewEncoder(conn)}
	if err := errors.Join(p.ticks.Encode(hello), p.heartbeats.Decode(&p.orders)); err != nil {
		return err
	}
	return p.work(notice)
}

func introduce() (Hello, error) {
	task, badTask := strconv.Atoi(os.Getenv("CELLSTONE_TASK"))
	epoch, badEpoch := strconv.ParseUint(os.Getenv("CELLSTONE_LEASE_EPOCH"), 10, 64)
	if badTask != nil || badEpoch != nil {
		return Hello{}, errors.New("a probe runs only as a task")
	}
	id := Identity{
		Job: os.Getenv("CELLSTONE_JOB"), Task: task, Epoch: epoch, Node: os.Getenv("CELLSTONE_NODE"),
		PID: os.Getpid(), Port: os.Getenv("CELLSTONE_PORT_HTTP"), Container: os.Getenv(ImageVariable) != "",
	}
	if id.Instance, id.Child = os.LookupEnv(parentVariable); !id.Child {
		id.Instance = rand.Text()
	}
	return Hello{id, os.Getenv("CELLSTONE_TOKEN")}, nil
}

// work returns as soon as any part of it is over. The others end with the process.
func (p *probe) work(notice <-chan os.Signal) error {
	c, err := client.New(client.Config{Addrs: strings.Split(os.Getenv("CELLSTONE_ADDR"), ","), Token: p.Token})
	if err != nil {
		return err
	}
	if err := p.startChild(); err != nil {
		return err
	}
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	table, over := c.Table(p.orders.Table), make(chan error, 2)
	for _, tag := range p.orders.Tags {
		go p.keepWriting(ctx, table, p.Key(tag))
	}
	go func() { over <- p.echo() }()
	go func() { over <- p.serve(ctx, table) }()
	for {
		select {
		case err := <-over:
			return err
		case <-notice:
			if p.tell(Tick{Noticed: true}); !p.orders.Stubborn {
				giveUp()
			}
		}
	}
}

// startChild leaves the task's process group, as a daemon would.
func (p *probe) startChild() error {
	if !p.orders.Child {
		return nil
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), parentVariable+"="+p.Instance), &syscall.SysProcAttr{Setsid: true}
	return cmd.Start()
}

// serve lasts until ctx ends. Work that notice cut short is no success.
func (p *probe) serve(ctx context.Context, table *client.Table) error {
	if !p.orders.Shop {
		<-ctx.Done()
		return errors.New("given notice")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:"+p.Port)
	if err != nil {
		return err
	}
	return saga.Serve(ctx, listener, table)
}

func (p *probe) echo() error {
	for {
		var heartbeat Heartbeat
		if err := p.heartbeats.Decode(&heartbeat); err != nil {
			return fmt.Errorf("the observer has gone: %w", err)
		}
		p.clock.Store(int64(heartbeat.Now))
		switch heartbeat.Cue {
		case Leave:
			return nil
		case Fail:
			return errors.New("told to fail")
		}
		p.tell(Tick{Done: heartbeat.Cue == Finish})
	}
}

func (p *probe) heard() time.Duration { return time.Duration(p.clock.Load()) }

func (p *probe) tell(tick Tick) {
	p.mu.Lock()
	defer p.mu.Unlock()
	tick.Heard = p.heard()
	_ = p.ticks.Encode(tick) // Then echo finds the connection broken too.
}
