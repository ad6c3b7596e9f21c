package host

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/host/service"
)

func TestAFlushGetsInThoughTheAppHasUsedUpItsOwnLimit(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	db := s.database()
	_, err := db.Exec(s.context(), "ALTER DATABASE app CONNECTION LIMIT 1")
	require.NoError(t, err)
	var written string
	require.NoError(t, db.QueryRow(s.context(), "SELECT pg_logical_emit_message(false, 'unflushed', '')::text").Scan(&written))
	require.True(t, slices.ContainsFunc(service.FlushLogins, func(login service.Login) bool {
		return flushAs(s.context(), login, s.db.current().dialUnlessFrozen) == nil
	}), "so the database need not run on against a frozen app")
	var isFlushed bool
	require.NoError(t, db.QueryRow(s.context(), "SELECT pg_current_wal_flush_lsn() >= $1::pg_lsn", written).Scan(&isFlushed))
	require.True(t, isFlushed)
}
