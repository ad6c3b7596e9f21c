package pager

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/image"
)

func TestDraftsOfRunningTreesShareHalfOfTheProcessors(t *testing.T) {
	zeros, err := os.Open("/dev/zero")
	require.NoError(t, err)
	defer zeros.Close()
	sift := func(running bool, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		src := source{reader: &pageReader{file: zeros, running: running}, drafted: &image.Memory{}}
		_, err := src.sift(ctx, nil, []piece{{pageRange: onePage(1)}})
		return err
	}
	half := int64(runtime.NumCPU()+1) / 2
	require.NoError(t, draftTurns.Acquire(t.Context(), half)) // as other drafts would
	require.ErrorIs(t, sift(true, 50*time.Millisecond), context.DeadlineExceeded)
	require.NoError(t, sift(false, time.Minute), "requests wait for a frozen tree")
	draftTurns.Release(half)
	require.NoError(t, sift(true, time.Minute))
}
