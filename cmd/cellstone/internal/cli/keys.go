package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// keyCommand completes a command whose first argument is a key, and which works
// on one table.
func (a *app) keyCommand(cmd *cobra.Command, run func(context.Context, *client.Table, []string) error) *cobra.Command {
	table := cmd.Flags().String("table", cell.DefaultTable, "the table's `name`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := a.connect()
		if err == nil {
			defer c.Close()
			err = run(cmd.Context(), c.Table(*table), args)
		}
		return cannot(cmd.Name()+" "+brief(args[0]), err)
	}
	return cmd
}

func (a *app) getCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get KEY", Short: "Read a key", Args: cobra.ExactArgs(1)}
	options := optionFlags(cmd, "remote", "max-lag", "min-watermark", "cell")
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		res, err := table.Get(ctx, args[0], options()...)
		if err != nil {
			return err
		}
		object := a.withSource(cmd, itemFields(res.Item), res)
		if !res.Found {
			return errors.Join(a.print(object, func(io.Writer) {}), fail(exitFailed, "not_found", "table %s has no such key", table.Name()))
		}
		return a.say(object, "%s", res.Value)
	})
}

func (a *app) putCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "put KEY VALUE", Short: "Write a key",
		Example: "  cellstone put 'order:{42}' paid --if-absent\n  cellstone put logo --value-file logo.png",
	}
	valueFile := cmd.Flags().String("value-file", "", "take the value from a `file`, or - for stdin")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *valueFile != "" {
			return cobra.ExactArgs(1)(cmd, args)
		}
		return cobra.ExactArgs(2)(cmd, args)
	}
	options := optionFlags(cmd, "if-absent", "if-version", "ttl", "request-id", "wait-remote", "cell")
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) (err error) {
		value := []byte(args[len(args)-1])
		if *valueFile != "" {
			if value, err = a.readFile(*valueFile, client.MaxValueSize); err != nil {
				return err
			}
		}
		res, err := table.Put(ctx, args[0], value, options()...)
		return a.printWrite(res, err, withFound(fields{"version": res.Version}, res, err), fmt.Sprintf("ok, version %d", res.Version))
	})
}

func (a *app) addCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add KEY --by=N", Short: "Add to the number in a key, which starts at 0", Args: cobra.ExactArgs(1),
		Example: "  cellstone add stock --by=-1 --min 0",
	}
	by := decimalFlag(cmd, "by", "the `number` to add")
	cmd.MarkFlagRequired("by")
	options := optionFlags(cmd, "min", "max", "ttl", "request-id", "wait-remote", "cell")
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		res, err := table.Add(ctx, args[0], *by, options()...)
		// Only a guard can fail here, and only a number meets a guard.
		value, _ := res.Int()
		return a.printWrite(res, err, fields{"value": value, "version": res.Version}, fmt.Sprint(value))
	})
}

func (a *app) deleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete KEY", Short: "Remove a key, if it is there", Args: cobra.ExactArgs(1)}
	options := optionFlags(cmd, "if-version", "request-id", "wait-remote", "cell")
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		res, err := table.Delete(ctx, args[0], options()...)
		text := "deleted"
		if !res.Found {
			text = "there was no such key"
		}
		return a.printWrite(res, err, withFound(fields{"found": res.Found}, res, err), text)
	})
}

// withFound adds what the key holds, if a write's condition failed.
func withFound(object fields, res client.Result, err error) fields {
	if errors.Is(err, client.ErrConditionFailed) {
		maps.Copy(object, itemFields(res.Item))
	}
	return object
}

// printWrite prints the store's answer to a write, if it gave one.
func (a *app) printWrite(res client.Result, err error, object fields, text string) error {
	if err != nil && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	if res.Duplicate {
		a.progress("This request id was used before, and this is its first answer.")
	}
	withHome(object, res)["applied"] = err == nil
	if res.Lag != 0 {
		withLag(object, res)
		if !a.json {
			a.progress("The standby's lag is " + describeLag(res) + ".")
		}
	}
	if err == nil {
		return a.say(object, "%s", text)
	}
	f := classify(err)
	f.detail += "; " + describe(res.Item)
	return errors.Join(a.print(object, func(io.Writer) {}), f)
}

func describe(item client.Item) string {
	if !item.Found {
		return "the key does not exist"
	}
	shown := brief(string(item.Value))
	if _, err := strconv.ParseInt(string(item.Value), 10, 64); err == nil {
		shown = string(item.Value)
	}
	return fmt.Sprintf("the key holds %s at version %d", shown, item.Version)
}

func (a *app) locateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "locate KEY", Short: "Show which cells and nodes hold a key", Args: cobra.ExactArgs(1)}
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		r, err := table.Locate(ctx, args[0])
		if err != nil {
			return err
		}
		object := fields{"home": r.Cell, "standby": r.Standby, "epoch": r.Epoch, "range": r.ID, "leader": r.Leader, "replicas": list(r.Replicas)}
		return a.say(object, "home      %s (epoch %d)\nstandby   %s\nrange     %d\nleader    %s\nreplicas  %s",
			r.Cell, r.Epoch, cmp.Or(r.Standby, "none"), r.ID, cmp.Or(r.Leader, "none"), strings.Join(r.Replicas, " "))
	})
}

// withSource adds who answered a read, and for one that was to be remote, its lag.
func (a *app) withSource(cmd *cobra.Command, object fields, res client.Result) fields {
	if remote, _ := cmd.Flags().GetBool("remote"); remote || cmd.Flags().Changed("max-lag") || cmd.Flags().Changed("min-watermark") {
		withLag(object, res)["remote"] = res.Remote
	}
	if res.Remote {
		if object["watermark"] = res.Watermark; !a.json {
			a.progress(fmt.Sprintf("From the standby in %s, whose lag is %s.", res.Cell, describeLag(res)))
		}
	}
	return withHome(object, res)
}

// withLag adds the lag, as null if it is unknown.
func withLag(object fields, res client.Result) fields {
	object["lag_ms"] = nil
	if ms, known := res.LagMillis(); known {
		object["lag_ms"] = ms
	}
	return object
}

func describeLag(res client.Result) string {
	if ms, known := res.LagMillis(); known {
		return fmt.Sprint("at most ", time.Duration(ms)*time.Millisecond)
	}
	return "unknown"
}

func withHome(object fields, res client.Result) fields {
	object["cell"], object["epoch"] = res.Cell, res.Epoch
	return object
}

func itemFields(item client.Item) fields {
	object := fields{"found": item.Found, "version": item.Version}
	setText(object, "value", item.Value)
	if !item.Expires.IsZero() {
		object["expires"] = item.Expires.UTC().Format(time.RFC3339Nano)
	}
	return object
}

// setText stores bytes under a name, or if a JSON string cannot carry them
// intact, under that name with _base64 added.
func setText(object fields, name string, text []byte) {
	if utf8.Valid(text) {
		object[name] = string(text)
	} else {
		object[name+"_base64"] = text
	}
}

// readFile reads a file, or stdin for "-", of up to limit bytes.
func (a *app) readFile(name string, limit int) ([]byte, error) {
	source := a.stdin
	if name != "-" {
		file, err := os.Open(name)
		if err != nil {
			return nil, badUsage("%v", err)
		}
		defer file.Close()
		source = file
	}
	data, err := io.ReadAll(io.LimitReader(source, int64(limit)+1))
	if err != nil {
		return nil, badUsage("%v", err)
	}
	if len(data) > limit {
		return nil, fail(exitInvalid, "bad_request", "the file is over the limit of %d bytes", limit)
	}
	return data, nil
}
