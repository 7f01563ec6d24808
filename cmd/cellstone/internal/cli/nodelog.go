package cli

import (
	"io"
	"log"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// logSettings say how a node writes its log.
type logSettings struct {
	format string
	level  slog.Level

	secrets []string // Kept out of the log, as all tokens are.
}

func (s *logSettings) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.format, "log-format", "text", "how to write the log on stderr: text or json")
	flags.TextVar(&s.level, "log-level", slog.LevelInfo, "the least `level` that is logged: debug, info, warn or error")
}

// apply returns the node's logger, and sends the libraries' lines the same way.
// Each JSON line says whose it is, because those are gathered from many nodes.
func (s logSettings) apply(w io.Writer, node, cell string) (*slog.Logger, error) {
	switch s.format {
	case "text":
		log.SetFlags(log.LstdFlags | log.Lmicroseconds) // A failover is over within a second.
		log.SetOutput(redactingWriter{w, s.secrets})
		slog.SetLogLoggerLevel(s.level)
	case "json":
		handler := slog.NewJSONHandler(redactingWriter{w, s.secrets}, &slog.HandlerOptions{Level: s.level, ReplaceAttr: spellDurations})
		slog.SetDefault(slog.New(handler).With(slog.Group("from", "node", node, "cell", cell)))
	default:
		return nil, fail(exitInvalid, "bad_config", "--log-format is text or json, not %q", s.format)
	}
	return slog.Default(), nil
}

// A redactingWriter takes the secrets out of a log, which writes each line in one call.
type redactingWriter struct {
	to      io.Writer
	secrets []string
}

func (w redactingWriter) Write(line []byte) (int, error) {
	if _, err := io.WriteString(w.to, wire.Redact(string(line), w.secrets...)); err != nil {
		return 0, err
	}
	return len(line), nil
}

// spellDurations gives "1.5s", since a bare number of nanoseconds has no unit.
func spellDurations(_ []string, a slog.Attr) slog.Attr {
	if a.Value.Kind() == slog.KindDuration {
		a.Value = slog.StringValue(a.Value.Duration().String())
	}
	return a
}
