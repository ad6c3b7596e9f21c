package aof

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func fileName(n int) string { return fmt.Sprintf("%s/appendonly.aof.%d.incr.aof", Folder, n+1) }

func folderWith(t *testing.T, marked bool, files ...string) *os.Root {
	dir, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = dir.Close() })
	require.NoError(t, dir.Mkdir(Folder, 0o700))
	var list []byte
	for n, content := range files {
		require.NoError(t, dir.WriteFile(fileName(n), []byte(content), 0o600))
		list = fmt.Appendf(list, "file %s seq %d type i\n", filepath.Base(fileName(n)), n+1)
	}
	require.NoError(t, dir.WriteFile(manifest, list, 0o600))
	if marked {
		require.NoError(t, dir.WriteFile(Marker, nil, 0o600))
	}
	return dir
}

func mend(t *testing.T, dir *os.Root) int64 {
	removed, err := Mend(dir)
	require.NoError(t, err)
	return removed
}

func firstFile(t *testing.T, dir *os.Root) string {
	content, err := dir.ReadFile(fileName(0))
	require.NoError(t, err)
	return string(content)
}

// withRedis boots a real Redis from dir, and kills it after use.
func withRedis(t *testing.T, dir *os.Root, use func(*redis.Client)) {
	sockets, err := os.MkdirTemp("", "aof") // a test's own folder has too long a name
	require.NoError(t, err)
	defer os.RemoveAll(sockets)
	socket := filepath.Join(sockets, "socket")
	server := exec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socket,
		"--dir", dir.Name(), "--save", "", "--appendonly", "yes", "--appendfsync", "no")
	log, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	for lines, last := bufio.NewScanner(log), ""; !strings.Contains(strings.ToLower(last), "ready to accept"); last = lines.Text() {
		require.True(t, lines.Scan(), last)
	}
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: socket})
	defer client.Close()
	use(client)
}

func eval(t *testing.T, client *redis.Client, script string) string {
	result, err := client.Eval(t.Context(), "local r = redis.call; "+script+`
		r('SELECT', 1); local other = r('GET', 'o'); r('SELECT', 0)
		return cjson.encode({other, r('MGET', 'a', 'b'), r('LRANGE', 'l', 0, -1), r('HGETALL', 'h')})`, nil).Text()
	require.NoError(t, err)
	return result
}

// record returns the file that some steps leave, and the keys that each of its lengths stands for.
func record(t *testing.T, steps ...string) (file string, keysAt []string) {
	dir := folderWith(t, true, "")
	withRedis(t, dir, func(client *redis.Client) {
		keys := eval(t, client, "")
		for _, step := range steps {
			next := eval(t, client, step)
			for file = firstFile(t, dir); len(keysAt) < len(file); {
				keysAt = append(keysAt, keys)
			}
			keys = next
		}
		keysAt = append(keysAt, keys)
	})
	return file, keysAt
}

func TestACutAtAnyByteLeavesWholeTransactionsAndKeepsLaterWrites(t *testing.T) {
	steps := []string{`r('SET', 'a', 9)`, `r('DECR', 'a'); r('INCR', 'b')`, `r('RPUSH', 'l', '*1\r\n$4\r\nEXEC\r\n'); r('HSET', 'h', 1, 2)`}
	for name, c := range map[string]struct {
		lastStep       string
		laterFiles     []string
		firstBootMends bool
	}{
		"plain":                   {`r('DEL', 'a'); r('SELECT', 1); r('INCR', 'o')`, nil, true},
		"in a rewrite":            {"", []string{""}, true},
		"first booted as it lies": {"", nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, keysAt := record(t, append(steps[:3:3], c.lastStep)...)
			for cut, keys := range keysAt {
				dir := folderWith(t, c.firstBootMends, append([]string{file[:cut]}, c.laterFiles...)...)
				var orders int64
				for boot := range 3 {
					if boot > 0 || c.firstBootMends {
						mend(t, dir)
					}
					withRedis(t, dir, func(client *redis.Client) {
						require.Equal(t, keys, eval(t, client, ""), "cut at %d, boot %d", cut, boot)
						orders++
						require.Equal(t, orders, client.Incr(t.Context(), "orders").Val(), "cut at %d, boot %d", cut, boot)
						if cut%2 == 0 {
							eval(t, client, `r('INCR', 'orders'); r('INCR', 'orders')`)
							orders += 2
						}
					})
				}
			}
		})
	}
}

// commands encodes a list such as "MULTI,SET a 1".
func commands(list string) (file string) {
	for command := range strings.SplitSeq(list, ",") {
		words := strings.Fields(command)
		file += fmt.Sprintf("*%d\r\n", len(words))
		for _, word := range words {
			file += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
		}
	}
	return file
}

func TestWritesBehindAnOldTearAreKept(t *testing.T) {
	for name, c := range map[string][2]string{
		"in another database":       {"SELECT 0,MULTI,DEL a,SELECT 1,DEL b", "SELECT 0,SELECT 1,DEL b"},
		"torn twice":                {"SELECT 0,MULTI,DEL a,SELECT 0,DEL b,MULTI,DEL c", "SELECT 0,SELECT 0,DEL b"},
		"a tear over two databases": {"SELECT 0,MULTI,DEL a,SELECT 1,DEL b,SELECT 1,DEL c", "SELECT 0,SELECT 1,DEL c"},
		"a later Redis":             {"multi,SELECT 0,DEL a,SELECT 0,DEL b", "SELECT 0,DEL b"},
		"its transaction":           {"multi,SELECT 0,DEL a,multi,SELECT 0,DEL b,exec", "multi,SELECT 0,DEL b,exec"},
	} {
		for _, later := range []string{"", commands("SELECT 0,DEL z")} {
			dir := folderWith(t, false, commands(c[0]), later)
			mend(t, dir)
			require.Equal(t, commands(c[1]), firstFile(t, dir), name)
		}
	}
}

func TestWhatMayBeLaterWritesIsKeptAside(t *testing.T) {
	whole, torn := commands("SELECT 1,MULTI,DEL a,SELECT 0,DEL a,EXEC"), commands("MULTI,DEL b,SELECT 1,DEL b")
	dir := folderWith(t, false, whole+torn)
	mend(t, dir)
	require.Equal(t, whole, firstFile(t, dir))
	aside, err := dir.ReadFile(fmt.Sprintf(".torn-appendonly.aof.1.incr.aof-%d", len(whole)))
	require.NoError(t, err)
	require.Equal(t, torn, string(aside))
}

func TestDamageIsNotTakenForATear(t *testing.T) {
	write := commands("SELECT 0,DEL a")
	for _, files := range [][]string{{commands("MULTI") + "noise\r\n" + write}, {write + "*2\r\n$3", write}} {
		dir := folderWith(t, true, files...)
		require.Zero(t, mend(t, dir))
		require.Equal(t, files[0], firstFile(t, dir))
	}
}

func FuzzMendingTwiceChangesNothingMore(f *testing.F) {
	f.Add(commands("SELECT 0,MULTI,DEL a,SELECT 0,DEL b,MULTI,DEL c,EXEC")+"#TS:1\r\n*1\r\n$", false)
	f.Fuzz(func(t *testing.T, file string, marked bool) {
		dir := folderWith(t, marked, file)
		removed := mend(t, dir)
		require.Len(t, firstFile(t, dir), len(file)-int(removed))
		require.Zero(t, mend(t, dir))
	})
}
