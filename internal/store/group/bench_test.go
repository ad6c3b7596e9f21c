package group_test

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/grouptest"
)

// The benchmarks run three hosts in one process, on the real disk and over TLS on loopback.

var trio = []peer.ID{1, 2, 3}

type loopback struct{ *peer.Transport }

func (l loopback) Send(to peer.ID, _ group.ID, payload []byte) {
	l.Transport.Send(to, "group", payload)
}

func (l loopback) Dial(ctx context.Context, to peer.ID) (net.Conn, error) {
	return l.Transport.Dial(ctx, to, "copy")
}

// lastOnly is a list that keeps only the index of its last record, so that the log is all that is measured.
type lastOnly struct {
	*grouptest.List
	index atomic.Uint64
}

func (m *lastOnly) Applied() uint64 { return max(m.index.Load(), m.List.Applied()) }

func (m *lastOnly) Apply(index uint64, _ []byte) (any, error) {
	m.index.Store(index)
	return nil, nil
}

func (m *lastOnly) Checkpoint() error {
	_, _ = m.List.Apply(m.Applied(), nil)
	return m.List.Checkpoint()
}

func startHost(b *testing.B, dir string, peers *peer.Transport, linger time.Duration) *group.Host {
	tuning := core.DefaultTuning
	tuning.Linger = linger
	host, err := group.NewHost(group.Options{
		Dir: filepath.Join(dir, peers.Self().String()), Self: peers.Self(), Transport: loopback{peers}, Tuning: tuning,
		Open: func(_ group.ID, dir string) (group.Machine, error) {
			list, err := grouptest.OpenList(disk.OS{}, dir)
			return &lastOnly{List: list}, err
		},
	})
	require.NoError(b, err)
	peers.OnMessage("group", host.Receive)
	b.Cleanup(func() { _ = host.Close() })
	return host
}

func startTrio(b *testing.B, dir string, linger time.Duration) (hosts []*group.Host) {
	for _, peers := range peertest.New(b, len(trio)) {
		hosts = append(hosts, startHost(b, dir, peers, linger))
	}
	return hosts
}

func createMany(b *testing.B, host *group.Host, count int, voters []peer.ID) (ids []group.ID) {
	var creates errgroup.Group
	creates.SetLimit(32)
	for i := range count {
		id := group.ID(fmt.Sprint("g", i))
		ids = append(ids, id)
		creates.Go(func() error { return host.Create(b.Context(), id, voters) })
	}
	require.NoError(b, creates.Wait())
	return ids
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure runs b.N calls on some goroutines, and reports their waits and the CPU time of all three hosts.
func measure(b *testing.B, callers int, call func(i int) error) {
	waits := make([]time.Duration, b.N)
	var next atomic.Int64
	var running sync.WaitGroup
	cpuBefore := cpuTime()
	b.ResetTimer()
	for range callers {
		running.Go(func() {
			for i := int(next.Add(1) - 1); i < b.N; i = int(next.Add(1) - 1) {
				start := time.Now()
				if err := call(i); err != nil {
					b.Error(err)
					return
				}
				waits[i] = time.Since(start)
			}
		})
	}
	running.Wait()
	b.StopTimer()
	slices.Sort(waits)
	b.ReportMetric(float64(waits[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((cpuTime()-cpuBefore).Microseconds())/float64(b.N), "cpu-µs/op")
}

func benchLeader(b *testing.B) *group.Handle {
	host := startTrio(b, b.TempDir(), time.Minute)[0]
	g, err := host.Open(createMany(b, host, 1, trio)[0])
	require.NoError(b, err)
	require.NoError(b, g.Lead(b.Context()))
	return g
}

func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ bytes, callers int }{{8 << 10, 1}, {8 << 10, 16}, {1 << 20, 8}} {
		b.Run(fmt.Sprintf("bytes=%d/callers=%d", load.bytes, load.callers), func(b *testing.B) {
			g, data := benchLeader(b), make([]byte, load.bytes)
			b.SetBytes(int64(load.bytes))
			measure(b, load.callers, func(int) error {
				_, _, err := g.Propose(data).Wait(b.Context())
				return err
			})
		})
	}
}

// BenchmarkBareSync is the floor under a commit: one write and sync in a file that has its blocks.
func BenchmarkBareSync(b *testing.B) {
	const fileBytes = 16 << 20
	path, data := filepath.Join(b.TempDir(), "file"), make([]byte, 8<<10)
	require.NoError(b, disk.WriteFile(disk.OS{}, path, make([]byte, fileBytes)))
	f, err := disk.OS{}.Open(path)
	require.NoError(b, err)
	defer f.Close()
	measure(b, 1, func(i int) error {
		if _, err := f.WriteAt(data, int64(i*len(data)%fileBytes)); err != nil {
			return err
		}
		return f.Sync()
	})
}

func BenchmarkConfirm(b *testing.B) {
	for _, callers := range []int{1, 64} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			g := benchLeader(b)
			measure(b, callers, func(int) error { return g.Confirm(b.Context()) })
		})
	}
}

// evict drops the files under dir from the page cache.
func evict(b *testing.B, dir string) {
	require.NoError(b, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := f.Sync(); err != nil {
			return err
		}
		return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}

// BenchmarkWake loads a dormant group from a cold page cache, elects a leader and commits one record.
func BenchmarkWake(b *testing.B) {
	ways := map[string]func(*group.Handle) error{
		"LeadWith": func(g *group.Handle) error {
			_, _, err := g.LeadWith(b.Context(), record(0))
			return err
		},
		"LeadThenPropose": func(g *group.Handle) error {
			err := g.Lead(b.Context())
			if err == nil {
				_, _, err = g.Propose(record(0)).Wait(b.Context())
			}
			return err
		},
	}
	for name, commit := range ways {
		b.Run(name, func(b *testing.B) {
			dir := b.TempDir()
			hosts := startTrio(b, dir, 2*time.Second)
			ids := createMany(b, hosts[0], b.N, trio)
			wake := func(i int) error {
				g, err := hosts[0].Open(ids[i])
				if err != nil {
					return err
				}
				defer g.Close()
				return commit(g)
			}
			for i := range ids {
				require.NoError(b, wake(i))
			}
			require.Eventually(b, func() bool {
				return !slices.ContainsFunc(hosts, func(h *group.Host) bool { return h.Stats() != group.Stats{Held: b.N} })
			}, time.Minute, 50*time.Millisecond)
			evict(b, dir)
			measure(b, 1, wake)
		})
	}
}

func BenchmarkFound256(b *testing.B) {
	for b.Loop() {
		createMany(b, startHost(b, b.TempDir(), peertest.New(b, 1)[0], time.Minute), 256, trio[:1])
	}
}

func BenchmarkStartWith400(b *testing.B) {
	dir, peers := b.TempDir(), peertest.New(b, 1)[0]
	host := startHost(b, dir, peers, time.Minute)
	createMany(b, host, 400, trio[:1])
	for b.Loop() {
		require.NoError(b, host.Close())
		host = startHost(b, dir, peers, time.Minute)
	}
}
