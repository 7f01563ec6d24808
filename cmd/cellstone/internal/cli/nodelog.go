package cli

import (
	"io"
	"log"
	"log/slog"

	"github.com/spf13/pflag"
)

// logSettings say how a node writes its log.
type logSettings struct {
	format string
	level  slog.Level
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
		log.SetOutput(w)
		slog.SetLogLoggerLevel(s.level)
	case "json":
		handler := slog.NewJSONHandler(w, &slog.HandlerOptions{Level: s.level, ReplaceAttr: spellDurations})
		slog.SetDefault(slog.New(handler).With(slog.Group("from", "node", node, "cell", cell)))
	default:
		return nil, fail(exitInvalid, "bad_config", "--log-format is text or json, not %q", s.format)
	}
	return slog.Default(), nil
}

// spellDurations gives "1.5s", since a bare number of nanoseconds has no unit.
func spellDurations(_ []string, a slog.Attr) slog.Attr {
	if a.Value.Kind() == slog.KindDuration {
		a.Value = slog.StringValue(a.Value.Duration().String())
	}
	return a
}
