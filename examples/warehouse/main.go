// Warehouse keeps a copy of a table in an SQLite database, from the table's change feed. It needs the sqlite3 program.
//
//	cellstone table alter default --feed 24h
//	CELLSTONE_ADDR=... CELLSTONE_TOKEN=... go run ./examples/warehouse -table default -database orders.db
//	sqlite3 orders.db 'SELECT key, value FROM rows WHERE NOT deleted'
//
// Each batch is stored in one transaction with its cursor, so the program can be killed and started again at any time.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/cellstone/cellstone/client"
)

func main() {
	table := flag.String("table", "default", "the table to copy")
	path := flag.String("database", "warehouse.db", "the SQLite file to keep the copy in")
	once := flag.Bool("once", false, "stop when the copy has caught up")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	c, err := client.New(client.Config{Addrs: strings.Split(os.Getenv("CELLSTONE_ADDR"), ","), Token: os.Getenv("CELLSTONE_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	db, err := openDatabase(*path)
	for err == nil {
		if err = follow(ctx, c.Table(*table), db, *once); !errors.Is(err, client.ErrCursorTooOld) {
			break
		}
		log.Printf("starting again with a scan: %v", err)
		err = db.empty()
	}
	if err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func follow(ctx context.Context, table *client.Table, db database, once bool) error {
	cursor, err := db.cursor()
	if err != nil {
		return err
	}
	feed, err := table.Changes(ctx, client.FeedOptions{After: cursor, ScanFirst: true})
	if err != nil {
		return err
	}
	for {
		batch, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		if batch.Stalled != nil {
			log.Printf("a part of the table does not answer: %v", batch.Stalled)
		}
		corrections, err := readAgain(ctx, table, db, batch.Dropped)
		if err == nil {
			err = db.store(append(corrections, batch.Changes...), feed.Cursor())
		}
		if err != nil || once && batch.CaughtUp {
			return err
		}
	}
}

// readAgain returns the present state of the keys whose last change a failover has dropped.
func readAgain(ctx context.Context, table *client.Table, db database, notices []client.DroppedChanges) (corrections []client.Change, _ error) {
	for _, dropped := range notices {
		keys, err := db.keysCoveredBy(dropped)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			row, err := table.Get(ctx, key)
			if err != nil {
				return nil, err
			}
			corrections = append(corrections, client.Change{
				Key: key, Value: row.Value, Deleted: !row.Found,
				Version: row.Version, Epoch: row.Epoch, Position: client.TagHash(client.Position(key)),
			})
		}
	}
	return corrections, nil
}
