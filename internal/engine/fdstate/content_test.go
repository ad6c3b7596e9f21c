package fdstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFileThatDoesNotFitIsRefusedBeforeItIsCopied(t *testing.T) {
	fd, err := unix.MemfdCreate("file", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(fd)
	data := make([]byte, 40*pageBytes+1)
	data[0], data[20*pageBytes], data[40*pageBytes] = 1, 2, 3
	_, err = unix.Write(fd, data)
	require.NoError(t, err)

	short, enough := budget(2*pageBytes), budget(2*pageBytes+1)
	refused, err := readContent(fd, int64(len(data)), &short)
	require.ErrorAs(t, err, new(*Unsupported))
	require.Zero(t, len(refused.Extents))

	saved, err := readContent(fd, int64(len(data)), &enough)
	require.NoError(t, err, "pages of zeros cost nothing")
	require.Zero(t, enough)
	restored := make([]byte, saved.SizeBytes)
	for _, e := range saved.Extents {
		copy(restored[e.Offset:], e.Data)
	}
	require.Equal(t, data, restored)
}
