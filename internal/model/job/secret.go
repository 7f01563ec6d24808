package job

import (
	"cmp"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const maxSecrets = 32

// A Secret names one of the fleet's secrets, and says how a task gets it. It has Env or File, or both.
type Secret struct {
	Name string `json:"name"`
	Env  string `json:"env,omitempty"`
	File string `json:"file,omitempty"` // A path inside the work folder.
}

// UsesSecrets reports whether starting a task takes any.
func (t Template) UsesSecrets() bool { return len(t.Secrets) > 0 || t.ImageLogin != "" }

func (t Template) validateSecrets() error {
	err := require(len(t.Secrets) <= maxSecrets, "secrets", "a job has at most %d", maxSecrets)
	for i := 0; i < len(t.Secrets) && err == nil; i++ {
		s, field := t.Secrets[i], fmt.Sprintf("secrets[%d].", i)
		_, inEnv := t.Env[s.Env]
		envTaken := inEnv || isReserved(s.Env) || slices.ContainsFunc(t.Secrets[:i], func(other Secret) bool { return other.Env == s.Env })
		fileTaken := slices.ContainsFunc(t.Files, func(f File) bool { return overlap(f.Destination(), s.File) }) ||
			slices.ContainsFunc(t.Secrets[:i], func(other Secret) bool { return overlap(other.File, s.File) })
		err = cmp.Or(
			require(jobName.MatchString(s.Name), field+"name", "%q cannot name a secret", s.Name),
			requireUTF8(field+"env", s.Env),
			requireUTF8(field+"file", s.File),
			require(s.Env != "" || s.File != "", field+"name", "say how the task gets %s, with env or file", s.Name),
			require(!strings.ContainsAny(s.Env, "=\x00"), field+"env", "%q cannot name a variable", s.Env),
			require(s.Env == "" || !envTaken, field+"env", "%s is set already", s.Env),
			require(s.File == "" || filepath.IsLocal(s.File) && path.Clean(s.File) != "." && len(s.File) <= 255 && !strings.Contains(s.File, "\x00"),
				field+"file", "it is a path of at most 255 bytes inside the task's work folder; %q is not", s.File),
			require(s.File == "" || !fileTaken, field+"file", "another file is in the way of %q", s.File))
	}
	return err
}

// overlap reports whether two paths are the same, or one is inside the other.
func overlap(a, b string) bool {
	a, b = path.Clean(a)+"/", path.Clean(b)+"/"
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}
