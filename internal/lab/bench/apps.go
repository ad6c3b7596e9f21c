package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewell/examples"
	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/reference"
)

func isReal(runtime string) bool { return realapp.New(runtime, "") != nil }

// programOf returns the example that one of --runtimes runs.
func programOf(runtime string) string {
	kind, _ := reference.ParseKind(runtime)
	return cmp.Or(kind.Runtime, runtime)
}

// upload takes a program from --apps, or else builds it. It is not safe for concurrent use.
func (r *run) upload(ctx context.Context, program string) (code *client.Code, err error) {
	if code = r.code[program]; code != nil {
		return code, nil
	}
	dir := filepath.Join(r.Apps, program)
	if r.Apps == "" {
		if dir, err = os.MkdirTemp(r.Dir, "app"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		if err := examples.Unpack(ctx, program, dir); err != nil {
			return nil, err
		}
	}
	r.code[program], err = r.uploadFolder(ctx, dir)
	return r.code[program], err
}

// withNodeApp lends use the folder of a server that is one file.
func (r *run) withNodeApp(source []byte, use func(dir string) error) error {
	dir, err := os.MkdirTemp(r.Dir, "app")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := errors.Join(
		os.WriteFile(filepath.Join(dir, "server.js"), source, 0o644),
		os.WriteFile(filepath.Join(dir, "Procfile"), []byte("web: exec node server.js\n"), 0o644),
	); err != nil {
		return err
	}
	return use(dir)
}

func (r *run) uploadFolder(ctx context.Context, dir string) (*client.Code, error) {
	text, err := os.ReadFile(filepath.Join(dir, "Procfile"))
	if err != nil {
		return nil, err
	}
	commands, err := procfile.Parse(text)
	if err != nil {
		return nil, err
	}
	digest, err := r.api.UploadFolder(ctx, dir, nil, nil)
	if err != nil {
		return nil, fmt.Errorf("upload the app: %w", err)
	}
	return &client.Code{Bundle: digest, Web: client.Shell(commands.Web), Migrate: client.Shell(commands.Release)}, nil
}
