package wait

import (
	"context"
	"io"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOwnTimeoutEndsWhenDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := WithOwnTimeout(t.Context(), 110*time.Millisecond, io.EOF)
		defer cancel()
		<-ctx.Done()
		require.Equal(t, 110*time.Millisecond, time.Since(began))
		require.ErrorIs(t, context.Cause(ctx), io.EOF)
	})
}

func TestAnOwnTimeoutLeavesOutAStallOfTheProcess(t *testing.T) {
	const stall = time.Second
	stopper := exec.CommandContext(t.Context(), "sh", "-c", "read go; kill -STOP $PPID; sleep 1; kill -CONT $PPID")
	order, err := stopper.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, stopper.Start())

	began := time.Now()
	ctx, cancel := WithOwnTimeout(t.Context(), 3*stall, io.EOF)
	defer cancel()
	require.NoError(t, order.Close())
	require.NoError(t, stopper.Wait())
	<-ctx.Done()
	require.Greater(t, time.Since(began), 3*stall+stall/2)
}
