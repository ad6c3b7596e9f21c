package client

import (
	"context"
	"fmt"
	"io"
)

// DumpDatabase writes the app's database in pg_dump's custom format. Remarks for the user go to notes.
func (c *Client) DumpDatabase(ctx context.Context, name string, dump, notes io.Writer) error {
	_, err := c.exchange(ctx, appPath(name, "/backup/database"), nil, dump, notes)
	return err
}

// ArchiveData writes the app's /data, as of one instant, as a tar archive.
func (c *Client) ArchiveData(ctx context.Context, name string, archive, notes io.Writer) error {
	_, err := c.exchange(ctx, appPath(name, "/backup/data"), nil, archive, notes)
	return err
}

// Restore replaces the app's database, and its /data unless dataBytes is zero, and restarts it.
// The input is that many bytes of tar archive, then an uncompressed dump; one in the directory
// format is sent as a tar archive too. Nothing changes unless all of it could be loaded.
func (c *Client) Restore(ctx context.Context, name string, input io.Reader, dataBytes int64, notes io.Writer) error {
	_, err := c.exchange(ctx, appPath(name, fmt.Sprint("/restore?data_bytes=", dataBytes)), input, nil, notes)
	return err
}
