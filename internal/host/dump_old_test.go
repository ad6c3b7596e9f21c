package host

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/backup"
)

func TestAnOlderDatabaseIsBackedUpBesideAGrantOnceItHasRestarted(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), ballast)
	require.NoError(t, err)
	onVolume := func(script string) {
		var output bytes.Buffer
		status, err := s.runGuest(s.context(), program{Service: s.host.opts.Programs.BackupStep("sh", "-ec", script), source: "backup", volume: app.DB}, nil, nil, &output)
		require.NoError(t, err)
		require.Zero(t, status, output.String())
	}
	onVolume("echo 'host all postgres 127.0.0.0/8 trust' >>/data/pg/pg_hba.conf")
	require.NoError(t, s.db.Restart(s.context(), "the test"))
	onVolume("psql -U postgres -c 'ALTER FUNCTION tidewell_check_schemas RENAME TO gone'; rm /data/pg/has_schema_check")

	var dump bytes.Buffer
	dumpBesideGrant := func() error {
		db := s.database()
		dump.Reset()
		_, err := s.DumpDatabase(s.context(), io.MultiWriter(&dump, meddler(sync.OnceFunc(func() {
			_, err := db.Exec(s.context(), "GRANT USAGE ON SCHEMA public TO public")
			assert.NoError(t, err)
		}))), io.Discard)
		return err
	}
	require.ErrorIs(t, dumpBesideGrant(), backup.ErrMigrated)
	require.NoError(t, s.db.Restart(s.context(), "the test"))
	require.NoError(t, dumpBesideGrant())
	require.False(t, bytes.Contains(dump.Bytes(), []byte("tidewell_check_schemas")))
}
