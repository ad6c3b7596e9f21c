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
	for _, step := range [][2]string{
		{databaseFile, `pg_dump --format=custom --no-owner --no-acl "$DATABASE_URL"`},
		{dataFile, `tar -C /data -cf - . || [ $? = 1 ]`}, // 1: the running app changed a file meanwhile
	} {
		file, err := os.Create(filepath.Join(partial, step[0]))
		if err == nil {
			err = errors.Join(runTools(ctx, api, v.App.Name, step[1], nil, file), file.Sync(), file.Close())
		}
		if err != nil {
			return fmt.Errorf("save %s: %w", step[0], err)
		}
	}
	if err := errors.Join(statefile.SyncDir(partial), os.Rename(partial, folder), statefile.SyncDir(filepath.Dir(folder))); err != nil {
		return fmt.Errorf("finish the backup: %w", err)
	}
	fmt.Printf("%s is saved in %s\n", v.App.Name, folder)
	return nil
}

// runTools runs a bash script beside the app, where PostgreSQL's programs match its server.
func runTools(ctx context.Context, api *client.Client, name, script string, stdin io.Reader, stdout io.Writer) error {
	command := client.Command{Argv: []string{"/bin/bash", "-euo", "pipefail", "-c", script}, Tools: true}
	exit, err := api.Run(ctx, name, command, stdin, stdout, os.Stderr)
	if err == nil && exit != 0 {
		return fmt.Errorf("it failed with status %d, for the reason above", exit)
	}
	return err
}
