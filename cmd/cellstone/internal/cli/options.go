package cli

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
)

// optionFlags adds flags that stand for options of the client, and returns a
// function that lists the options that were given.
func optionFlags(cmd *cobra.Command, names ...string) func() []client.Option {
	options := make([]func() client.Option, len(names))
	for i, name := range names {
		options[i] = optionFlag(cmd, name)
	}
	return func() (given []client.Option) {
		for i, name := range names {
			if cmd.Flags().Changed(name) {
				given = append(given, options[i]())
			}
		}
		return given
	}
}

func optionFlag(cmd *cobra.Command, name string) func() client.Option {
	switch name {
	case "if-absent":
		set := cmd.Flags().Bool(name, false, "only if the key does not exist")
		return func() client.Option { return when(*set, client.IfAbsent()) }
	case "if-version":
		v := decimalFlag(cmd, name, "only if the key has this `version`")
		return func() client.Option { return client.IfVersion(client.Version(*v)) }
	case "min":
		n := decimalFlag(cmd, name, "only if the sum is at least this `number`")
		return func() client.Option { return client.Min(*n) }
	case "max":
		n := decimalFlag(cmd, name, "only if the sum is at most this `number`")
		return func() client.Option { return client.Max(*n) }
	case "ttl":
		d := new(nonzeroDuration)
		cmd.Flags().Var(d, name, "expire the key after this long")
		return func() client.Option { return client.TTL(time.Duration(*d)) }
	case "wait-remote":
		set := cmd.Flags().Bool(name, false, "succeed only once the standby has the write, so that it survives the loss of its cell")
		return func() client.Option { return when(*set, client.WaitRemote()) }
	case "remote":
		set := cmd.Flags().Bool(name, false, "read from the standby, which may be behind")
		return func() client.Option { return when(*set, client.Remote()) }
	case "max-lag":
		d := cmd.Flags().Duration(name, 0, "read from the standby, unless it may be more than this far behind")
		return func() client.Option { return client.MaxLag(*d) }
	case "min-watermark":
		w := decimalFlag(cmd, name, "read from a standby that has reached this `watermark`, which an earlier read of the key gave")
		return func() client.Option { return client.MinWatermark(client.Version(*w)) }
	case "cell":
		cell := cmd.Flags().String(name, "", "ask only the cell with this `name`, and follow no redirect")
		return func() client.Option { return client.InCell(*cell) }
	case "request-id":
		id := cmd.Flags().String(name, "", "any `text`; for 12 hours, a repeat gets the first answer and changes nothing")
		return func() client.Option { return client.RequestID(*id) }
	}
	panic("cli: no option is called " + name)
}

func when(given bool, option client.Option) client.Option {
	if given {
		return option
	}
	return client.Option{}
}

// A nonzeroDuration refuses zero, which the client would take for no ttl at all. The client refuses a negative one.
type nonzeroDuration time.Duration

func (d *nonzeroDuration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil {
		return err
	}
	if parsed == 0 {
		return errors.New("it must be above zero")
	}
	*d = nonzeroDuration(parsed)
	return nil
}

func (d *nonzeroDuration) String() string {
	if *d == 0 {
		return "" // Help then shows no default.
	}
	return time.Duration(*d).String()
}

func (d *nonzeroDuration) Type() string { return "duration" }

// A decimal is a whole number in base 10. The flag and YAML libraries would
// read 010 as eight, and the second would read 1.5 as one.
type decimal int64

func decimalFlag(cmd *cobra.Command, name, usage string) *int64 {
	n := new(int64)
	cmd.Flags().Var((*decimal)(n), name, usage)
	return n
}

func (d *decimal) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return errors.New("not a whole number that fits in 64 bits")
	}
	*d = decimal(n)
	return nil
}

func (d *decimal) String() string { return strconv.FormatInt(int64(*d), 10) }
func (d *decimal) Type() string   { return "number" }
