//go:build long

package seeding

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/host/service"
	"tidewell/test/harness"
)

const (
	oldApp = "05eb3e7:examples/reference/node/server.js"
	nobody = 65534
	// The app seeds 1,024 rows for each MB.
	seedMB, lastRow = 64, 64*1024 - 1
)

// The first reference app skipped its seeding if any row existed. No part of Tidewell runs here.
func TestTheOldAppLacksARowOnPlainPostgreSQL(t *testing.T) {
	for _, killed := range []bool{true, false} {
		t.Run(fmt.Sprint("killed=", killed), func(t *testing.T) {
			p := startPlain(t)
			if killed {
				first := p.startApp()
				go p.post("/seed")
				p.await(func() bool { return p.sql("SELECT 1 FROM items LIMIT 1") == "1" })
				require.NoError(t, first.Process.Kill())
				require.Error(t, first.Wait())
			}
			p.startApp()
			require.Contains(t, p.post("/seed"), "200 ")
			answer := p.post(fmt.Sprintf("/route/0?set=0&ids=0&key=0&nonce=1&row=%d", lastRow))
			t.Logf("%s rows; the last one gives %s", p.sql("SELECT count(*) FROM items"), answer)
			if killed {
				require.Equal(t, "500 TypeError: Cannot read properties of undefined (reading 'body')", answer)
			} else {
				require.Contains(t, answer, "200 ")
			}
		})
	}
}

// plain is PostgreSQL, Redis and the app as ordinary processes, with their sockets in one folder.
type plain struct {
	t             *testing.T
	dir, postgres string
}

func startPlain(t *testing.T) plain {
	programs, err := service.Programs{}.Find()
	require.NoError(t, err)
	source, err := exec.Command("git", "show", oldApp).Output()
	require.NoError(t, err)
	onSocket := strings.Replace(string(source), "Number(process.env.PORT)", "'app.socket'", 1)
	p := plain{t, harness.NodeApp(t, map[string]string{"server.js": onSocket}), filepath.Dir(programs.PostgresServers()[0])}
	require.NoError(t, os.Chown(p.dir, nobody, nobody))
	require.NoError(t, p.command(p.postgres+"/initdb", "-U", "app", "db").Run())
	p.start(p.postgres+"/postgres", "-D", "db", "-k", p.dir, "-h", "")
	p.start("redis-server", "--port", "0", "--unixsocket", "redis.socket", "--save", "")
	p.await(func() bool { return p.sql("SELECT 1") == "1" })
	return p
}

func (p plain) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(p.t.Context(), program, args...)
	cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	cmd.Env = []string{"PGHOST=" + p.dir, "PGUSER=app", "PGDATABASE=postgres", "REDIS_URL=" + p.dir + "/redis.socket",
		"SEED=1", "HEAP_MB=1", "CACHE_MB=1", fmt.Sprint("DB_MB=", seedMB)}
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	return cmd
}

func (p plain) start(program string, args ...string) *exec.Cmd {
	cmd := p.command(program, args...)
	require.NoError(p.t, cmd.Start())
	p.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

func (p plain) startApp() *exec.Cmd {
	require.NoError(p.t, os.RemoveAll(p.dir+"/app.socket"))
	cmd := p.start("node", "server.js")
	p.await(func() bool { return strings.HasPrefix(p.post("/ping"), "200 ") })
	return cmd
}

func (p plain) await(condition func() bool) {
	require.Eventually(p.t, condition, harness.Patience, 5*time.Millisecond)
}

// sql returns nothing if the query fails.
func (p plain) sql(query string) string {
	output, _ := p.command(p.postgres+"/psql", "-XqAtc", query).Output()
	return strings.TrimSpace(string(output))
}

// post returns the status and the body, or the error.
func (p plain) post(path string) string {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", p.dir+"/app.socket")
	}}
	response, err := (&http.Client{Transport: transport}).Post("http://app"+path, "", nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}
