package service

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// RedisFormat returns the mark with which a file of saved keys begins, such as REDIS0010.
func RedisFormat(file io.ReaderAt) string {
	mark := make([]byte, len("REDIS0010"))
	n, _ := file.ReadAt(mark, 0)
	return strings.ToValidUTF8(string(mark[:n]), "?")
}

// AskRedisFormat returns the format in which a running Redis would save its keys.
func AskRedisFormat(conn net.Conn, readerPassword string) (string, error) {
	const firstValkeyVersion = 80
	var trailer struct { // of any dump. That of the functions needs no key
		Version  uint16
		Checksum uint64
	}
	if _, err := fmt.Fprintf(conn, "AUTH %s %q\r\nFUNCTION DUMP\r\n", RedisReader, readerPassword); err != nil {
		return "", err
	}
	reply, length := bufio.NewReader(conn), 0
	if _, err := reply.ReadSlice('\n'); err != nil { // if the reader is refused, the default user asks
		return "", fmt.Errorf("AUTH: %w", err)
	}
	if _, err := fmt.Fscanf(reply, "$%9d\n", &length); err != nil {
		return "", fmt.Errorf("FUNCTION DUMP: %w", err)
	}
	_, err := reply.Discard(length - binary.Size(trailer))
	if err = cmp.Or(err, binary.Read(reply, binary.LittleEndian, &trailer)); err != nil {
		return "", fmt.Errorf("FUNCTION DUMP: %w", err)
	} else if trailer.Version >= firstValkeyVersion {
		return fmt.Sprintf("VALKEY%03d", trailer.Version), nil
	}
	return fmt.Sprintf("REDIS%04d", trailer.Version), nil
}

// RedisLoads reports whether the installed Redis boots from a file of that format. It tries one
// with no keys, since version numbers do not compare between Redis and its forks.
func (p Programs) RedisLoads(ctx context.Context, format string) (bool, error) {
	const endWithoutChecksum = "\xff\x00\x00\x00\x00\x00\x00\x00\x00"
	dir, err := os.MkdirTemp("", "tidewell-redis")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	if err := os.WriteFile(filepath.Join(dir, redisDataFile), []byte(RedisFormat(strings.NewReader(format))+endWithoutChecksum), 0o600); err != nil {
		return false, err
	}
	ctx, stop := context.WithTimeout(ctx, 20*time.Second)
	defer stop()
	server := exec.CommandContext(ctx, p.RedisServer, "--port", "0", "--unixsocket", "socket", "--save", "")
	server.Dir, server.Env = dir, p.redisEnv()
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // whose end would send that signal too
	defer runtime.UnlockOSThread()
	log, err := server.StdoutPipe()
	if err == nil {
		err = server.Start()
	}
	if err != nil {
		return false, err
	}
	defer func() { stop(); _ = server.Wait() }()
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(strings.ToLower(lines.Text()), "ready to accept connections") {
			return true, nil
		}
	}
	if ctx.Err() != nil {
		return false, errors.New("a trial of redis-server did not end in time")
	}
	return false, nil
}
