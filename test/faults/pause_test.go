package faults

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

const (
	pauseTime = 20 * time.Second
	// awake stands for a stack that is not going to sleep, and has a transaction, a stream and tunnels open.
	awake = "awake"
	// ghostNote is in each write that an old copy makes after its pause.
	ghostNote = "ghostghostghost"
)

// One node has a stack at each step, so they share one pause.
func TestDoubleActivation(t *testing.T) {
	t.Parallel()
	doubleActivation(t, append([]string{awake}, sleepSteps...))
}

// twin is a stack that comes to have an old, paused copy and a new one.
type twin struct {
	*tenant
	step     string
	slept    func() error // the result of the sleep that was paused
	outlets  *outlets     // of an awake stack
	oldCopy  []process
	before   view
	after    view
	newEpoch uint64
}

// doubleActivation pauses a node with one stack at each of the steps, wakes them elsewhere,
// and resumes it. The node stops itself at the last step; the other stacks are held at theirs.
func doubleActivation(t *testing.T, steps []string) (old *dev.Node, twins []*twin) {
	c := startCluster(t)
	old, other := c.Nodes[0], c.Nodes[1]
	for _, step := range steps {
		w := &twin{tenant: deployTenant(t, c, strings.ReplaceAll(step, ".", "-"), old), step: step}
		if step == awake {
			w.before = w.writeAndRead(other)
		} else {
			w.before = w.wakeOn(old, other) // leaves a standby with images that are out of date
		}
		w.oldCopy = w.processes(old)
		require.NotEmpty(t, w.oldCopy)
		twins = append(twins, w)
	}

	var traps []*harness.Trap
	for i, w := range twins {
		if w.step == awake {
			w.outlets = openOutlets(w.tenant, old, other)
			continue
		}
		action := "wait"
		if i == len(twins)-1 {
			action = "stop"
		}
		trap := c.Arm(old, w.step+"@"+w.name, action) // a stack that is held at one part goes on saving the others
		w.slept = w.sleepInto(trap, old)
		traps = append(traps, trap)
	}
	old.Signal(syscall.SIGSTOP)
	c.Eventually("the node has stopped", func() bool { return c.Live() != old })
	family := descendants(old.PID)
	signalAll(family, syscall.SIGSTOP)
	paused := time.Now()
	for _, trap := range traps {
		trap.Release()
	}

	// These wait in the old node's sockets, and are the first thing that it sees.
	var lateReads []func() (view, bool)
	for _, w := range twins {
		w.after, w.newEpoch = w.writeAndRead(other), c.Status(w.name).Epoch
		require.NotEqual(t, old, w.owner())
		lateReads = append(lateReads, w.beginRead(old))
		if w.outlets != nil {
			w.outlets.askAgain()
		}
	}
	time.Sleep(time.Until(paused.Add(pauseTime)))

	// The parts go first, so that their writes and answers are waiting when the node resumes.
	signalAll(family, syscall.SIGCONT)
	for _, w := range twins {
		if w.step == awake {
			c.Eventually("the old copy writes", func() bool {
				return slices.ContainsFunc(w.oldCopy, func(p process) bool { return p.name() == "ghost" })
			})
		}
	}
	old.Signal(syscall.SIGCONT)

	var checks sync.WaitGroup // they mostly wait, so they need no turn among the parallel tests
	for i, w := range twins {
		checks.Go(func() {
			t.Run(w.step, func(t *testing.T) {
				w.in(t)
				lateReads[i]()
				w.checkFenced(old, paused)
			})
		})
	}
	checks.Wait()
	return old, twins
}

// wakeOn has the stack sleep, and wake on its home with a write. A busy home offers the wake to the standby.
func (a *tenant) wakeOn(home, via *dev.Node) (got view) {
	a.t.Helper()
	a.sleep()
	a.Eventually(a.name+" wakes on "+home.Name, func() bool {
		a.awaitStandby()
		got = a.writeAndRead(via)
		owner := a.owner()
		if owner != home {
			a.t.Logf("%s woke on %s", a.name, owner.Name)
			a.Tidewell("move", a.name, home.Name)
		}
		return owner == home
	})
	return got
}

