// Diskprobe times a chain of small reads and a log's sync beside each kind of bulk work.
package main

import (
	"crypto/rand"
	"fmt"
	mrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var dir string
var total int64
var buf = must(unix.Mmap(-1, 0, 1<<20, 3, unix.MAP_ANON|unix.MAP_PRIVATE))

const piece = 512 << 10

func direct(name string, size int64, depth int, syncEvery int64, prealloc bool) {
	f := must(os.OpenFile(dir+name, os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600))
	if prealloc {
		_ = unix.Fallocate(int(f.Fd()), 0, 0, size)
	}
	var next atomic.Int64
	var wg sync.WaitGroup
	for range depth {
		wg.Go(func() {
			for at := next.Add(piece); at <= size; at = next.Add(piece) {
				must(f.WriteAt(buf[:piece], at-piece))
				if syncEvery > 0 && at%syncEvery == 0 {
					_ = unix.Fdatasync(int(f.Fd()))
				}
			}
		})
	}
	wg.Wait()
	_ = f.Sync()
	f.Close()
}

func buffered(name string, behind, syncEvery int64) {
	f := must(os.Create(dir + name))
	for at := int64(piece); at <= total; at += piece {
		must(f.Write(buf[:piece]))
		if behind > 0 && at%behind == 0 {
			_ = unix.SyncFileRange(int(f.Fd()), 0, 0, 7)
		}
		if syncEvery > 0 && at%syncEvery == 0 {
			_ = unix.Fdatasync(int(f.Fd()))
		}
	}
	_ = f.Sync()
	f.Close()
}

func shrink(step int64, rest int) {
	f := must(os.OpenFile(dir+"b", os.O_WRONLY, 0))
	for at := total - step; at >= 0; at -= step {
		t := time.Now()
		_ = f.Truncate(at)
		time.Sleep(time.Since(t) * time.Duration(rest))
	}
	f.Close()
}

func stat(d []time.Duration) string {
	if len(d) == 0 {
		return "-"
	}
	slices.Sort(d)
	var sum time.Duration
	for _, x := range d {
		sum += x
	}
	return fmt.Sprintf("%d/%d/%d", sum.Microseconds()/int64(len(d)), d[len(d)*99/100].Microseconds(), d[len(d)-1].Microseconds())
}

func main() {
	dir = must(os.MkdirTemp(os.Args[1], "probe")) + "/"
	defer os.RemoveAll(dir)
	total = int64(must(strconv.Atoi(os.Args[2]))) << 20
	_, _ = rand.Read(buf)
	direct("r", 256<<20, 1, 0, false)
	r := must(os.OpenFile(dir+"r", os.O_RDONLY|unix.O_DIRECT, 0))
	log := must(os.Create(dir + "log"))
	page := must(unix.Mmap(-1, 0, 4096, 3, unix.MAP_ANON|unix.MAP_PRIVATE))
	fill := func() { direct("b", total, 1, 0, false) }
	fmt.Println("case ms | read us mean/p99/max | sync us")
	for _, c := range []struct {
		name        string
		before, run func()
	}{
		{"idle", nil, func() { time.Sleep(time.Second) }},
		{"direct3", nil, func() { direct("b", total, 3, 0, false) }},
		{"direct3pre", nil, func() { direct("b", total, 3, 0, true) }},
		{"direct1", nil, func() { direct("b", total, 1, 0, false) }},
		{"direct3s32", nil, func() { direct("b", total, 3, 32<<20, false) }},
		{"direct3s8", nil, func() { direct("b", total, 3, 8<<20, false) }},
		{"buffered", nil, func() { buffered("b", 0, 0) }},
		{"behind1", nil, func() { buffered("b", 1<<20, 0) }},
		{"behind1s8", nil, func() { buffered("b", 1<<20, 8<<20) }},
		{"unlink", fill, func() { os.Remove(dir + "b"); time.Sleep(50 * time.Millisecond) }},
		{"shrink32", fill, func() { shrink(32<<20, 0) }},
		{"shrink4", fill, func() { shrink(4<<20, 0) }},
		{"shrink4rest", fill, func() { shrink(4<<20, 3) }},
	} {
		if len(os.Args) > 3 && !strings.Contains(c.name, os.Args[3]) {
			continue
		}
		if c.before != nil {
			c.before()
		}
		var stop atomic.Bool
		var reads, syncs []time.Duration
		var wg sync.WaitGroup
		wg.Go(func() {
			for !stop.Load() {
				t := time.Now()
				must(r.ReadAt(page, mrand.Int64N(65536)*4096))
				reads = append(reads, time.Since(t))
			}
		})
		wg.Go(func() {
			for !stop.Load() {
				t := time.Now()
				must(log.Write(buf[:300]))
				_ = unix.Fdatasync(int(log.Fd()))
				syncs = append(syncs, time.Since(t))
				if c.before == nil && c.name != "idle" {
					time.Sleep(150 * time.Millisecond)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
		t := time.Now()
		c.run()
		took := time.Since(t)
		stop.Store(true)
		wg.Wait()
		fmt.Println(c.name, took.Milliseconds(), "|", stat(reads), "|", stat(syncs))
		os.Remove(dir + "b")
		_ = log.Sync()
		time.Sleep(500 * time.Millisecond)
	}
}
