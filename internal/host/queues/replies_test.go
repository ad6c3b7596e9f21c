package queues_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/host/queues"
)

// readFromImpostor reads the queues from a server that gives one reply to every command but the greeting.
func readFromImpostor(ctx context.Context, reply string) error {
	_, err := queues.Read(ctx, func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			command := make([]byte, 4096)
			for n, err := theirs.Read(command); err == nil; n, err = theirs.Read(command) {
				if bytes.Contains(command[:n], []byte("hello")) || bytes.Contains(command[:n], []byte("auth")) {
					_, _ = io.WriteString(theirs, "-ERR unknown command\r\n")
				} else {
					_, _ = io.WriteString(theirs, reply)
					return
				}
			}
		}()
		return ours, nil
	}, "user", "password", queues.Workers{Count: 1, Since: time.Now()})
	return err
}

var oddReplies = []string{
	"*1152921504606846976\r\n", "*100000000\r\n", "*1\r\n$1000000000\r\n", "$9223372036854775807\r\n", "*-2\r\n",
	"*2\r\n$1\r\n0\r\n*100000000\r\n", "%100000000\r\n", "~100000000\r\n", "!1000000000\r\n", "|100000000\r\n", "\n",
}

func TestAReplyCannotChooseWhatTheNodeAllocates(t *testing.T) {
	for _, reply := range append(oddReplies, strings.Repeat("*1\r\n", 200_000), "+"+strings.Repeat("x", 1<<20)) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Error(t, readFromImpostor(t.Context(), reply), "%.40q", reply)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), "%.40q", reply)
	}
}

func FuzzReplies(f *testing.F) {
	for _, reply := range append(oddReplies, "*2\r\n$1\r\n0\r\n*1\r\n$8\r\na:b:meta\r\n", "*1\r\n$1\r\nx\r\n") {
		f.Add(reply)
	}
	f.Fuzz(func(t *testing.T, reply string) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_ = readFromImpostor(ctx, reply) // it must return
	})
}
