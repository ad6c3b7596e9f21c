package host

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/jackc/pgx/v5"
	"github.com/moby/sys/reexec"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/examples"
	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/host/applog"
)

const patience = 60 * time.Second

func TestMain(m *testing.M) {
	if !reexec.Init() {
		m.Run()
		_ = os.RemoveAll(emptyDatabase.dir)
	}
}

// emptyDatabase spares most tests their own initdb.
var emptyDatabase struct {
	once sync.Once
	dir  string
}

// withDatabase puts a copy of an empty database on the stack's volume.
func (s *testStack) withDatabase() *testStack {
	copyTree := func(from, to string) {
		output, err := exec.Command("cp", "-a", from+"/pg", to).CombinedOutput()
		require.NoError(s.t, err, "%s", output)
	}
	emptyDatabase.once.Do(func() {
		maker := newStack(s.t, s.host, s.spec.BundleDir)
		require.NoError(s.t, maker.Ensure(s.context(), app.DB))
		proc := maker.running()[app.DB]
		proc.stop("it is a template")
		<-proc.gone
		var err error
		emptyDatabase.dir, err = os.MkdirTemp("", "tidewell-test")
		require.NoError(s.t, err)
		copyTree(maker.volume[app.DB], emptyDatabase.dir)
	})
	copyTree(emptyDatabase.dir, s.volume[app.DB])
	require.NoError(s.t, exec.Command("chown", "-R", fmt.Sprintf("%d:%[1]d", s.spec.ID.UID()), s.volume[app.DB]).Run())
	return s
}

// testStack plays the life cycle's part for one stack, with plain folders as volumes.
type testStack struct {
	*Instance
	t      testing.TB
	host   *Host
	spec   Spec
	volume map[app.Part]string

	spendMu sync.Mutex
	spent   map[app.Part]int // in the current instance
	refusal error            // what Spend answers
}

func newHost(t testing.TB, opts Options) *Host {
	opts.Dir, opts.PoolSize = cmp.Or(opts.Dir, t.TempDir()), cmp.Or(opts.PoolSize, 1)
	h, err := New(opts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	h.outbound.Dial = func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("this test has no world outside")
	}
	return h
}

func shell(script string) []string { return []string{"/bin/sh", "-c", script} }

func newStack(t testing.TB, h *Host, bundleDir string) *testStack {
	s := &testStack{t: t, host: h, volume: map[app.Part]string{}}
	s.spec = Spec{
		ID:        app.NewID("test"),
		Release:   app.Release{Version: 1, Web: shell("node server.js")},
		BundleDir: bundleDir,
		Volume:    func(_ context.Context, part app.Part, _ int) (string, error) { return s.volume[part], nil },
		Gate:      func(context.Context) error { return nil },
		Spend: func(_ context.Context, part app.Part) error {
			s.spendMu.Lock()
			defer s.spendMu.Unlock()
			s.spent[part]++
			return s.refusal
		},
	}
	for _, part := range app.Durable {
		s.volume[part] = t.TempDir()
		require.NoError(t, os.Chown(s.volume[part], s.spec.ID.UID(), s.spec.ID.UID()))
	}
	s.restart()
	t.Cleanup(func() {
		s.Kill()
		if t.Failed() {
			t.Logf("the stack's log:\n%s", s.logText())
		}
	})
	return s
}

func puppetStack(t testing.TB, opts Options) *testStack {
	return newStack(t, newHost(t, opts), "testdata/puppet").withDatabase()
}

func helloStack(t testing.TB, opts Options) *testStack {
	dir := filepath.Join(t.TempDir(), "hello")
	require.NoError(t, examples.UnpackHello(t.Context(), dir))
	return newStack(t, newHost(t, opts), dir).withDatabase()
}

// restart kills the instance, if any, and makes one from the spec.
func (s *testStack) restart() {
	if s.Instance != nil {
		s.Kill()
	}
	s.spent = map[app.Part]int{}
	var err error
	s.Instance, err = s.host.Start(s.spec)
	require.NoError(s.t, err)
}

// seal puts the stack to sleep, and leaves it without an instance that lives.
func (s *testStack) seal() Sealed {
	s.t.Helper()
	require.NoError(s.t, s.Freeze(s.context()))
	sealed, err := s.Save(s.context())
	require.NoError(s.t, err)
	s.Kill()
	require.Empty(s.t, s.pids(""), "a sleeping stack has no process")
	require.NoError(s.t, s.host.Prune(s.spec.ID, sealed))
	record, err := cbor.Marshal(sealed)
	require.NoError(s.t, err)
	s.spec.Sealed = Sealed{}
	require.NoError(s.t, cbor.Unmarshal(record, &s.spec.Sealed))
	return sealed
}

