package pager

import (
	"bytes"
	"os"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// hugeFile is what a memfd is on a machine whose shmem_enabled is "always".
func hugeFile(t *testing.T) *os.File {
	fs, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(fs)
	require.NoError(t, unix.FsconfigSetString(fs, "huge", "always"))
	require.NoError(t, unix.FsconfigCreate(fs))
	mount, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(mount)
	fd, err := unix.Openat(mount, "object", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	require.NoError(t, err)
	file := os.NewFile(uintptr(fd), "object")
	t.Cleanup(func() { file.Close() })
	require.NoError(t, file.Truncate(8<<20))
	return file
}

func TestFillingSharedMemoryLeavesTheNextPagesMissing(t *testing.T) {
	const first, count = 5, 3
	file, content := hugeFile(t), bytes.Repeat([]byte{7}, count*pageSize)
	require.NoError(t, fillFile(file, first, content))
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &stat))
	require.EqualValues(t, len(content), stat.Blocks*512)
	got := make([]byte, len(content))
	_, err := file.ReadAt(got, first*pageSize)
	require.NoError(t, err)
	require.Equal(t, content, got)
}

func TestOnlyPagesThatCannotGoToSwapAreReclaimed(t *testing.T) {
	t.Parallel()
	const pages = 1024
	memory, err := unix.Mmap(-1, 0, 3*pages*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	require.NoError(t, unix.Madvise(memory, unix.MADV_NOHUGEPAGE))
	copy(memory, bytes.Repeat([]byte{1}, len(memory)))
	require.NoError(t, unix.Madvise(memory[pages*pageSize:][:pages*pageSize], unix.MADV_FREE))
	pagemap, err := openPagemap(os.Getpid())
	require.NoError(t, err)
	defer unix.Close(pagemap)
	frames, err := os.Open("/proc/kpageflags")
	require.NoError(t, err)
	defer frames.Close()

	first := uint64(reflect.ValueOf(memory).Pointer()) / pageSize
	freed := lazilyFreed(pagemap, int(frames.Fd()), between(first, first+3*pages))
	require.NotEmpty(t, freed)
	require.GreaterOrEqual(t, freed[0].Start, first+pages)
	require.LessOrEqual(t, freed[len(freed)-1].End, first+2*pages)
}
