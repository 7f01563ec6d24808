package cli

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
)

// cartKeys are the flags that change a customer's keys together with a cart. Their operations run in the order given.
type cartKeys struct {
	carts func(*client.Inventory) client.Customer
	ttl   func() []client.Option
	steps []keyStep
}

// A keyStep becomes an operation once the flags that follow it are known.
type keyStep struct {
	op     func(opts ...client.Option) client.Op
	stores bool // It takes the ttl.
	isAdd  bool
	bounds []client.Option
}

const ownerUsage = "fail unless the cart's id was made for the customer with this `name`"

// customerFlag declares the flag, and returns a function that gives the carts of that customer, or without it all of them.
func customerFlag(cmd *cobra.Command, usage string) func(*client.Inventory) client.Customer {
	name := cmd.Flags().String("customer", "", usage)
	return func(inv *client.Inventory) client.Customer {
		if cmd.Flags().Changed("customer") {
			return inv.Customer(*name)
		}
		return inv.CustomerOrShop(nil)
	}
}

func cartKeyFlags(cmd *cobra.Command) *cartKeys {
	k, flags := new(cartKeys), cmd.Flags()
	k.carts = customerFlag(cmd, ownerUsage+", whose keys the other flags change")
	k.ttl = optionFlags(cmd, "ttl")
	flags.Lookup("ttl").Usage = "expire the keys that are put or added to after this long, at most 720h"
	withValue := func(name, usage string, stores bool, op func(key string, value []byte, opts ...client.Option) client.Op) {
		flags.Func(name, usage, func(text string) error {
			key, value, found := strings.Cut(text, "=")
			if !found {
				return errors.New("give KEY=VALUE")
			}
			k.steps = append(k.steps, keyStep{stores: stores, op: func(opts ...client.Option) client.Op { return op(key, []byte(value), opts...) }})
			return nil
		})
	}
	withKey := func(name, usage string, op func(key string) client.Op) {
		flags.Func(name, usage, func(key string) error {
			if key == "" {
				return errors.New("give a key")
			}
			k.steps = append(k.steps, keyStep{op: func(...client.Option) client.Op { return op(key) }})
			return nil
		})
	}
	withValue("put", "write `KEY=VALUE`", true, client.Put)
	withValue("put-if-absent", "write `KEY=VALUE`, and fail if the key exists", true, func(key string, value []byte, opts ...client.Option) client.Op {
		return client.Put(key, value, append(opts, client.IfAbsent())...)
	})
	withValue("if-value", "fail unless `KEY=VALUE`", false, func(key string, value []byte, _ ...client.Option) client.Op {
		return client.Check(key, client.IfValue(value))
	})
	withKey("if-absent", "fail if this `key` exists", func(key string) client.Op { return client.Check(key, client.IfAbsent()) })
	withKey("if-present", "fail unless this `key` exists", func(key string) client.Op { return client.Check(key, client.IfPresent()) })
	withKey("delete", "delete this `key`", func(key string) client.Op { return client.Delete(key) })
	flags.Func("add", "add to a counter: `KEY=N`", k.add)
	flags.Func("min", "fail if the sum of the --add before it is below this `number`", k.bound(client.Min))
	flags.Func("max", "fail if the sum of the --add before it is above this `number`", k.bound(client.Max))
	return k
}

func (k *cartKeys) add(text string) error {
	at := strings.LastIndexByte(text, '=')
	by, err := strconv.ParseInt(text[at+1:], 10, 64)
	if at < 0 || err != nil {
		return errors.New("give KEY=N, where N is a whole number of 64 bits")
	}
	k.steps = append(k.steps, keyStep{stores: true, isAdd: true, op: func(opts ...client.Option) client.Op { return client.Add(text[:at], by, opts...) }})
	return nil
}

func (k *cartKeys) bound(option func(int64) client.Option) func(string) error {
	return func(text string) error {
		var n decimal
		if err := n.Set(text); err != nil {
			return err
		}
		if len(k.steps) == 0 || !k.steps[len(k.steps)-1].isAdd {
			return errors.New("it must follow the --add that it limits")
		}
		last := &k.steps[len(k.steps)-1]
		last.bounds = append(last.bounds, option(int64(n)))
		return nil
	}
}

func (k *cartKeys) ops() (ops []client.Op, _ error) {
	usesTTL := false
	for _, step := range k.steps {
		opts := step.bounds
		if step.stores {
			opts, usesTTL = append(opts, k.ttl()...), true
		}
		ops = append(ops, step.op(opts...))
	}
	if len(k.ttl()) > 0 && !usesTTL {
		return nil, badUsage("--ttl is for the keys of --put, --put-if-absent and --add")
	}
	return ops, nil
}

func (a *app) cartKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "key KEY --customer NAME --cell CELL", Short: "Read a key that a customer's carts have written", Args: cobra.ExactArgs(1),
		Example: "  cellstone cart key payment/77 --customer 81 --cell east-1",
	}
	customer := cmd.Flags().String("customer", "", "the customer's `name`")
	cell := cmd.Flags().String("cell", "", "the cell with which the carts' ids begin")
	cmd.MarkFlagsOneRequired("customer")
	cmd.MarkFlagsOneRequired("cell")
	return a.onInventory(cmd, "get key", func(ctx context.Context, inv *client.Inventory, args []string) error {
		item, err := inv.Customer(*customer).Get(ctx, *cell, args[0])
		if err != nil {
			return err
		}
		if !item.Found {
			return errors.Join(a.print(itemFields(item), func(io.Writer) {}), fail(exitFailed, "not_found", "the customer has no such key in %s", *cell))
		}
		return a.say(itemFields(item), "%s", item.Value)
	})
}
