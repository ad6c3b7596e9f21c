package urgent

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAReadThatEndsEarlyLeavesNothingToThoseAfterIt(t *testing.T) {
	const mostPages = 2 * mostLandingBytes / pageBytes
	path, content, dice := filepath.Join(t.TempDir(), "file"), make([]byte, 4*mostPages*pageBytes), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	require.NoError(t, err)
	defer file.Close()
	memory, err := unix.Mmap(-1, 0, mostPages*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	s := new(Spinner)
	for range 4 * mostUnreported {
		into, offset := memory[:(1+dice.IntN(1+dice.IntN(mostPages)))*pageBytes], dice.IntN(3*mostPages)*pageBytes
		want, trusts, asked := content[offset:][:len(into)], dice.IntN(4) > 0, 0
		s.slowLead = 0
		require.True(t, ReadAt(s.In(t.Context()), file, into, offset, func() bool {
			asked++
			sound := trusts && bytes.Equal(want, into)
			if !sound {
				clear(into) // as if it had been incomplete
			}
			return sound
		}))
		require.True(t, bytes.Equal(want, into))
		require.LessOrEqual(t, asked, 1)
	}
	require.False(t, ReadAt(s.In(t.Context()), file, memory[:2*pageBytes], len(content)-pageBytes, func() bool { return false }), "the file ends sooner")
}

func TestALandingIsCopiedOnlyOnceEveryLineIsWrittenAnew(t *testing.T) {
	q, into, content := queue{ground: bytes.Repeat([]byte("of an earlier read"), pageBytes)}, make([]byte, pageBytes), bytes.Repeat([]byte{7}, pageBytes)
	l := q.prepareLanding(pageBytes)
	require.NotContains(t, string(l), "earlier")
	for _, line := range rand.New(rand.NewPCG(1, 2)).Perm(pageBytes / lineBytes) {
		require.False(t, l.copyIfFull(into))
		copy(l[line*lineBytes:], content[:lineBytes])
	}
	require.True(t, l.copyIfFull(into))
	require.Equal(t, content, into)
}

func TestALandingIsNotUsedAgainBeforeItsReadIsReported(t *testing.T) {
	var q queue
	require.True(t, q.open())
	first := q.prepareLanding(pageBytes)
	q.unreported++
	for l := first; l != nil; l = q.prepareLanding(pageBytes) { // until there is no room
		require.True(t, q.open())
		require.NotZero(t, q.used)
	}
	q.unreported--
	require.True(t, q.open())
	require.Same(t, &first[0], &q.prepareLanding(pageBytes)[0])
}