func (s *testStack) sleep() Sealed {
	s.t.Helper()
	sealed := s.seal()
	s.restart()
	return sealed
}

func (s *testStack) context() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return capture.WithFreezeTimer(ctx, capturetest.WithCalmTimeout)
}

func (s *testStack) dialer(part app.Part) func(context.Context, string, string) (net.Conn, error) {
	in := s.Instance
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return in.Dial(ctx, part) }
}

func (s *testStack) request(path, body string) (int, string) {
	s.t.Helper()
	client := http.Client{Timeout: patience, Transport: &http.Transport{DialContext: s.dialer(app.Web), DisableKeepAlives: true}}
	response, err := client.Post("http://app"+path, "text/plain", strings.NewReader(body))
	require.NoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(text)
}

// eval runs JavaScript in the puppet.
func (s *testStack) eval(script string) string {
	s.t.Helper()
	status, text := s.request("/", script)
	require.Equal(s.t, http.StatusOK, status, text)
	return text
}

type visits struct{ Memory, Cache, Database int }

// visit calls the hello app.
func (s *testStack) visit() (v visits) {
	s.t.Helper()
	status, text := s.request("/", "")
	require.Equal(s.t, http.StatusOK, status, text)
	require.NoError(s.t, json.Unmarshal([]byte(text), &v))
	return v
}

func (s *testStack) database() *pgx.Conn {
	s.t.Helper()
	config, err := pgx.ParseConfig("postgres://app@127.0.0.1/app?sslmode=disable")
	require.NoError(s.t, err)
	config.DialFunc = s.dialer(app.DB)
	conn, err := pgx.ConnectConfig(s.context(), config)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// redis runs one command on a connection of its own.
func (s *testStack) redis(args ...any) *redis.Cmd {
	client := redis.NewClient(&redis.Options{Dialer: s.dialer(app.Cache), MaxRetries: -1, DialTimeout: patience, ReadTimeout: patience})
	defer client.Close()
	return client.Do(s.context(), args...)
}

// run runs a script beside the app, and returns its status and all its output.
func (s *testStack) run(script string) (int, string) {
	s.t.Helper()
	var output bytes.Buffer
	status, err := s.Run(s.context(), RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell(script), Stdout: &output, Stderr: &output})
	require.NoError(s.t, err)
	return status, strings.TrimSpace(output.String())
}

func (s *testStack) mustRun(script string) string {
	s.t.Helper()
	status, output := s.run(script)
	require.Zero(s.t, status, "%s\n%s", script, output)
	return output
}

// pids lists the stack's processes whose command line contains text.
func (s *testStack) pids(text string) (pids []int) {
	entries, err := os.ReadDir("/proc")
	require.NoError(s.t, err)
	for _, entry := range entries {
		pid, notPID := strconv.Atoi(entry.Name())
		if info, err := entry.Info(); notPID == nil && err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == s.spec.ID.UID() {
			if line, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline"); strings.Contains(string(line), text) {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// crash kills a running part and waits until the instance has noticed.
func (s *testStack) crash(part app.Part) {
	proc := s.running()[part]
	require.NotNil(s.t, proc, "%s does not run", part)
	require.NoError(s.t, proc.cell.Init.Signal(syscall.SIGKILL))
	<-proc.gone
}

func (s *testStack) logText() string {
	var text strings.Builder
	require.NoError(s.t, s.host.Logs().Read(context.Background(), s.spec.ID, applog.Query{}, func(lines []applog.Line) error {
		for _, line := range lines {
			text.WriteString(line.Source + ": " + line.Text + "\n")
		}
		return nil
	}))
	return text.String()
}

func (s *testStack) requireOrigins(web, db, cache Origin) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) { // a part can answer just before its status says so
		parts := s.Parts()
		assert.Equal(t, []Origin{web, db, cache}, []Origin{parts[app.Web].Origin, parts[app.DB].Origin, parts[app.Cache].Origin}, "%+v", parts)
	}, 5*time.Second, time.Millisecond)
}

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waited in vain until %s", what)
	}
}
