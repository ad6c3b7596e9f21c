package service

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"tidewell/internal/host/aof"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service/pinned"
)

// RedisVolumeBytes holds a full cache as commands, as much again appended, and the rewrite of both, with room to spare.
const RedisVolumeBytes = 8 << 30

// replayTimeout is how long a boot that reads the append-only file may go without working.
const replayTimeout = 5 * time.Minute

// DurableRedis describes a cache that evicts nothing, and answers only once its append-only file in
// sandbox.DataDir has each change. It boots from that file, which aof.Mend must see first.
func (p Programs) DurableRedis(readerPassword string) Service {
	s := p.redis(readerPassword, sandbox.DataDir, []pinned.Setting{
		{Name: "save", Value: ""},
		{Name: "appendonly", Value: "yes"},
		{Name: "appendfsync", Value: "always"},
		{Name: "no-appendfsync-on-rewrite", Value: "no"},
		{Name: "aof-use-rdb-preamble", Value: "yes"}, // commands cannot say that a stream's deleted message is pending
		{Name: "auto-aof-rewrite-percentage", Value: "100"},
		{Name: "auto-aof-rewrite-min-size", Value: "16mb"}, // so a small queue stays within what a volume gets of a full disk
	}, "-replicaof", "-slaveof") // a replica serves its master's keys before its file has them
	s.Argv = append(s.Argv, "--maxmemory-policy", "noeviction")
	s.BootTimeout, s.Replays = replayTimeout, true
	const tidy = "rm -f /data/temp-*.* /data/" + redisDataFile // what a crash or the app's SHUTDOWN SAVE has left
	return s.after(tidy + "; touch /data/" + aof.Marker + " || true")
}

// NewlyDurableRedis is a DurableRedis whose file begins afresh, with the keys that Redis left at its stop, if any.
func (p Programs) NewlyDurableRedis(readerPassword string) Service {
	s := p.DurableRedis(readerPassword)
	s.SeedFile = redisDataFile
	// The room is reserved first, so that a copy which cannot fit does not take the last of a disk.
	const seed = `fallocate -l "$(wc -c <$keys)" $file; cat $keys 1<>$file`
	return s.after("keys=/tmp/" + redisDataFile + " file=/data/appendonly.aof; rm -rf /data/*; if [ -f $keys ]; then " + seed + "; fi")
}

// FormerlyDurableRedis is a Redis that begins with the keys in a DurableRedis's file.
func (p Programs) FormerlyDurableRedis(readerPassword string) Service {
	s := p.Redis(readerPassword)
	s.Argv = append(s.Argv, "--appendonly", "yes", "--auto-aof-rewrite-percentage", "0")
	s.Settle = tellRedis("CONFIG SET appendonly no")
	s.BootTimeout, s.Replays = replayTimeout, true
	return s.after("ln -s /data/" + aof.Folder + " /tmp")
}

// RedisFileRemover describes a command that empties the cache's volume, but for what is kept aside.
func RedisFileRemover() Service { return redisChore("rm -rf /data/*") }

// RedisFileKeeper describes a command that keeps the append-only file aside, under a second name.
func RedisFileKeeper() Service {
	return redisChore("aside=$(mktemp -d /data/.aside-XXXXXX) && ln /data/" + aof.Folder + "/* $aside")
}

func redisChore(script string) Service {
	return Service{User: "redis", Limits: redisLimits, Argv: []string{"/bin/sh", "-c", script}, Env: envList(baseEnv()), Dir: sandbox.TempDir}
}

// after has a script run first, in the same process.
func (s Service) after(script string) Service {
	s.Argv = slices.Concat([]string{"/bin/sh", "-ec", script + `; exec "$@"`, s.User}, s.Argv)
	return s
}

func tellRedis(command string) func(net.Conn) error {
	return func(conn net.Conn) error {
		if _, err := io.WriteString(conn, command+"\r\n"); err != nil {
			return err
		}
		reply, err := bufio.NewReader(io.LimitReader(conn, 256)).ReadString('\n')
		if err == nil && reply[0] != '+' {
			return fmt.Errorf("%s: %s", command, strings.TrimSpace(reply))
		}
		return err
	}
}
