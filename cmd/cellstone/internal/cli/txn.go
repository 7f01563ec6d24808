package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/jsonyaml"
)

// maxTxnFile leaves room for the largest request, however it is quoted.
const maxTxnFile = 8 * client.MaxRequestSize

const txnHelp = `Run operations on the keys of one {tag}, all at once or not at all.

FILE is YAML or JSON, and - is stdin. Each operation has an op (get, check, put,
add or delete), a key, and at most one condition: if_absent, if_present,
if_version or if_value. A put has a value; an add has by, and may have min and
max; either may have a ttl.`

const txnExample = `  cellstone txn - <<'END'
  ops:
    - {op: put, key: "{lamp}:held:order-7", value: "2", if_absent: true}
    - {op: add, key: "{lamp}:stock", by: -2, min: 0}
  END`

func (a *app) txnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "txn FILE", Short: "Run a transaction on the keys of one {tag}", Long: txnHelp, Example: txnExample,
		Args: cobra.ExactArgs(1),
	}
	options := optionFlags(cmd, "request-id", "wait-remote", "cell")
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		steps, ops, err := a.readTxn(args[0])
		if err == nil {
			res, txnErr := table.Txn(ctx, ops, options()...)
			err = a.printTxn(steps, res, txnErr)
		}
		return cannot("run the transaction", err)
	})
}

func (a *app) printTxn(steps []txnStep, res client.Result, err error) error {
	if errors.Is(err, client.ErrConditionFailed) {
		step, f := steps[res.FailedOp], classify(err)
		object := fields{"failed_op": res.FailedOp, "results": []fields{keyedFields(step.Key, res.Item)}}
		reason := &client.Error{Outcome: client.ErrConditionFailed, Code: f.code}
		reason.Message = fmt.Sprintf("at %s %s, %s", step.Op, brief(step.Key), f.detail)
		return a.printWrite(res, reason, object, "")
	}
	var results []fields
	text := []string{"applied"}
	for i, item := range res.Items {
		result := keyedFields(steps[i].Key, item)
		if op := steps[i].Op; op != "get" && op != "add" {
			delete(result, "value") // The store does not send it, and an empty one would be false.
		}
		results = append(results, result)
		if len(item.Value) > 0 {
			text = append(text, fmt.Sprintf("%s\t%s", listed(steps[i].Key), listed(string(item.Value))))
		}
	}
	return a.printWrite(res, err, fields{"results": results}, strings.Join(text, "\n"))
}

// A txnStep is one operation as a file spells it.
type txnStep struct {
	Op        string         `yaml:"op"`
	Key       string         `yaml:"key"`
	Value     *string        `yaml:"value"`
	By        *decimal       `yaml:"by"`
	Min       *decimal       `yaml:"min"`
	Max       *decimal       `yaml:"max"`
	TTL       *time.Duration `yaml:"ttl"`
	IfAbsent  *bool          `yaml:"if_absent"`
	IfPresent *bool          `yaml:"if_present"`
	IfVersion *decimal       `yaml:"if_version"`
	IfValue   *string        `yaml:"if_value"`
}

type txnFile struct {
	Ops []txnStep `yaml:"ops"`
}

func (a *app) readTxn(name string) (steps []txnStep, ops []client.Op, err error) {
	data, err := a.readFile(name, maxTxnFile)
	if err != nil {
		return nil, nil, err
	}
	var file txnFile
	if err := decodeYAML(data, &file); err != nil {
		return nil, nil, err
	}
	// Decoding into a struct loses the difference between a field that is empty and one that is not there.
	var written struct{ Ops []map[string]any }
	if err := decodeYAML(data, &written); err != nil {
		return nil, nil, err
	}
	for i, given := range written.Ops {
		if err := checkNoneIsEmpty(given); err != nil {
			return nil, nil, fail(exitInvalid, "bad_file", "operation %d: %v", i+1, err)
		}
	}
	for i, step := range file.Ops {
		op, err := step.op()
		if err != nil {
			return nil, nil, fail(exitInvalid, "bad_file", "operation %d: %v", i+1, err)
		}
		ops = append(ops, op)
	}
	return file.Ops, ops, nil
}