func (w *twin) checkFenced(old *dev.Node, paused time.Time) {
	t := w.t
	w.awaitEnd(w.oldCopy...)
	switch w.step {
	case awake:
		w.outlets.checkSilentSince(paused)
	case "sleep.proposed", "sleep.sealed":
		_ = w.slept() // the seal may have committed before the pause
	default:
		require.Error(t, w.slept(), "the old copy's seal was accepted")
		require.NotEqual(t, w.before.Boot, w.after.Boot, "an image ran that was never sealed")
	}
	require.Equal(t, w.after, w.read(old), "the new copy was disturbed")
	status := w.Status(w.name)
	require.Equal(t, w.newEpoch, status.Epoch)
	require.Equal(t, app.Awake, status.State)

	w.sleep()
	w.awaitRest(w.Nodes...)
	for _, n := range w.Nodes {
		for _, path := range glob(t, w.machineDir(n), "*", "blocks.*") {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.False(t, bytes.Contains(content, []byte(ghostNote)), "%s has a write of the old copy", path)
		}
	}
	require.Equal(t, w.after, w.read(old))
}

// outlets are the open ways out of an awake stack.
type outlets struct {
	*tenant
	streams []func() []int64 // each waits for a stream's end, and returns when its lines were made
	inTx    *pgconn.PgConn   // has an open transaction
	idle    *pgconn.PgConn
	redis   net.Conn
	answers []func() error
}

// openOutlets opens tunnels through the home, and a stream through each node.
func openOutlets(a *tenant, home, other *dev.Node) *outlets {
	o := &outlets{tenant: a, inTx: a.connectSQL(home), idle: a.connectSQL(home)}
	o.streams = append(o.streams, a.follow(home), a.follow(other))
	require.NoError(a.t, execSQL(a.Context(), o.inTx, "BEGIN; INSERT INTO tally VALUES (-2, 'never committed')"))
	var err error
	o.redis, err = a.API(home).Dial(a.Context(), a.name, app.Cache)
	require.NoError(a.t, err)
	a.t.Cleanup(func() { o.redis.Close() })
	require.NoError(a.t, askRedis(o.redis))

	// These two go on as soon as they have been paused, before the node can know better.
	const awaitPause = `DO $$ DECLARE began timestamptz; BEGIN
		LOOP began := clock_timestamp(); PERFORM pg_sleep(0.05); EXIT WHEN clock_timestamp() - began > '15 s'; END LOOP; END $$; `
	o.ask(a.connectSQL(home), awaitPause+"SELECT count(*) FROM tally")
	o.ask(a.connectSQL(home), awaitPause+"INSERT INTO tally VALUES (-3, repeat('ghost', 3))")
	return o
}

func (o *outlets) ask(conn *pgconn.PgConn, sql string) {
	ctx := o.t.Context()
	o.answers = append(o.answers, inBackground(func() error { return execSQL(ctx, conn, sql) }))
}

// askAgain sends a commit and reads down the tunnels of the paused node.
func (o *outlets) askAgain() {
	o.ask(o.inTx, "COMMIT")
	o.ask(o.idle, "SELECT count(*) FROM tally")
	o.answers = append(o.answers, inBackground(func() error { return askRedis(o.redis) }))
}

func (o *outlets) checkSilentSince(paused time.Time) {
	for i, answer := range o.answers {
		require.Error(o.t, answer(), "the old copy answered question %d", i)
	}
	for _, stream := range o.streams {
		require.LessOrEqual(o.t, slices.Max(stream()), paused.UnixMilli(), "the old copy's stream went on")
	}
}

func (a *tenant) connectSQL(via *dev.Node) *pgconn.PgConn {
	config, err := pgconn.ParseConfig("postgres://" + client.DatabaseName + "@127.0.0.1/" + client.DatabaseName + "?sslmode=disable")
	require.NoError(a.t, err)
	api := a.API(via)
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return api.Dial(ctx, a.name, app.DB) }
	conn, err := pgconn.ConnectConfig(a.Context(), config)
	require.NoError(a.t, err)
	a.t.Cleanup(func() { conn.Conn().Close() })
	return conn
}

// execSQL succeeds if the server sends any result.
func execSQL(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if len(results) > 0 && results[0].Err == nil {
		return nil
	}
	return err
}

func askRedis(conn net.Conn) error {
	if _, err := io.WriteString(conn, "ZCARD tally\r\n"); err != nil {
		return err
	}
	_, err := bufio.NewReader(conn).ReadString('\n')
	return err
}

// follow opens the app's stream and waits for its first line.
func (a *tenant) follow(via *dev.Node) func() []int64 {
	req, err := harness.NewRequest(a.t.Context(), via, http.MethodGet, a.name, "/stream", nil)
	require.NoError(a.t, err)
	resp, err := harness.HTTP.Do(req)
	require.NoError(a.t, err)
	require.Equal(a.t, http.StatusOK, resp.StatusCode)
	return inBackground(func() (madeAt []int64) {
		defer resp.Body.Close()
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			millis, _ := strconv.ParseInt(lines.Text(), 10, 64)
			madeAt = append(madeAt, millis)
		}
		return madeAt
	})
}
