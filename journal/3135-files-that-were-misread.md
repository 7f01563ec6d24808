# Job and node files that were misread in silence

## The problem

A null item of a job's `command` was left out, and `token: null` made that word the admin's token. Going through the fields found more: a value that begins with `!` lost its first word, `1,5GiB` was 15 GiB,
`010` in a flag was eight, a setting of 0 became its default, `join: a:1, b:1` kept the space, and `--env OPTS=a=1,b=2` set two variables.

## The decision

Each could be refused, or be given the meaning that its writer most likely had. Where there are two likely meanings it is refused, with its line: a blank item may be an empty argument or a missing variable,
`1,024MiB` may be a thousand or one, and a zero may mean "off" or "the default". Where there is one it is accepted: `to: bin/`, spaces after commas, a count in quotes, and a last `---`.

Refusing has a cost. A node that started with such a setting exits with 2 after the upgrade, which the changelog says. A warning would have left the token `null` in force.

The rules are in the readers of files, and not in the decoders of stored jobs. So `to: bin/` is completed when a file is parsed, and a stored job keeps its plain file.

The YAML library keeps no trace of the tag `!` in `command: ! grep x`, so the reader looks at the text at the node's position.

## The check

202 variants of a job file, a node file and a transaction file, each as YAML and as JSON, were made as people and Windows save or type them. After the changes above none was misread.
Three messages did not name their cause, and now do: a tab or a backtick at the start of a token, a colon out of place, and an `op` in capitals.
