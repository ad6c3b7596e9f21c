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
	"tidewell/internal/host/service/pinned"
)

// RedisPort is where the cache listens on a stack's loopback.
const RedisPort = 6379

const redisDataFile, redisModuleFile = "dump.rdb", "pinned.so"

var redisLimits = sandbox.Limits{MemoryBytes: 2 << 30, Processes: 64}

var redisURL = fmt.Sprintf("redis://127.0.0.1:%d", RedisPort)

// RedisReader is the user as which the node reads the job queues and tends the file, whatever the app does to the default one.
const RedisReader = "tidewell"

// Redis describes a volatile cache. Its folder dies with it, so after a crash it finds no file
// with older values. It refuses to save, since that would keep nothing.
func (p Programs) Redis(readerPassword string) Service {
	s := p.redis(readerPassword, sandbox.TempDir, []pinned.Setting{{Name: "save", Value: ""}, {Name: "appendonly", Value: "no"}}, "-bgrewriteaof")
	s.Argv = append(s.Argv, "--maxmemory-policy", "volatile-lru", "--shutdown-on-sigterm", "save")
	// Either way it saves and exits in one step, so no write can come after the save.
	// An app can bar the request, and an earlier release's image does not save on the signal.
	s.AskToStop = askRedisToStop
	s.DataFile, s.DataDraft, s.SeedFile = redisDataFile, "temp-%d.rdb", redisDataFile
	return s
}

// redis describes what every cache has. Apps cannot change the fixed settings, and lack the denied commands.
func (p Programs) redis(readerPassword, dir string, fixed []pinned.Setting, denied ...string) Service {
	argv := append([]string{
		p.RedisServer,
		"--bind", "127.0.0.1", "--port", strconv.Itoa(RedisPort), "--tcp-keepalive", "0", "--protected-mode", "no",
		"--dir", dir, "--dbfilename", redisDataFile, "--maxmemory", "512mb",
		"--loadmodule", filepath.Join(sandbox.TempDir, redisModuleFile),
		"--hz", "4", // its idle ticks cost more than its wake. A blocked command's timeout is late by up to one
		"--loglevel", "warning",
		"--user", RedisReader, "on", ">" + readerPassword, "~*", "+@read", "+client|list", "+function|dump", "+select", "+info", "+acl|cat", "+bgrewriteaof",
		"+config|get", "+config|set", "&*.celery.pidbox", "+publish", "+brpop", "+del", "+zadd", "+eval",
		"--user", "default", "on", "nopass", "~*", "&*", "+@all", "-save", "-bgsave",
	}, denied...)
	for _, setting := range fixed {
		argv = append(argv, "--"+setting.Name, setting.Value)
	}
	return Service{
		User:   "redis",
		Limits: redisLimits,
		Argv:   argv,
		Env:    p.redisEnv(),
		Dir:    sandbox.TempDir,
		Files: func() map[string][]byte {
			return map[string][]byte{redisModuleFile: pinned.Module(fixed, ", which only Tidewell sets: see deploy --redis")}
		},
		Port:        RedisPort,
		Probe:       probeRedis,
		BootTimeout: time.Minute,
		StopSignal:  syscall.SIGTERM,
		StopTimeout: time.Minute,
	}
}

func (p Programs) redisEnv() []string {
	env := baseEnv()
	if prefix := filepath.Dir(filepath.Dir(p.RedisServer)); prefix != "/usr" && prefix != "/" {
		env["LD_LIBRARY_PATH"] = prefix + "/lib:" + prefix + "/lib/x86_64-linux-gnu" // of an unpacked package
	}
	return envList(env)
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

// EmptyRedis drops every key.
func EmptyRedis(conn net.Conn) error {
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.WriteString(conn, "FLUSHALL ASYNC\r\n"); err != nil {
		return err
	}
	reply, err := bufio.NewReader(io.LimitReader(conn, 256)).ReadString('\n')
	if err == nil && reply != "+OK\r\n" {
		return errors.New(strings.TrimSpace(reply))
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
