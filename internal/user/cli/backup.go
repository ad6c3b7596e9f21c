package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"tidewell/internal/store/statefile"
	"tidewell/internal/user/client"
)

// The files in a backup's folder.
const (
	databaseFile = "database.dump" // pg_dump's custom format
	dataFile     = "data.tar"
)

type backupVerb struct {
	App    appArg `embed:""`
	Folder string `arg:"" help:"The folder to create, for database.dump and data.tar."`
}

func (v *backupVerb) Run(ctx context.Context, api *client.Client) error {
	folder := filepath.Clean(v.Folder)
	if _, err := os.Lstat(folder); err == nil {
		return fmt.Errorf("%s exists: give a new name, so that no backup is overwritten", folder)
	}
	// The folder gets its name last, so a backup that exists is whole.
	partial, err := os.MkdirTemp(filepath.Dir(folder), filepath.Base(folder)+".partial")
	if err != nil {
		return fmt.Errorf("make the backup's folder: %w", err)
	}
	defer os.RemoveAll(partial)
	// The files come last, so those that a row names are there.
	for _, step := range []struct {
		name string
		save func(ctx context.Context, app string, content, notes io.Writer) error
	}{{databaseFile, api.DumpDatabase}, {dataFile, api.ArchiveData}} {
		file, err := os.Create(filepath.Join(partial, step.name))
		if err == nil {
			err = errors.Join(step.save(ctx, v.App.Name, file, os.Stderr), file.Sync(), file.Close())
		}
		if err != nil {
			return fmt.Errorf("save %s: %w", step.name, err)
		}
	}
	if err := errors.Join(statefile.SyncDir(partial), os.Rename(partial, folder), statefile.SyncDir(filepath.Dir(folder))); err != nil {
		return fmt.Errorf("finish the backup: %w", err)
	}
	fmt.Printf("%s is saved in %s\n", v.App.Name, folder)
	return nil
}
