package service

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/host/sandbox"
)

// RedisPort is where the cache listens on a stack's loopback.
const RedisPort = 6379

const redisDataFile = "dump.rdb"

// noAppendOnlyFolder is too long for a folder's name, so CONFIG SET appendonly yes fails, and the log
// quotes it. An ACL could only refuse all of CONFIG SET, which apps use for notifications and eviction.
var noAppendOnlyFolder = "the_cache_keeps_no_file" + strings.Repeat("_", 255)

var redisURL = fmt.Sprintf("redis://127.0.0.1:%d", RedisPort)

// RedisReader is the user as which the node reads the job queues, whatever the app does to the default one.
const RedisReader = "tidewell"

// Redis describes the cache. Its folder dies with it, so after a crash it finds no file
// with older values. It refuses to save, since that would keep nothing.
func (p Programs) Redis(readerPassword string) Service {
	env := baseEnv()
	if prefix := filepath.Dir(filepath.Dir(p.RedisServer)); prefix != "/usr" && prefix != "/" {
		env["LD_LIBRARY_PATH"] = prefix + "/lib:" + prefix + "/lib/x86_64-linux-gnu" // of an unpacked package
	}
	return Service{
		User:   "redis",
		Limits: sandbox.Limits{MemoryBytes: 2 << 30, Processes: 64},
		Argv: []string{
			p.RedisServer,
			"--bind", "127.0.0.1", "--port", strconv.Itoa(RedisPort), "--tcp-keepalive", "0", "--protected-mode", "no",
			"--save", "", "--appendonly", "no", "--dir", sandbox.TempDir, "--dbfilename", redisDataFile,
			"--user", "default", "on", "nopass", "~*", "&*", "+@all", "-save", "-bgsave", "-bgrewriteaof",
			"--user", RedisReader, "on", ">" + readerPassword, "~*", "+@read", "+client|list",
			"--stop-writes-on-bgsave-error", "no", // nothing can refuse CONFIG SET save, and its files may not fit
			"--shutdown-on-sigterm", "save",
			"--appenddirname", noAppendOnlyFolder,
			"--maxmemory", "512mb", "--maxmemory-policy", "volatile-lru",
			"--hz", "4", // its idle ticks cost more than its wake. A blocked command's timeout is late by up to one
			"--loglevel", "warning",
		},
		Env:         envList(env),
		Dir:         sandbox.TempDir,
		Port:        RedisPort,
		Probe:       probeRedis,
		BootTimeout: time.Minute,
		// Either way it saves and exits in one step, so no write can come after the save.
		// An app can bar the request, and an earlier release's image does not save on the signal.
		AskToStop:   askRedisToStop,
		StopSignal:  syscall.SIGTERM,
		StopTimeout: time.Minute,
		DataFile:    redisDataFile,
		DataDraft:   "temp-%d.rdb",
	}
}

func probeRedis(conn net.Conn) error {
	if _, err := io.WriteString(conn, "PING\r\n"); err != nil {
		return err
	}
	reply, err := bufio.NewReader(io.LimitReader(conn, 256)).ReadString('\n')
	if err == nil && strings.HasPrefix(reply, "-LOADING") {
		return errors.New("the cache is loading its data")
	}
	return err
}

// askRedisToStop asks for as long as a script keeps the server busy, which it says within 5 s.
func askRedisToStop(conn net.Conn) error {
	const longestSilence, askEvery = 10 * time.Second, 100 * time.Millisecond
	for replies := bufio.NewReader(conn); ; time.Sleep(askEvery) {
		_ = conn.SetDeadline(time.Now().Add(longestSilence))
		if _, err := io.WriteString(conn, "SHUTDOWN SAVE\r\n"); err != nil {
			return err
		}
		reply, err := replies.ReadSlice('\n')
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case !bytes.HasPrefix(reply, []byte("-BUSY")):
			return errors.Join(errors.New("the cache did not leave"), err)
		}
	}
}
