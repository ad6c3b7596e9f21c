package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

func TestADatabaseSleepsAmidItsCheckpoints(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.CheckpointDue = func(ctx context.Context) bool { return wait.For(ctx, time.Millisecond) }
	s.restart()
	for round := range 5 {
		db := s.database()
		var written string
		require.NoError(t, db.QueryRow(t.Context(), "SELECT pg_current_wal_insert_lsn()::text").Scan(&written))
		eventually(t, "a checkpoint has followed", func() (done bool) {
			require.NoError(t, db.QueryRow(t.Context(), "SELECT redo_lsn >= $1::pg_lsn FROM pg_control_checkpoint()", written).Scan(&done))
			return done
		})
		require.NoError(t, db.Close(t.Context()))
		require.False(t, s.sleep().Parts[app.DB].Image.IsZero(), "round %d: %s", round, s.Parts()[app.DB].Note)
	}
}
