package archive

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/room"
)

func TestAnUploadEndsOnlyIfTheDiskFillsUnderIt(t *testing.T) {
	write := func(free, later int64) error {
		w := sparingDisk(io.Discard, func() int64 { return free })
		free = later
		_, err := w.Write([]byte("x"))
		return err
	}
	require.NoError(t, write(10<<20, 9<<20), "it was full before")
	require.NoError(t, write(10<<30, 1<<30))
	require.ErrorIs(t, write(300<<20, 100<<20), room.ErrShort)
}
