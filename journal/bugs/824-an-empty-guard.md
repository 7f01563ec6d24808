# An empty guard

- Bug: clients-6
- Status: fixed
- What happened: `cellstone txn` took an empty `min:` for no guard, so stock went to -4, and it changed characters in the strings of a JSON file.
- Test: `TestAGuardThatIsEmptyOrFalseIsAnError` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review left `min:` and `if_version:` empty, as an unset shell variable does. Both writes were applied. A JSON value with U+0085
was stored with a space in its place, and valid JSON with `\/` or an escaped emoji was refused.

## The cause

Decoding into a struct makes null, false and absent the same. JSON was read by the YAML parser, whose strings differ from JSON's.

## The fix

An empty field or operation, a condition that is false, and a ttl of zero are errors. So is `--ttl 0s`, which made a key that never expired.
The JSON gateway had the same fault, and refuses a `condition`, `min` or `max` that is null.

Package `jsonyaml` respells a JSON document's strings before the YAML parser reads them, for transactions, settings and job files. A string
that is not valid Unicode is an error. Keeping one parser keeps one set of rules for fields, and line numbers in errors.

## The tests

The test above, `TestTheStringsOfAJSONTransactionAreKeptAsWritten`, `TestTheStringsOfAJSONFileAreKeptAsWritten` (jobs) and three new cases of
the gateway's bad requests fail without the fix. `TestYAMLReadsEveryStringAsJSONDoes` compares the two parsers on random strings.

## The cost

A program that writes null or false for every field that it does not use must now leave those fields out.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
