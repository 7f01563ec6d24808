package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/cmd/cellstone/internal/outfile"
	"github.com/cellstone/cellstone/internal/transfer"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

// A transferRun is one run of `export` or `import`.
type transferRun struct {
	app     *app
	options func() []client.Option

	format, prefix, keyColumn string
	rate                      int
	ifAbsent                  bool

	counts transfer.Counts
}

func (a *app) exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export FILE", Short: "Write a table's keys to a JSON Lines or CSV file", Args: cobra.ExactArgs(1),
		Long: `Every key that exists throughout is written once, in no promised order. It is
not a snapshot; for that, see backup. FILE is replaced only once the export is
whole, and - is the standard output.`,
		Example: "  cellstone export orders.jsonl --prefix order:\n  cellstone export stock.csv --table stock",
	}
	r := &transferRun{app: a, options: optionFlags(cmd, "remote", "max-lag")}
	cmd.Flags().StringVar(&r.prefix, "prefix", "", "only the keys that start with this `text`")
	return r.command(cmd, r.export)
}

func (a *app) importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import FILE", Short: "Put the keys of a JSON Lines or CSV file in a table", Args: cobra.ExactArgs(1),
		Long: `A line is {"key":"a","value":"b"}, and a CSV file has the columns key and value.
A file is checked whole before anything is written. The standard input, which
is -, and pipes are written as they are read. After a failure, run it again.`,
		Example: "  cellstone import prices.csv --table prices\n  cellstone import catalogue.csv --key-column sku\n  cellstone import orders.jsonl --if-absent",
	}
	r := &transferRun{app: a, options: optionFlags(cmd, "wait-remote")}
	cmd.Flags().BoolVar(&r.ifAbsent, "if-absent", false, "leave the keys that exist as they are")
	cmd.Flags().StringVar(&r.keyColumn, "key-column", "", "take keys from the CSV column with this `name`, and store the other columns as a JSON object")
	return r.command(cmd, r.importFile)
}

func (r *transferRun) command(cmd *cobra.Command, run func(context.Context, transfer.Transfer, string, rowfile.Format) error) *cobra.Command {
	formatOf := formatFlag(cmd, &r.format)
	cmd.Flags().IntVar(&r.rate, "rate", 250_000, "the most `rows` in a second")
	return r.app.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		format, err := formatOf(args[0])
		switch {
		case err != nil:
			return err
		case r.rate < 1:
			return badUsage("--rate must be above zero")
		}
		defer debug.SetGCPercent(debug.SetGCPercent(600)) // The heap is so small that it would be collected every few thousand rows.
		return run(ctx, transfer.Transfer{Table: table, Options: r.options(), Rate: r.rate, IfAbsent: r.ifAbsent, Counts: &r.counts}, args[0], format)
	})
}

// withProgress shows the count of rows while work runs.
func (r *transferRun) withProgress(work func() error) error {
	const every = 2 * time.Second
	done := make(chan struct{})
	var showing sync.WaitGroup
	defer showing.Wait()
	defer close(done)
	showing.Go(func() {
		for shown, ticks := int64(0), time.Tick(every); ; {
			select {
			case <-done:
				return
			case <-ticks:
				rows := r.counts.Copied.Load() + r.counts.Kept.Load() + r.counts.Expired.Load()
				r.app.progress(fmt.Sprintf("%s so far, at %.0f a second", count(rows, "row"), float64(rows-shown)/every.Seconds()))
				shown = rows
			}
		}
	})
	return work()
}

func (r *transferRun) export(ctx context.Context, t transfer.Transfer, name string, format rowfile.Format) error {
	return r.app.exportTo(name, "row", func(out io.Writer) (int64, error) {
		err := r.withProgress(func() error { return t.Export(ctx, r.prefix, format.NewWriter(out)) })
		return r.counts.Copied.Load(), err
	})
}

// exportTo gives write the standard output, or a file that takes the name only once it is whole. Write counts what it has written.
func (a *app) exportTo(name, thing string, write func(io.Writer) (int64, error)) error {
	var written int64
	writeWhole := func(out *checkedWriter) (err error) {
		if written, err = write(out); err != nil {
			return err
		}
		return out.Sync()
	}
	if name == "-" || a.stdout.isFile(name) {
		a.printed = true // The rows are all of the output, so a failure must add no object to them.
		return writeWhole(a.stdout)
	}
	file, err := outfile.Create(name, 0o600)
	if err != nil {
		return badUsage("%v", err)
	}
	defer file.Close()
	if err := writeWhole(&checkedWriter{to: file.File}); err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return fail(exitOutput, codeOutputFailed, "%v", err)
	}
	return a.say(fields{"file": name, thing + "s": written}, "Exported %s to %s.", count(written, thing), name)
}

// formatFlag declares the flag, and returns a function that gives the format of a file.
func formatFlag(cmd *cobra.Command, given *string) func(name string) (rowfile.Format, error) {
	cmd.Flags().StringVar(given, "format", "", "the file's `kind`, jsonl, csv or tsv (default: what its name ends in, or jsonl)")
	return func(name string) (rowfile.Format, error) {
		format := cmp.Or(rowfile.Format(*given), rowfile.FormatOf(name))
		if !format.IsValid() {
			return "", badUsage("--format is jsonl, csv or tsv, and not %q", format)
		}
		return format, nil
	}
}

func (r *transferRun) importFile(ctx context.Context, t transfer.Transfer, name string, format rowfile.Format) error {
	source, reader := r.app.stdin, rowfile.Reader(format)
	if r.keyColumn != "" {
		if r.format == string(rowfile.JSONLines) || r.format == "" && strings.HasSuffix(name, ".jsonl") {
			return badUsage("--key-column is for CSV and TSV")
		}
		reader = rowfile.Catalogue{KeyColumn: r.keyColumn}
	}
	if name != "-" {
		file, err := os.Open(name)
		if err != nil {
			return badUsage("%v", err)
		}
		defer file.Close()
		if err := checkRows(ctx, file, reader); err != nil {
			return r.importFailure(err)
		}
		source = file
	}
	if err := r.withProgress(func() error { return t.Import(ctx, reader.Read(source)) }); err != nil {
		return r.importFailure(err)
	}
	written, kept, expired := r.counts.Copied.Load(), r.counts.Kept.Load(), r.counts.Expired.Load()
	text := fmt.Sprintf("Imported %s into table %s", count(written, "row"), t.Table.Name())
	if kept > 0 {
		text += fmt.Sprintf(", and kept %s that it had", count(kept, "key"))
	}
	if expired > 0 {
		text += fmt.Sprintf(", and left out %s that had expired", count(expired, "row"))
	}
	return r.app.say(fields{"table": t.Table.Name(), "rows": written, "kept": kept, "expired": expired}, "%s.", text)
}

// checkRows reads all of a file that can be read again.
func checkRows(ctx context.Context, file *os.File, reader rowfile.Reader) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return reader.Check(ctx, file, info.Size())
}

// importFailure says how far an import got. Once it has written a row, its exit code cannot be one that means no change.
func (r *transferRun) importFailure(err error) error {
	f := *classify(err)
	if _, isBad := errors.AsType[*rowfile.LineError](err); isBad {
		f.exit, f.code = exitInvalid, "bad_file"
	}
	f.requestID = ""
	if written := r.counts.Copied.Load(); written > 0 || f.exit == exitUnknown {
		f.exit = exitFailed
		f.detail += fmt.Sprintf("; the import is unfinished, after at least %s", count(written, "row"))
		f.advice = "Run it again when that is put right. It is safe to write the same rows twice."
	}
	return &f
}
