// Checkout runs the shop, by itself or as a task of a service. README.md shows both.
package main

import (
	"context"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/client"
)

func main() {
	addrs := flag.String("addr", os.Getenv("CELLSTONE_ADDR"), "host:port of one or more nodes, with commas between")
	listen := flag.String("listen", usualAddr(), "where to serve HTTP")
	flag.Parse()
	if err := run(strings.Split(*addrs, ","), *listen); err != nil {
		log.Fatal(err)
	}
}

// usualAddr has the port that the node assigned, if this is a task.
func usualAddr() string {
	if port := os.Getenv("CELLSTONE_PORT_HTTP"); port != "" {
		return net.JoinHostPort(os.Getenv("CELLSTONE_HOST"), port)
	}
	return "localhost:8080"
}

func run(addrs []string, listen string) error {
	// SIGTERM is a task's notice that its node is wanted back.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()

	// A task's token is its own, reaches only the inventory in job.yaml, and ends with the task's lease.
	c, err := client.Dial(ctx, client.Config{Addrs: addrs, Token: os.Getenv("CELLSTONE_TOKEN")})
	if err != nil {
		return err
	}
	defer c.Close()
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	log.Printf("taking orders at http://%s/orders/", listener.Addr())
	server := http.Server{Handler: shop(c.Inventory(client.DefaultInventory)), ReadTimeout: 30 * time.Second}
	finished := make(chan error, 1)
	context.AfterFunc(ctx, func() { finished <- server.Shutdown(context.Background()) })
	if err := server.Serve(listener); err != http.ErrServerClosed {
		return err
	}
	return <-finished
}
