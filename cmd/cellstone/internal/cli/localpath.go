package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/pflag"
)

// checkLocalPath refuses a name that the user cannot have meant as a path on this machine.
//
// The operating system would accept "gs://bucket/x" or "host:backups" as
// a relative path, so without this check a backup would succeed, and lie in a local folder named "gs:" until the day
// that somebody looked for it in the bucket. A name that starts with "./" is always taken as it is.
func checkLocalPath(what, name string) error {
	firstPart, _, _ := strings.Cut(name, "/")
	var problem string
	switch {
	case strings.Contains(firstPart, ":"):
		problem = "looks like a URL or a path on another machine"
	case strings.HasPrefix(firstPart, "~"):
		problem = "starts with a ~ that the shell has not expanded"
	default:
		return nil
	}
	return badUsage("%s must be a path on this machine, and %q %s; nothing was changed", what, name, problem).
		advise("Use a local path or a mounted file system. If you do mean a local path with that name, write ./%s", name)
}

// checkLocalFolder is checkLocalPath for a folder, which cannot be standard input or output either.
func checkLocalFolder(what, name string) error {
	if name == "-" || name == "" {
		return badUsage("%s must be a folder, and cannot be %q; nothing was changed", what, name)
	}
	return checkLocalPath(what, name)
}

// checkPathFlags checks every flag that was given and whose help calls its value a `file` or a `folder`.
func checkPathFlags(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed || flag.Value.Type() != "string" || flag.Value.String() == "" {
			return
		}
		switch kind, _ := pflag.UnquoteUsage(flag); kind {
		case "file":
			err = cmp.Or(err, checkLocalPath("--"+flag.Name, flag.Value.String()))
		case "folder":
			err = cmp.Or(err, checkLocalFolder("--"+flag.Name, flag.Value.String()))
		}
	})
	return err
}
