package service

import (
	"bufio"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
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
