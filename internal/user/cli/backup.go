package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/store/statefile"
)

// The files in a backup's folder.
const (
	databaseFile = "database.dump" // pg_dump's custom format
	dataFile     = "data.tar"
	settingsFile = "role-settings.json" // only if there are any
	pathsFile    = "search-paths.json"  // likewise
	columnsFile  = "column-orders.json" // likewise
)

type backupVerb struct {
	App    appArg `embed:""`
	Folder string `arg:"" help:"The folder to create, for the database, /data and the app's variables."`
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
	dumped, err := v.saveDatabase(ctx, api, partial)
	for name, values := range map[string]map[string]string{settingsFile: dumped.RoleSettings, pathsFile: dumped.SearchPaths, columnsFile: dumped.ColumnOrders} {
		if err == nil && len(values) > 0 {
			err = saveJSON(partial, name, values)
		}
	}
	if err != nil {
		return err
	}
	release, _, err := currentRelease(ctx, api, v.App.Name)
	if err != nil {
		return err
	} else if err := saveRelease(partial, release); err != nil {
		return err
	}
	// The files come last, so those that a row names are there.
	err = saveFile(partial, dataFile, func(file io.Writer) error { return api.ArchiveData(ctx, v.App.Name, dumped, file, os.Stderr) })
	if err != nil {
		return err
	}
	if dumped.Untried { // kept, since a shortage of disk must not keep an app's data in
		folder += time.Now().UTC().Format(".untried-20060102-150405")
	}
	if err := errors.Join(statefile.SyncDir(partial), os.Rename(partial, folder), statefile.SyncDir(filepath.Dir(folder))); err != nil {
		return fmt.Errorf("finish the backup: %w", err)
	}
	if len(release.Env) > 0 {
		fmt.Fprintf(os.Stderr, "The backup holds the app's secrets, in %s. Only you can read it: keep any copy so.\n", variablesFile)
	}
	if dumped.Untried {
		return fmt.Errorf("the backup could not be tried, so it may not restore; it is kept in %s. Make room on the app's node, or raise its --disk, and run this again", folder)
	}
	fmt.Printf("%s is saved in %s\n", v.App.Name, folder)
	return nil
}

// saveDatabase begins again after a migration. The node cannot, since it has sent rows by then.
func (v *backupVerb) saveDatabase(ctx context.Context, api *client.Client, folder string) (dumped app.Dump, _ error) {
	const attempts = 3
	for attempt := 1; ; attempt++ {
		err := saveFile(folder, databaseFile, func(file io.Writer) (err error) {
			dumped, err = api.DumpDatabase(ctx, v.App.Name, file, os.Stderr)
			return err
		})
		if failed, ok := errors.AsType[*client.Error](err); !ok || failed.Status != client.StatusMigrated || attempt == attempts {
			return dumped, err
		}
		fmt.Fprintln(os.Stderr, "The dump begins again: a migration ran while its rows were read.")
	}
}

func saveJSON(folder, name string, value any) error {
	return saveFile(folder, name, func(file io.Writer) error { return json.NewEncoder(file).Encode(value) })
}

func saveFile(folder, name string, write func(io.Writer) error) error {
	file, err := os.OpenFile(filepath.Join(folder, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = errors.Join(write(file), file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", name, err)
	}
	return nil
}
