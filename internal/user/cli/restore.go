package cli

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"tidewell/internal/user/client"
)

type restoreVerb struct {
	App     appArg      `embed:""`
	Source  string      `arg:"" type:"path" help:"A folder from 'tidewell backup', or a file from pg_dump in its custom or plain format."`
	Consent consentFlag `embed:""`
}

// restoreDatabase empties and fills the database in one transaction, which commits
// only if the program given for %s has turned the whole dump into SQL. A dump wraps its
// large objects in a transaction of their own, whose COMMIT would end ours early.
const restoreDatabase = `{
cat <<'SQL'
BEGIN;
SET client_min_messages = warning;
SELECT format('DROP SCHEMA %%I CASCADE', nspname) FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema' \gexec
SELECT lo_unlink(oid) FROM pg_largeobject_metadata;
CREATE SCHEMA public;
SQL
%s | LC_ALL=C sed -E '/^-- Data for Name: .*; Type: BLOBS;/,/^COMMIT;$/{/^(BEGIN|COMMIT);$/d}' && printf '\nCOMMIT;\n'
} | psql --no-psqlrc --quiet --set ON_ERROR_STOP=1 --output /dev/null "$DATABASE_URL"`

// restoreData removes the old files only once the new ones are all there. Syncing
// each file is what puts it on a quorum's disks.
const restoreData = `cd /data
new=$(mktemp -d .restore.XXXXXX)
trap 'rm -rf "$new"' EXIT
tar -C "$new" -xf -
find "$new" -type f -exec sync {} +
find . -mindepth 1 -maxdepth 1 ! -name "$new" -exec rm -rf {} +
find "$new" -mindepth 1 -maxdepth 1 -exec mv -t . {} +
sync .`

func (v *restoreVerb) Run(ctx context.Context, api *client.Client) error {
	name, dumpPath, replaced := v.App.Name, v.Source, "database"
	var data *os.File
	if info, err := os.Stat(v.Source); err == nil && info.IsDir() {
		dumpPath, replaced = filepath.Join(v.Source, databaseFile), "database and /data"
		if data, err = os.Open(filepath.Join(v.Source, dataFile)); err != nil {
			return fmt.Errorf("open the backup: %w", err)
		}
		defer data.Close()
	}
	dump, err := os.Open(dumpPath)
	if err != nil {
		return fmt.Errorf("open the backup: %w", err)
	}
	defer dump.Close()
	toSQL, err := dumpReader(dump)
	if err != nil {
		return err
	}
	if err := v.Consent.confirm(ctx, name, fmt.Sprintf("This replaces the %s of %s, and restarts it.", replaced, name)); err != nil {
		return err
	}
	if err := runTools(ctx, api, name, fmt.Sprintf(restoreDatabase, toSQL), bufio.NewReaderSize(dump, 256<<10), nil); err != nil {
		return fmt.Errorf("restore the database: %w", err)
	}
	if data != nil {
		if err := runTools(ctx, api, name, restoreData, data, nil); err != nil {
			return fmt.Errorf("the database is restored, but not /data: %w", err)
		}
	}
	// A process that ran on would write to the deleted files that it has open, and those writes would be lost.
	if err := release(ctx, api, name, client.Change{Note: "restore"}); err != nil {
		return fmt.Errorf("the data is restored, but the old process runs on, and what it writes to replaced files is lost: run `tidewell restart %s`: %w", name, err)
	}
	fmt.Printf("Restored the %s of %s from %s. Its cache is unchanged.\n", replaced, name, v.Source)
	return nil
}

// dumpReader names the program that turns the dump into SQL. A plain dump has no
// checksums, so it must end as pg_dump ends one.
func dumpReader(dump *os.File) (string, error) {
	info, err := dump.Stat()
	if err != nil {
		return "", fmt.Errorf("open the backup: %w", err)
	}
	head, _ := io.ReadAll(io.NewSectionReader(dump, 0, 5))
	tail, _ := io.ReadAll(io.NewSectionReader(dump, max(0, info.Size()-1024), 1024))
	switch {
	case string(head) == "PGDMP":
		return "pg_restore --no-owner --no-acl --no-tablespaces --file -", nil
	case bytes.Contains(tail, []byte("PostgreSQL database dump complete")):
		return "cat", nil
	}
	return "", fmt.Errorf("%s is not a whole pg_dump file: make one with `pg_dump --format=custom`", dump.Name())
}
