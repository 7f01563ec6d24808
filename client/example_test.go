package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"sync/atomic"

	"github.com/cellstone/cellstone/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Addrs: cellAddrs()})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	table := c.Table("default")

	if _, err := table.Put(ctx, "greeting", []byte("hello")); err != nil {
		log.Fatal(err)
	}
	res, err := table.Get(ctx, "greeting")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(res.Found, string(res.Value))
	// Output: true hello
}

// A version makes a read and a write into a compare-and-swap.
func ExampleTable_Put() {
	ctx, table := context.Background(), exampleTable()

	first, err := table.Put(ctx, "owner", []byte("ada"), client.IfAbsent())
	fmt.Println(err)
	_, err = table.Put(ctx, "owner", []byte("bo"), client.IfVersion(first.Version))
	fmt.Println(err)
	_, err = table.Put(ctx, "owner", []byte("cy"), client.IfVersion(first.Version))
	fmt.Println(errors.Is(err, client.ErrConditionFailed))
	// Output:
	// <nil>
	// <nil>
	// true
}

// A guard is tested on the server, so buyers of a hot item never have to retry.
func ExampleTable_Add() {
	ctx, table := context.Background(), exampleTable()
	if _, err := table.Put(ctx, "{lamp}/stock", []byte("3")); err != nil {
		log.Fatal(err)
	}

	for range 2 {
		res, err := table.Add(ctx, "{lamp}/stock", -2, client.Min(0))
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			fmt.Printf("sold out: only %s left\n", res.Value)
		case err != nil:
			log.Fatal(err)
		default:
			fmt.Printf("sold: %s left\n", res.Value)
		}
	}
	// Output:
	// sold: 1 left
	// sold out: only 1 left
}

// A reservation and the stock that it takes change together, and only once.
func ExampleTable_Txn() {
	ctx, table := context.Background(), exampleTable()
	if _, err := table.Put(ctx, "{mug}/stock", []byte("10")); err != nil {
		log.Fatal(err)
	}

	reserve := []client.Op{
		client.Put("{mug}/reservations/order-17", []byte("held"), client.IfAbsent()),
		client.Add("{mug}/stock", -2, client.Min(0)),
	}
	res, err := table.Txn(ctx, reserve)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("reserved: %s left\n", res.Items[1].Value)

	if res, err := table.Txn(ctx, reserve); errors.Is(err, client.ErrConditionFailed) {
		fmt.Println("not again: stopped by op", res.FailedOp)
	}
	// Output:
	// reserved: 8 left
	// not again: stopped by op 0
}

func ExampleTable_ScanAll() {
	ctx, table := context.Background(), exampleTable()
	for _, item := range []string{"pen", "ink", "quill"} {
		if _, err := table.Put(ctx, "{ada}/cart/"+item, []byte("1")); err != nil {
			log.Fatal(err)
		}
	}

	for item, err := range table.ScanAll(ctx, "{ada}/cart/", client.Limit(2)) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(item.Key)
	}
	// Output:
	// {ada}/cart/ink
	// {ada}/cart/pen
	// {ada}/cart/quill
}

// One goroutine can keep many thousands of requests in flight.
func ExampleTable_Start() {
	ctx, table := context.Background(), exampleTable()
	if _, err := table.Put(ctx, "{ticket}/stock", []byte("100")); err != nil {
		log.Fatal(err)
	}

	var pending sync.WaitGroup
	var sold atomic.Int64
	for range 5000 {
		pending.Add(1)
		table.Start(ctx, []client.Op{client.Add("{ticket}/stock", -1, client.Min(0))}, nil, func(_ client.Result, err error) {
			if err == nil {
				sold.Add(1)
			}
			pending.Done()
		})
	}
	pending.Wait()
	fmt.Println("sold", sold.Load())
	// Output: sold 100
}

// With an ID, a call can be repeated after ErrUnknown, or by another process.
func ExampleClient_NewRequestID() {
	ctx, c := context.Background(), exampleClient()

	id := c.NewRequestID()
	for range 2 {
		res, err := c.Table("default").Add(ctx, "{bo}/points", 50, client.RequestID(id))
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("points: %s, duplicate: %v\n", res.Value, res.Duplicate)
	}
	// Output:
	// points: 50, duplicate: false
	// points: 50, duplicate: true
}

func ExampleError() {
	_, err := exampleClient().Table("ordres").Get(context.Background(), "17")

	if failure, ok := errors.AsType[*client.Error](err); ok {
		fmt.Println(failure.Outcome, "/", failure.Code)
		fmt.Println(err)
	}
	// Output:
	// invalid request / unknown_table
	// there is no table "ordres" (unknown_table); nothing was changed
}
