package host

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestNoTunnelCommitsOnceARestoreKeepsItsWayBack(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	tunnel, backup := s.database(), backupOf(strings.NewReader(emptyDump), 0, io.Discard)
	var ofOpen, ofNew error
	backup.BeforeSwap = func(ctx context.Context) error {
		_, ofOpen = tunnel.Exec(ctx, "CREATE TABLE late ()")
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		_, ofNew = s.Dial(ctx, app.DB)
		return nil
	}
	require.NoError(t, s.LoadBackup(s.context(), backup))
	require.Error(t, ofOpen)
	require.ErrorIs(t, ofNew, context.DeadlineExceeded)
	_, err := s.database().Exec(s.context(), "CREATE TABLE late ()")
	require.NoError(t, err)
}
