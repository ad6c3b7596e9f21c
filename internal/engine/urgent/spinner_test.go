package urgent

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASpinnerReadsWhatIsThereOrLeavesTheReadToItsCaller(t *testing.T) {
	const page = 4096
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 4*page)
	_, _ = rand.Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	require.NoError(t, err)
	into, err := unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(into)) }()
	s := new(Spinner)
	ctx := s.In(t.Context())

	for _, offset := range []int{2 * page, 0, page} {
		require.True(t, ReadAt(ctx, file, into, offset, nil))
		require.Equal(t, content[offset:][:2*page], into)
	}
	require.False(t, ReadAt(ctx, file, into, 3*page, nil), "the file ends sooner")
	require.False(t, ReadAt(ctx, file, into, 1, nil), "the kernel refuses that")
	require.False(t, ReadAt(t.Context(), file, into, 0, nil), "nobody has leave to spin")
	require.True(t, ReadAt(ctx, file, into, 0, nil))

	s.slowLead = 2 * slowDisk
	require.True(t, ReadAt(ctx, file, into, page, nil), "it sleeps for a slow disk, and so learns if that has changed")
	require.Equal(t, content[page:][:2*page], into)
	require.NoError(t, file.Close())
	require.False(t, ReadAt(ctx, file, into, 0, nil))
}

func TestSpinnersLeaveMostCoresToOthers(t *testing.T) {
	require.Nil(t, (*Thread)(nil).Spin(), "an ordinary thread may lose its processor meanwhile")
	for range 2 {
		var all []*Spinner
		for s := new(Thread).Spin(); s != nil; s = new(Thread).Spin() {
			all = append(all, s)
			require.Less(t, 2*len(all), runtime.NumCPU())
		}
		require.Equal(t, runtime.NumCPU() > 2, len(all) > 0)
		for _, s := range all {
			s.End()
		}
	}
}

func TestOneSpinnerSitsAndGetsItsCoresBack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cores := func() (set unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(0, &set))
		return set
	}
	all, own, foreign := cores(), 0, 0
	for ; !all.IsSet(own); own++ {
	}
	for ; all.IsSet(foreign); foreign++ {
	}
	var first, second Spinner
	first.Sit(foreign)
	require.Equal(t, all, cores())

	first.Sit(own)
	second.Sit(own)
	second.standUp()
	var one unix.CPUSet
	one.Set(own)
	require.Equal(t, one, cores())
	first.standUp()
	require.Equal(t, all, cores())
	require.False(t, seated.Load())
}

func TestASpinnerGivesUpOnASlowDiskButNotForStalls(t *testing.T) {
	var s Spinner
	spinsAfter := func(reads ...time.Duration) bool {
		for range 100 {
			for _, took := range reads {
				s.noteRead(took)
			}
		}
		return s.slowLead < slowDisk
	}
	require.True(t, spinsAfter(longestRead/3, 20*time.Millisecond))
	require.False(t, spinsAfter(2*longestRead))
	require.True(t, spinsAfter(longestRead/3))
}

func TestADiskHasACoreOnlyIfOneTakesNearlyAllItsInterrupts(t *testing.T) {
	root := t.TempDir()
	write := func(path, text string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(text+"\n"), 0o600))
	}
	for _, path := range []string{"pci/msi_irqs/35", "pci/msi_irqs/36", "pci/virtio1/block/vda/vda1/dev", "virtual/block/dm-0/dev"} {
		write("sys/devices/"+path, "")
	}
	write("sys/dev/block/none", "")
	require.NoError(t, os.Symlink("../../devices/pci/virtio1/block/vda/vda1", filepath.Join(root, "sys/dev/block/254:1")))
	require.NoError(t, os.Symlink("../../devices/virtual/block/dm-0", filepath.Join(root, "sys/dev/block/253:0")))
	write("sys/kernel/irq/35/per_cpu_count", "2,0,0,0")
	write("sys/kernel/irq/36/per_cpu_count", "0,0,0,900")
	write("proc/irq/36/effective_affinity_list", "3")
	disk := unix.Mkdev(254, 1)
	require.Equal(t, 3, findDiskCore(root, disk))
	require.Equal(t, -1, findDiskCore(root, unix.Mkdev(253, 0)), "it has no interrupts of its own")
	require.Equal(t, -1, findDiskCore(root, unix.Mkdev(0, 25)), "it is no disk")

	write("proc/irq/36/effective_affinity_list", "0-3")
	require.Equal(t, -1, findDiskCore(root, disk))
	write("proc/irq/36/effective_affinity_list", "3")
	write("sys/kernel/irq/35/per_cpu_count", "800,0,0,0")
	require.Equal(t, -1, findDiskCore(root, disk), "it has a queue for each core")
}
