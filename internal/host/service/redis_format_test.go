package service

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func formatOf(reply string) (string, error) {
	client, server := net.Pipe()
	defer client.Close()
	go func() {
		defer server.Close()
		_, _ = bufio.NewReader(server).ReadString('\n')
		_, _ = io.WriteString(server, "+OK\r\n"+reply)
	}()
	return AskRedisFormat(client, "password")
}

func FuzzAskRedisFormat(f *testing.F) {
	for reply, want := range map[string]string{
		"$10\r\n\x0a\x00checksum\r\n":          "REDIS0010",
		"$17\r\nlibrary\x50\x00checksum\r\n":   "VALKEY080",
		"-NOAUTH Authentication required.\r\n": "",
		"$-1\r\n":                              "",
	} {
		got, _ := formatOf(reply)
		require.Equal(f, want, got)
		f.Add(reply)
	}
	f.Fuzz(func(t *testing.T, reply string) {
		format, err := formatOf(reply)
		require.Equal(t, err != nil, format == "")
	})
}

func TestATrialOfRedisDiesWithItsNode(t *testing.T) {
	if server := os.Getenv("TRIED_REDIS"); server != "" {
		_, _ = Programs{RedisServer: server}.RedisLoads(t.Context(), "REDIS0010")
		return
	}
	dir := t.TempDir()
	require.NoError(t, unix.Mkfifo(dir+"/alive", 0o600))
	require.NoError(t, os.WriteFile(dir+"/script", []byte("#!/bin/sh\nexec 3>"+dir+"/alive\necho >&3\nexec sleep 60\n"), 0o644))
	// A file that this process has written may still be open in one of its forks, and could then not be run.
	node := exec.Command("/bin/sh", "-c", `install script server && exec "$0" -test.run="^$1\$"`, os.Args[0], t.Name())
	node.Dir, node.Env = dir, append(os.Environ(), "TRIED_REDIS="+dir+"/server", "TMPDIR="+dir)
	require.NoError(t, node.Start())
	alive, err := os.Open(dir + "/alive")
	require.NoError(t, err)
	defer alive.Close()
	_, err = alive.Read(make([]byte, 1))
	require.NoError(t, errors.Join(err, node.Process.Kill(), alive.SetReadDeadline(time.Now().Add(20*time.Second))))
	require.Error(t, node.Wait())
	_, err = alive.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
