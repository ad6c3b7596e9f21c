package login

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	secret     = "0pen-sesame"
	askForTLS  = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	askForGSS  = "\x00\x00\x00\x08\x04\xd2\x16\x30"
	cancel     = "\x00\x00\x00\x10\x04\xd2\x16\x2epid.key."
	startup    = "\x00\x00\x00\x12\x00\x03\x00\x00user\x00app\x00\x00"
	myPassword = "p\x00\x00\x00\x10"
)

// What callers send, and what of it the server gets.
var (
	toPostgres = map[string]string{
		askForGSS + startup + myPassword + secret + "\x00query": startup + "query",
		askForTLS + startup + myPassword + secret + "\x00query": "",
		startup + myPassword + "0pen-sesamX\x00query":           "",
		startup + "query":             "",
		startup + "p\x00\x00\x00\x00": "",
		cancel + startup:              cancel,
		"\xff\xff\xff\xff":            "",
	}
	toRedis = map[string]string{
		"GET a\r\nauth " + secret + "\r\nGET b\r\n":                              "GET b\r\n",
		string(encodeCommand([]string{"AUTH", "default", secret})) + "GET b\r\n": "GET b\r\n",
		"hello 3 auth default " + secret + " setname a\r\n":                      string(encodeCommand([]string{"hello", "3", "setname", "a"})),
		"AUTH " + secret + " wrong\r\nHELLO 3 AUTH\r\nAUTH\r\n\r\nGET a\r\n":     "",
		"*1\r\n$-1\r\n": "",
		strings.Repeat("PING\r\n", maxLoginBytes) + "AUTH " + secret + "\r\nGET a\r\n": "",
	}
)

type recording struct {
	net.Conn
	sent io.Reader
}

func (r *recording) Read(p []byte) (int, error) { return r.sent.Read(p) }
func (*recording) Write(p []byte) (int, error)  { return len(p), nil }

func passed(sent string) (postgres, redis string) {
	conn := func() net.Conn { return &recording{sent: strings.NewReader(sent)} }
	all := func(from io.Reader, err error) string {
		if err != nil {
			return ""
		}
		got, _ := io.ReadAll(from)
		return string(got)
	}
	return all(Postgres(conn(), secret, true)), all(Redis(conn(), secret))
}

func TestOnlyWhatFollowsThePasswordPasses(t *testing.T) {
	for sent, want := range toPostgres {
		got, _ := passed(sent)
		require.Equal(t, want, got, "%.80q", sent)
	}
	for sent, want := range toRedis {
		_, got := passed(sent)
		require.Equal(t, want, got, "%.80q", sent)
	}
}

func FuzzNothingButACancelPassesWithoutThePassword(f *testing.F) {
	for _, seeds := range []map[string]string{toPostgres, toRedis} {
		for sent := range seeds {
			f.Add(sent)
		}
	}
	f.Fuzz(func(t *testing.T, sent string) {
		if postgres, redis := passed(sent); !strings.Contains(sent, secret) {
			require.Empty(t, redis)
			require.True(t, postgres == "" || postgres[4:8] == cancel[4:8])
		}
	})
}
