package volume

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These time the file system alone: the log applies each batch at once and syncs nothing.

func BenchmarkOverwriteAndSync(b *testing.B) {
	f := newFixture(b)
	f.log.forget = true
	file, page := f.create("wal"), randomBytes(8<<10)
	require.NoError(b, file.Truncate(4<<20))
	for b.Loop() {
		_, err := file.WriteAt(page, 0)
		require.NoError(b, err)
		require.NoError(b, unix.Fdatasync(int(file.Fd())))
	}
}

func BenchmarkSmallAppends(b *testing.B) {
	f := newFixture(b)
	f.log.forget = true
	file, line := f.create("log"), randomBytes(100)
	for b.Loop() {
		_, err := file.Write(line)
		require.NoError(b, err)
	}
	require.NoError(b, file.Sync())
	b.ReportMetric(float64(f.log.bytes)/float64(b.N), "B-logged/op")
}

func BenchmarkBulkWrite(b *testing.B) {
	f := newFixture(b)
	f.log.forget = true
	content := randomBytes(64 << 20)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		f.write("file", content)
	}
}

func dropFromPageCache(b *testing.B, dir string) {
	names, err := os.ReadDir(dir)
	require.NoError(b, err)
	for _, name := range names {
		file, err := os.Open(filepath.Join(dir, name.Name()))
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// BenchmarkWake reads what a new PostgreSQL backend does, and commits, from a cold page cache.
func BenchmarkWake(b *testing.B) {
	for _, ahead := range []string{"nothing", "blocks", "blocks+names"} {
		b.Run("ahead="+ahead, func(b *testing.B) {
			f := mountDatabase(b, openStore(b, b.TempDir(), Options{}))
			f.log.forget = true
			pg := newPostgres(b, f.dir)
			pg.start()
			pg.run("psql", "-c", "checkpoint")
			pg.kill()
			files := []string{
				"global/pg_filenode.map", "global/pg_internal.init", "global/1262", "global/1260", "global/2964", "base/5/PG_VERSION",
				"base/5/pg_filenode.map", "base/5/pg_internal.init", "base/5/1259", "base/5/1249", "base/5/2601", "base/5/2610",
			}
			var mounting, using, sleeping time.Duration
			for b.Loop() {
				start := time.Now()
				require.NoError(b, f.Flush(b.Context()))
				f.Abort()
				require.NoError(b, f.store.Checkpoint())
				require.NoError(b, f.store.Close())
				sleeping += time.Since(start)
				dropFromPageCache(b, f.store.dir)

				start = time.Now()
				f.store = openStore(b, f.store.dir, Options{})
				f.log.store, f.store.warm = f.store, ahead == "nothing"
				if ahead != "blocks+names" {
					f.store.setHints(nil)
				}
				f.mount(f.dir)
				mounting += time.Since(start)
				time.Sleep(5 * time.Millisecond) // the database is rebuilt meanwhile

				start = time.Now()
				for _, name := range files {
					file, err := open(f.path(name), unix.O_RDONLY)
					require.NoError(b, err)
					if filepath.Ext(name) != "" { // catalogues are in the server's memory, and only opened
						_, err = file.Read(make([]byte, 256<<10))
					}
					require.NoError(b, err)
					require.NoError(b, file.Close())
				}
				f.write("pg_wal/000000010000000000000001", randomBytes(8<<10))
				using += time.Since(start)
			}
			for unit, total := range map[string]time.Duration{"µs/mount": mounting, "µs/first-use": using, "µs/sleep": sleeping} {
				b.ReportMetric(float64(total.Microseconds())/float64(b.N), unit)
			}
		})
	}
}

// BenchmarkPostgres shows what FUSE costs a database when replication costs nothing.
func BenchmarkPostgres(b *testing.B) {
	f := mountDatabase(b, openStore(b, b.TempDir(), Options{}))
	f.log.forget = true
	pg := newPostgres(b, f.dir, "--wal-segsize=4")
	pg.start("-c", "wal_init_zero=off", "-c", "wal_recycle=off", "-c", "max_wal_size=256MB")
	measure := func(unit, pattern string, args ...string) {
		value, err := strconv.ParseFloat(regexp.MustCompile(pattern).FindStringSubmatch(pg.run("pgbench", args...))[1], 64)
		require.NoError(b, err)
		b.ReportMetric(value, unit)
	}
	const tps = `tps = ([0-9.]+)`
	for b.Loop() {
		measure("s/load", `done in ([0-9.]+) s`, "-i", "-q", "-s", "13")
		measure("tpcb1/s", tps, "-n", "-T", "4")
		measure("tpcb8/s", tps, "-n", "-T", "4", "-c", "8", "-j", "4")
		measure("reads8/s", tps, "-n", "-T", "4", "-c", "8", "-j", "4", "-S")
		pg.run("psql", "-c", "checkpoint")
	}
	b.ReportMetric(float64(f.log.bytes)/(1<<20), "MB-logged")
}
