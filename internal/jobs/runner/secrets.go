package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/runner/fetch"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// memoryFolder holds the files of secrets, so that they never reach a disk. The work folder has links to them.
const memoryFolder = "/dev/shm"

// secret blames the job for a secret that it may not have, and the node for one that cannot be decrypted just now.
func (r *run) secret(ctx context.Context, name string, by job.Delegation) ([]byte, error) {
	value, err := r.site.Secret(ctx, name, r.id.Task.Job, by)
	if _, ofNode := errors.AsType[*adminapi.Error](err); err != nil && !ofNode {
		err = &fetch.SourceError{Source: "a secret", Err: err}
	}
	return value, err
}

// deliverSecrets writes a task's secret files, and returns its secret variables.
func (r *run) deliverSecrets(ctx context.Context, home string, spec job.Template) (env map[string]string, _ error) {
	env = map[string]string{}
	for _, s := range spec.Secrets {
		value, err := r.secret(ctx, s.Name, spec.Delegation)
		if err == nil && s.File != "" {
			err = explainFileError(r.writeSecret(home, s, value))
		}
		if err == nil && s.Env != "" {
			env[s.Env], err = asText(s.Name, value)
		}
		if err != nil {
			return nil, err
		}
	}
	return env, nil
}

// asText leaves out the byte order mark and the last line break that editors and echo add.
func asText(name string, value []byte) (string, error) {
	text := strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(string(value), "\ufeff"), "\n"), "\r")
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		return "", &fetch.SourceError{Source: "a secret", Err: fmt.Errorf("%s is not UTF-8 text, so it can only be a file", name)}
	}
	return text, nil
}

func (r *run) writeSecret(home string, s job.Secret, value []byte) error {
	var system unix.Statfs_t
	if unix.Statfs(memoryFolder, &system) != nil || system.Type != unix.TMPFS_MAGIC {
		return &fetch.SourceError{Source: "a secret", Err: fmt.Errorf("the node has no tmpfs at %s to keep its file in", memoryFolder)}
	}
	work, err := os.OpenRoot(home)
	if err != nil {
		return err
	}
	defer work.Close()
	file := filepath.Join(r.record.SecretsDir, s.Name)
	return cmp.Or(os.MkdirAll(r.record.SecretsDir, 0o700), os.WriteFile(file, value, 0o600),
		work.MkdirAll(path.Dir(path.Clean(s.File)), 0o755), work.Symlink(file, path.Clean(s.File)))
}
