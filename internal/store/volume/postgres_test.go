package volume

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewell/internal/user/dev"
)

const nobody = 65534 // initdb needs a user with a name

func mountDatabase(t testing.TB, store *Store) *fixture {
	return mountWith(t, store, MountOptions{UID: nobody, QuotaBytes: 10 << 30, Overdraft: asDatabase})
}

// postgres is a real server on a folder.
type postgres struct {
	t       testing.TB
	dir     string
	port    string
	process *exec.Cmd
}

func newPostgres(t testing.TB, dir string, initFlags ...string) *postgres {
	p := &postgres{t: t, dir: dir, port: "5432"}
	p.run("initdb", append(initFlags, "-D", dir, "-A", "trust", "-U", "postgres", "--no-sync")...)
	t.Cleanup(p.kill)
	return p
}

func (p *postgres) command(program string, args ...string) *exec.Cmd {
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + program)
	require.NotEmpty(p.t, paths, "install PostgreSQL")
	cmd := exec.Command(paths[len(paths)-1], args...)
	cmd.Dir, cmd.Env = "/", []string{"PGHOST=127.0.0.1", "PGUSER=postgres", "PGPORT=" + p.port}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	return cmd
}

func (p *postgres) run(program string, args ...string) string {
	out, err := p.command(program, args...).CombinedOutput()
	require.NoError(p.t, err, "%s", out)
	return string(out)
}

func (p *postgres) start(flags ...string) {
	addrs, err := dev.FreeAddrs(1)
	require.NoError(p.t, err)
	_, p.port, _ = net.SplitHostPort(addrs[0])
	_ = unix.Unlink(filepath.Join(p.dir, "postmaster.pid"))
	p.process = p.command("postgres", append(flags, "-D", p.dir, "-k", "", "-h", "127.0.0.1", "-c", "dynamic_shared_memory_type=sysv")...)
	p.process.SysProcAttr.Cloneflags = unix.CLONE_NEWPID | unix.CLONE_NEWIPC // so that one signal ends it all
	require.NoError(p.t, p.process.Start())
	require.Eventually(p.t, func() bool { return p.command("pg_isready").Run() == nil }, patience, 10*poll)
}

func (p *postgres) kill() {
	if p.process != nil {
		_ = p.process.Process.Kill()
		_ = p.process.Wait()
		p.process = nil
	}
}

func (p *postgres) connect() *pgx.Conn {
	conn, err := pgx.Connect(p.t.Context(), "host=127.0.0.1 user=postgres sslmode=disable port="+p.port)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// The owner is cut off under load, and a replica that saw only the log takes over.
func TestPostgresKeepsEveryAcknowledgedRowOnAnotherReplica(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	owner := mountDatabase(t, openStore(t, t.TempDir(), Options{}))
	pg := newPostgres(t, owner.dir, "--wal-segsize=1", "--data-checksums")
	require.NoError(t, owner.Flush(ctx))
	pg.start()
	pg.run("pgbench", "-i", "-q")
	pg.run("psql", "-c", "create table acked (id bigint primary key, pad text)")

	var writers errgroup.Group
	var next atomic.Int64
	acked := make([][]int64, 4)
	for i := range acked {
		conn := pg.connect()
		writers.Go(func() error {
			for {
				id := next.Add(1)
				if _, err := conn.Exec(ctx, "insert into acked values ($1, $2)", id, fmt.Sprintf("%x", randomBytes(300))); err != nil {
					return err
				}
				acked[i] = append(acked[i], id)
			}
		})
	}
	pg.run("pgbench", "-c", "2", "-t", "100")
	pg.run("psql", "-c", "checkpoint")
	since := next.Load()
	require.Eventually(t, func() bool { return next.Load() > since+300 }, patience, poll)
	owner.log.fence()
	require.Error(t, writers.Wait())
	owner.Abort()
	pg.kill()

	replica := openStore(t, t.TempDir(), Options{})
	for i, batch := range owner.log.history() {
		require.NoError(t, replica.Apply(uint64(i+1), batch))
	}
	pg.dir = mountDatabase(t, replica).dir
	pg.start()
	for _, ids := range acked {
		var found int
		require.NoError(t, pg.connect().QueryRow(ctx, "select count(*) from acked where id = any($1)", ids).Scan(&found))
		require.Equal(t, len(ids), found)
	}
	pg.run("pg_amcheck", "--install-missing", "--heapallindexed")
}
