package job

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// The limits on a Spec.
const (
	MaxCount = 100_000
	MaxSize  = 64 << 10 // Of its YAML, and of its JSON.
	MaxGrace = time.Hour

	maxPriority = 100
	maxExtra    = 1000
	maxFiles    = 64
	maxPorts    = 16
)

// ErrInvalid is wrapped by every error that Parse and Validate return.
var ErrInvalid = errors.New("invalid job")

// A FieldError says what is wrong with one field of a Spec.
type FieldError struct {
	Line    int    // Zero if the Spec came from no file.
	Field   string // As in files[0].to. Empty for the Spec as a whole.
	Problem string
}

func (e *FieldError) Error() string {
	text := e.Problem
	if e.Field != "" {
		text = e.Field + ": " + text
	}
	if e.Line > 0 {
		text = fmt.Sprintf("line %d: %s", e.Line, text)
	}
	return text
}

func (e *FieldError) Unwrap() error { return ErrInvalid }

// require returns nil if ok.
func require(ok bool, field, format string, args ...any) error {
	if ok {
		return nil
	}
	return &FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}

// requireUTF8 refuses the bytes that JSON would replace in silence.
func requireUTF8(field string, texts ...string) error {
	return require(utf8.ValidString(strings.Join(texts, " ")), field, "it is not valid UTF-8")
}

func between[T cmp.Ordered](field string, value, least, most T) error {
	return require(least <= value && value <= most, field, "it is from %v to %v, not %v", least, most, value)
}

