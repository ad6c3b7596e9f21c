package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"tidewell/internal/app"
)

// StatusMigrated is that of the Error with which a dump ends if a migration has spoiled it. Another may well succeed.
const StatusMigrated = http.StatusPreconditionFailed

// DumpDatabase writes the app's database in pg_dump's custom format. Remarks for the user go to notes.
func (c *Client) DumpDatabase(ctx context.Context, name string, dump, notes io.Writer) (app.Dump, error) {
	end, err := c.exchange(ctx, appPath(name, "/backup/database"), nil, dump, notes)
	return end.Dump, err
}

// ArchiveData writes the app's /data, as of one instant, as a tar archive. It fails if the
// app's data has been replaced since that dump.
func (c *Client) ArchiveData(ctx context.Context, name string, dumped app.Dump, archive, notes io.Writer) error {
	_, err := c.exchange(ctx, appPath(name, "/backup/data?cluster="+url.QueryEscape(dumped.Cluster)), nil, archive, notes)
	return err
}

// Backup is what Restore loads.
type Backup struct {
	// Input is DataBytes of tar archive, then an uncompressed dump. One in the directory format is sent as a tar archive too.
	Input io.Reader
	// Redis is "keep" or "empty". Without it a volatile one is emptied, and a durable one refuses the restore.
	Redis string
	// DataBytes is zero if /data stays as it is.
	DataBytes int64
	// RoleSettings, SearchPaths and ColumnOrders are those of the app.Dump, if any.
	RoleSettings, SearchPaths, ColumnOrders map[string]string
}

// Restore replaces the app's data, and restarts it. Nothing changes unless all of the backup could be loaded.
func (c *Client) Restore(ctx context.Context, name string, backup Backup, notes io.Writer) error {
	settings, _ := json.Marshal(backup.RoleSettings) // a map of strings cannot fail
	paths, _ := json.Marshal(backup.SearchPaths)
	orders, _ := json.Marshal(backup.ColumnOrders)
	query := url.Values{
		"data_bytes": {fmt.Sprint(backup.DataBytes)}, "role_settings": {string(settings)}, "search_paths": {string(paths)},
		"column_orders": {string(orders)}, "redis": {backup.Redis},
	}
	_, err := c.exchange(ctx, appPath(name, "/restore?"+query.Encode()), backup.Input, nil, notes)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: the restore is called off, unless it had begun to swap the data in; then it goes on, and `tidewell logs` says so", err)
	}
	return err
}

// UpgradeDatabase gives the app's database a later major version of PostgreSQL, unless it has that one. A failure leaves the old one.
func (c *Client) UpgradeDatabase(ctx context.Context, name string, major int, acceptChanges bool, notes io.Writer) error {
	_, err := c.exchange(ctx, appPath(name, fmt.Sprintf("/database/upgrade?to=%d&accept_changes=%t", major, acceptChanges)), nil, nil, notes)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: the upgrade is called off, unless it had begun to swap the database in; run it again to see", err)
	}
	return err
}