// checkNoneIsEmpty refuses what an unset variable leaves in a template. To take that for a field that was left out
// would run the operation without its guard.
func checkNoneIsEmpty(given map[string]any) error {
	if len(given) == 0 {
		return errors.New("it is empty")
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if given[name] == nil {
			return fmt.Errorf("%s is empty; give it a value, or leave it out", name)
		}
	}
	return nil
}

func (s txnStep) op() (client.Op, error) {
	options := s.options()
	switch {
	case !slices.Contains([]string{"get", "check", "put", "add", "delete"}, s.Op):
		return client.Op{}, fmt.Errorf("op is get, check, put, add or delete, not %q", s.Op)
	case s.IfAbsent != nil && !*s.IfAbsent, s.IfPresent != nil && !*s.IfPresent:
		return client.Op{}, errors.New("if_absent and if_present can only be true; use the other one, or leave it out")
	case s.TTL != nil && *s.TTL <= 0:
		return client.Op{}, errors.New("a ttl must be above zero; leave it out for no expiry")
	case (s.Value != nil) != (s.Op == "put"):
		return client.Op{}, errors.New("a put needs a value, and no other op takes one")
	case (s.By != nil) != (s.Op == "add"):
		return client.Op{}, errors.New("an add needs by, and no other op takes it")
	case s.Op == "check" && len(options) != 1:
		return client.Op{}, errors.New("a check takes exactly one condition")
	}
	switch s.Op {
	case "get":
		return client.Get(s.Key, options...), nil
	case "check":
		return client.Check(s.Key, options[0]), nil
	case "put":
		return client.Put(s.Key, []byte(*s.Value), options...), nil
	case "add":
		return client.Add(s.Key, int64(*s.By), options...), nil
	}
	return client.Delete(s.Key, options...), nil
}

func (s txnStep) options() (options []client.Option) {
	if s.IfAbsent != nil {
		options = append(options, client.IfAbsent())
	}
	if s.IfPresent != nil {
		options = append(options, client.IfPresent())
	}
	if s.IfVersion != nil {
		options = append(options, client.IfVersion(client.Version(*s.IfVersion)))
	}
	if s.IfValue != nil {
		options = append(options, client.IfValue([]byte(*s.IfValue)))
	}
	if s.Min != nil {
		options = append(options, client.Min(int64(*s.Min)))
	}
	if s.Max != nil {
		options = append(options, client.Max(int64(*s.Max)))
	}
	if s.TTL != nil {
		options = append(options, client.TTL(*s.TTL))
	}
	return options
}

func (d *decimal) UnmarshalYAML(node *yaml.Node) error {
	if err := d.Set(node.Value); err != nil {
		return fmt.Errorf("line %d: %q is %w", node.Line, node.Value, err)
	}
	return nil
}

// yamlNoise is what the YAML library says about itself and about our types.
var yamlNoise = regexp.MustCompile(`^yaml: (unmarshal errors:\s*)?| in type \S+`)

// decodeYAML reads exactly one YAML or JSON document, with no unknown field.
func decodeYAML(data []byte, into any) error {
	_, err := jsonyaml.Document(data)
	if err == nil {
		data, err = jsonyaml.Normalize(data)
	}
	if err != nil {
		return fail(exitInvalid, "bad_file", "%v", err)
	}
	// Only a decoder of text, and not a node, can refuse unknown fields.
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err = decoder.Decode(into)
	if err != nil && err != io.EOF {
		return fail(exitInvalid, "bad_file", "%s", strings.ReplaceAll(yamlNoise.ReplaceAllString(err.Error(), ""), " not found", " is unknown"))
	}
	return nil
}