// A name goes in keys, URLs and the names of folders, unescaped.
var (
	jobName  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	portName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,30}$`)
	checksum = regexp.MustCompile(`^[0-9a-fA-F]{64}$`)
)

// CheckName returns an error unless a job may have this name.
func CheckName(name string) error {
	return require(jobName.MatchString(name), "name", "it is 1 to 63 letters, digits, dots, dashes or underscores, and starts with a letter or digit; %q is not", name)
}

// Validate returns a *FieldError for the first thing that is wrong. It cannot
// know whether the fleet has the region, or a node that is large enough.
func (s Spec) Validate() error {
	encoded, _ := json.Marshal(s)
	known := !slices.ContainsFunc(s.Spread, func(over Spread) bool { return over != OverDomains && over != OverCells })
	return cmp.Or(
		CheckName(s.Name),
		CheckTeam(cmp.Or(s.Team, "none")),
		require(s.Kind == Batch || s.Kind == Service, "kind", "it is %s or %s, not %q", Batch, Service, s.Kind),
		between("count", s.Count, 0, MaxCount),
		require(s.Count > 0 || s.Kind == Service, "count", "a batch job has at least 1 task"),
		s.Template.validate(),
		between("priority", s.Priority, 0, maxPriority),
		CheckPool(s.Pool),
		require(known, "spread", "it lists %s, %s or both, not %q", OverDomains, OverCells, s.Spread),
		between("retries", s.Retries, 0, 1000),
		between("update.parallel", s.Update.Parallel, 1, MaxCount),
		between("update.settle", s.Update.Settle, 0, Duration(time.Hour)),
		between("update.surge", s.Update.Surge, 0, maxExtra),
		between("update.canary", s.Update.Canary, 0, maxExtra),
		s.validateScale(),
		s.validateTiming(),
		between("grace", s.Grace, 0, Duration(MaxGrace)),
		require(len(encoded) <= MaxSize, "", "a job takes at most %v, and this one %v; fetch large inputs as files", Bytes(MaxSize), Bytes(len(encoded))),
	)
}

func (t Template) validate() error {
	return cmp.Or(
		require(len(t.Command) > 0 && t.Command[0] != "" || len(t.Command) == 0 && t.Image != "", "command", "a job needs one"),
		require(t.ImageLogin == "" || t.Image != "" && jobName.MatchString(t.ImageLogin), "image_login", "it is the name of a secret, and goes with an image"),
		require(!strings.Contains(strings.Join(t.Command, ""), "\x00"), "command", "it cannot hold a NUL"),
		requireUTF8("command", t.Command...),
		require(len(t.Args) == 0 || len(t.Command) == 0, "args", "they are for an image's entry point, so put them in the command"),
		require(!strings.Contains(strings.Join(t.Args, ""), "\x00"), "args", "they cannot hold a NUL"),
		requireUTF8("args", t.Args...),
		requireUTF8("image", t.Image),
		t.validateEnv(),
		t.validateFiles(),
		t.validateSecrets(),
		require(t.CPU == 0 || t.CPU >= Core/100, "cpu", "it is at least 0.01, not %v", t.CPU),
		require(t.Memory == 0 || t.Memory >= 4<<20, "memory", "it is at least 4MiB, not %d bytes", t.Memory),
		t.validatePorts(),
		t.validateHealth(),
		cmp.Or(t.Tables, new(TableAccess)).validate(),
	)
}

func (t Template) validateEnv() (err error) {
	for _, name := range slices.Sorted(maps.Keys(t.Env)) {
		err = cmp.Or(err,
			require(name != "" && !strings.ContainsAny(name, "=\x00"), "env."+name, "%q cannot name a variable", name),
			require(!strings.Contains(t.Env[name], "\x00"), "env."+name, "it cannot hold a NUL"),
			requireUTF8("env."+name, name, t.Env[name]),
			require(!isReserved(name), "env."+name, "the fleet sets it"))
	}
	return err
}

func (t Template) validateFiles() error {
	err := require(len(t.Files) <= maxFiles, "files", "a job has at most %d", maxFiles)
	for i := 0; i < len(t.Files) && err == nil; i++ {
		f, field := t.Files[i], fmt.Sprintf("files[%d].", i)
		to := f.Destination()
		clashes := func(other File) bool { return overlap(other.Destination(), to) }
		err = cmp.Or(
			require(f.IsURL() || path.IsAbs(f.Source), field+"source", "it is an http or https URL, or a full path; %q is neither", f.Source),
			requireUTF8(field+"source", f.Source),
			requireUTF8(field+"to", f.To),
			require(checksum.MatchString(f.SHA256), field+"sha256", "it is the 64 hex digits that sha256sum prints"),
			require(filepath.IsLocal(to) && to != ".", field+"to", "it is a path inside the task's work folder; %q is not", to),
			require(len(to) <= 255 && !strings.Contains(to, "\x00"), field+"to", "it is at most 255 bytes, with no NUL"),
			require(!slices.ContainsFunc(t.Files[:i], clashes), field+"to", "an earlier file is in the way of %q", to),
			require(f.Mode <= 0o777, field+"mode", "it is at most 0777"))
	}
	return err
}

func (t Template) validatePorts() error {
	err := require(len(t.Ports) <= maxPorts, "ports", "a job has at most %d", maxPorts)
	for i := 0; i < len(t.Ports) && err == nil; i++ {
		err = cmp.Or(
			require(portName.MatchString(t.Ports[i]), "ports", "it lists names in small letters, such as http, and the node picks the numbers; %q is no name", t.Ports[i]),
			require(!slices.Contains(t.Ports[:i], t.Ports[i]), "ports", "%s is there twice", t.Ports[i]))
	}
	return err
}

func (t Template) validateHealth() error {
	if t.Health == nil || len(t.Ports) == 0 {
		return require(t.Health == nil, "health", "there is no port to check; name one under ports")
	}
	h, _ := t.Check()
	_, unparsed := url.ParseRequestURI(h.HTTP)
	return cmp.Or(
		require(slices.Contains(t.Ports, h.Port), "health.port", "%q is not under ports", h.Port),
		require(h.HTTP == "" || h.HTTP[0] == '/' && unparsed == nil, "health.http", "it is a path, such as /health; %q is not", h.HTTP),
		requireUTF8("health.http", h.HTTP),
		between("health.interval", h.Interval, Duration(50*time.Millisecond), Duration(time.Hour)),
		between("health.timeout", h.Timeout, Duration(10*time.Millisecond), Duration(time.Hour)),
		between("health.startup", h.Startup, Duration(100*time.Millisecond), Duration(24*time.Hour)),
		between("health.failures", h.Failures, 1, 1_000_000))
}

// IsURL reports whether the source is fetched over HTTP.
func (f File) IsURL() bool {
	u, err := url.Parse(f.Source)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
}

// Destination returns the file's path in the work folder, which by default is
// the last part of its source.
func (f File) Destination() string {
	source := f.Source
	if u, err := url.Parse(source); err == nil && f.IsURL() {
		source = u.Path
	}
	return path.Clean(cmp.Or(f.To, path.Base(source)))
}
