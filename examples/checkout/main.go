// Checkout is a small HTTP shop on Cellstone's Go client. It never sells stock
// twice and never loses any, wherever it crashes. README.md shows how to run it.
package main

import (
	"context"
	"flag"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
)

func main() {
	addrs := flag.String("addr", os.Getenv("CELLSTONE_ADDR"), "host:port of one or more nodes, with commas between")
	listen := flag.String("listen", "localhost:8080", "where to serve HTTP")
	flag.Parse()

	c, err := client.Dial(context.Background(), client.Config{
		Addrs: strings.Split(*addrs, ","),
		Token: os.Getenv("CELLSTONE_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("taking orders at http://%s/orders/", *listen)
	server := http.Server{Addr: *listen, Handler: shop{c.Table("default")}.routes(), ReadTimeout: 30 * time.Second}
	log.Fatal(server.ListenAndServe())
}
