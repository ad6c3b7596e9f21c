package machine

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	probeChunkBytes = 1 << 20
	probeChunks     = 128
	probeRepeats    = 101
	pageBytes       = 4096
)

// Facts describe the machine that a result came from. Times are medians.
type Facts struct {
	Cores       int           `json:"cores"`
	MemoryGiB   uint64        `json:"memory_gib"`
	Kernel      string        `json:"kernel"`
	ReadMBs     float64       `json:"read_mb_s"`
	WriteMBs    float64       `json:"write_mb_s"`
	PageRead    time.Duration `json:"read_4k_ns"`
	PageSync    time.Duration `json:"write_and_sync_4k_ns"`
	NetworkTrip time.Duration `json:"round_trip_ns"`
}

func (f Facts) String() string {
	us := func(d time.Duration) int64 { return d.Microseconds() }
	return fmt.Sprintf("%d cores, %d GiB, Linux %s; disk %.0f MB/s read, %.0f MB/s write, 4 KiB read %d µs, sync %d µs; round trip %d µs",
		f.Cores, f.MemoryGiB, f.Kernel, f.ReadMBs, f.WriteMBs, us(f.PageRead), us(f.PageSync), us(f.NetworkTrip))
}

func median(repeats int, step func(i int) error) (time.Duration, error) {
	times := make([]time.Duration, repeats)
	for i := range times {
		start := time.Now()
		if err := step(i); err != nil {
			return 0, err
		}
		times[i] = time.Since(start)
	}
	slices.Sort(times)
	return times[repeats/2], nil
}

// Probe measures the disk under dir, past the page cache, and a TCP handshake with addr.
func Probe(dir, addr string) (Facts, error) {
	var system unix.Sysinfo_t
	var name unix.Utsname
	err := errors.Join(unix.Sysinfo(&system), unix.Uname(&name))
	f := Facts{Cores: cores() + int(sharedOut.Load()), MemoryGiB: system.Totalram >> 30, Kernel: unix.ByteSliceToString(name.Release[:])}
	if err == nil {
		err = f.probeDisk(dir)
	}
	if err == nil {
		f.NetworkTrip, err = RoundTrip(addr)
	}
	if err != nil {
		return f, fmt.Errorf("probe the machine: %w", err)
	}
	return f, nil
}

// RoundTrip returns the median time of a TCP handshake with addr.
func RoundTrip(addr string) (time.Duration, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr) // a name's lookup is no part of it
	if err != nil {
		return 0, err
	}
	return median(probeRepeats, func(int) error {
		conn, err := net.DialTimeout("tcp", resolved.String(), 5*time.Second)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func (f *Facts) probeDisk(dir string) error {
	file, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	aligned, err := unix.Mmap(-1, 0, probeChunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(aligned) }()
	_, _ = rand.Read(aligned)

	bandwidth := func(passes int, transfer func([]byte, int64) (int, error)) (float64, error) {
		took, err := median(passes, func(int) (err error) {
			for i := int64(0); i < probeChunks && err == nil; i++ {
				_, err = transfer(aligned, i*probeChunkBytes)
			}
			return errors.Join(err, file.Sync())
		})
		return probeChunks * probeChunkBytes / 1e6 / took.Seconds(), err
	}
	somePage := func() int64 { return mathrand.Int64N(probeChunks*probeChunkBytes/pageBytes) * pageBytes }
	var errs [4]error
	f.WriteMBs, errs[0] = bandwidth(1, file.WriteAt)
	f.ReadMBs, errs[1] = bandwidth(5, file.ReadAt) // sweep is judged by this
	f.PageRead, errs[2] = median(probeRepeats, func(int) error {
		_, err := file.ReadAt(aligned[:pageBytes], somePage())
		return err
	})
	f.PageSync, errs[3] = median(probeRepeats, func(int) error {
		_, err := file.WriteAt(aligned[:pageBytes], somePage())
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	})
	return errors.Join(errs[:]...)
}
