package service

import (
	_ "embed"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewell/internal/host/sandbox"
)

// PostgresPort is where the database listens on a stack's loopback.
const PostgresPort = 5432

// The app's role and database. The role needs no password, because nothing but its
// own stack can reach the port.
const (
	PostgresUser     = "app"
	PostgresDatabase = "app"
)

// postgresFarewell is the message with which a client leaves.
const postgresFarewell = "X\x00\x00\x00\x04"

var databaseURL = fmt.Sprintf("postgresql://%s@127.0.0.1:%d/%s?sslmode=disable", PostgresUser, PostgresPort, PostgresDatabase)

//go:embed postgres_boot.sh
var postgresBootScript string

// postgresSettings are given at each boot, so they never depend on the volume's age.
// wal_level must keep its default: see journal/design/wal-level.md.
var postgresSettings = []string{
	"listen_addresses=127.0.0.1",
	"unix_socket_directories=",
	"log_line_prefix=",
	"log_checkpoints=off",

	// Less to save and rebuild: no replication launcher, no LLVM, no huge pages, and
	// statistics in the main shared memory instead of files in /dev/shm.
	"max_wal_senders=0",
	"max_logical_replication_workers=0",
	"jit=off",
	"huge_pages=off",
	"min_dynamic_shared_memory=8MB",

	// Every byte written is replicated, so write no zeros, reuse no old segment, and compress the whole pages in the WAL.
	"wal_init_zero=off",
	"wal_recycle=off",
	"wal_compression=lz4",
	// Before a recovery, one call commits the volume, in place of an fsync for each of a thousand files.
	"recovery_init_sync_method=syncfs",
	// A server that loses a process ends, so that every recovery is part of a boot.
	"restart_after_crash=off",
}

// Postgres describes the database. Its first boot makes the cluster.
// Unless a restore may be running, a boot removes what an interrupted one has left.
func (p Programs) Postgres(diskBytes int64, mayBeRestoring bool) Service {
	s := p.postgres("pg", PostgresPort, slices.Concat([]string{maxWALSetting(diskBytes)}, tlsSettings))
	s.Files = tlsFiles
	s.Env = append(s.Env, fmt.Sprint("MAY_BE_RESTORING=", mayBeRestoring))
	return s
}

// WithNewMajor has the first boot of a database make it in that version.
func (s Service) WithNewMajor(major int) Service {
	s.Env = append(slices.Clip(s.Env), "NEW_MAJOR="+strconv.Itoa(major))
	return s
}

// PreparePostgres describes a command that leaves in /data the cluster that first boots copy.
func (p Programs) PreparePostgres() Service { return p.postgres("prepared", 0, nil) }

// postgres describes the server of the cluster in a folder of the volume.
func (p Programs) postgres(cluster string, port int, moreSettings []string) Service {
	argv := []string{"/bin/sh", "-c", postgresBootScript, "boot", "-p", strconv.Itoa(port)}
	for _, setting := range slices.Concat(postgresSettings, p.preloadSettings(), moreSettings) {
		argv = append(argv, "-c", setting)
	}
	env := baseEnv()
	env["PATH"], env["TZ"], env["CLUSTER"] = p.PostgresBin+":"+SystemPath, "UTC", cluster
	return Service{
		User:        "postgres",
		Limits:      sandbox.Limits{MemoryBytes: 2 << 30, Processes: 256},
		Argv:        argv,
		Env:         envList(env),
		Dir:         sandbox.DataDir,
		Port:        port,
		Probe:       probePostgres,
		Rehearse:    rehearsePostgres,
		BootTimeout: 10 * time.Minute,
		StopSignal:  syscall.SIGINT, // a fast shutdown: it ends sessions, then checkpoints
		StopTimeout: time.Minute,
	}
}

// probePostgres logs in, because the port opens before recovery is over.
func probePostgres(conn net.Conn) error {
	refusal, err := logIn(conn, appLogin)
	const cannotConnectNow = "57P03"
	switch {
	case err == nil && refusal == nil:
		_, err = conn.Write([]byte(postgresFarewell))
	case err == nil && refusal.Code == cannotConnectNow: // after any other it serves, though the tenant has locked itself out
		err = fmt.Errorf("PostgreSQL says: %s", refusal.Message)
	}
	return err
}

// Checkpoint has the server write out all that has changed, so that a recovery need not repeat it.
func Checkpoint(conn net.Conn) error { return runSession(conn, appLogin, "CHECKPOINT") }

// Login is a way into the server.
type Login struct{ Role, Database string }

var appLogin = Login{PostgresUser, PostgresDatabase}

// FlushLogins are tried in turn. All databases share the WAL, and the app can set no limit on the last.
var FlushLogins = []Login{appLogin, {BackupRole, PostgresDatabase}, {PostgresUser, "template1"}}

// BackupRole has connections that the app cannot take. An old cluster may lack them, or the role.
const BackupRole = "backup"

// FlushLog has the server sync its asynchronous commits, by a synchronous one behind them. With none it writes nothing.
func FlushLog(conn net.Conn, as Login) error {
	return runSession(conn, as, `SET synchronous_commit = on; SET search_path = pg_catalog;
		SELECT pg_logical_emit_message(true, 'flush', '') WHERE pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()`)
}

func runSession(conn net.Conn, as Login, query string) error {
	refusal, err := logIn(conn, as)
	if err == nil && refusal == nil {
		refusal, err = exchange(conn, &pgproto3.Query{String: query})
	}
	if err == nil {
		_, err = conn.Write([]byte(postgresFarewell))
	}
	if refusal != nil {
		return fmt.Errorf("PostgreSQL says: %s", refusal.Message)
	}
	return err
}

func logIn(conn net.Conn, as Login) (refusal *pgproto3.ErrorResponse, err error) {
	return exchange(conn, &pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30,
		Parameters:      map[string]string{"user": as.Role, "database": as.Database},
	})
}

// exchange sends a message, and reads until the server is ready for the next or reports an error.
func exchange(conn net.Conn, message pgproto3.FrontendMessage) (*pgproto3.ErrorResponse, error) {
	client := pgproto3.NewFrontend(conn, conn)
	client.SetMaxBodyLen(1 << 16)
	client.Send(message)
	if err := client.Flush(); err != nil {
		return nil, err
	}
	for {
		answer, err := client.Receive()
		switch answer := answer.(type) {
		case nil:
			return nil, err
		case *pgproto3.ErrorResponse:
			return answer, nil
		case *pgproto3.ReadyForQuery:
			return nil, nil
		}
	}
}

// Session is what a PostgreSQL process is doing, as far as sleep is concerned.
type Session int

// The kinds of session.
const (
	NotASession Session = iota // the server's own processes
	Idle
	InTransaction // a statement runs, or a transaction is open
)

// ParseSession reads a process title, such as "postgres: app app 127.0.0.1(4711) idle".
func ParseSession(title string) Session {
	_, rest, found := strings.Cut(title, " 127.0.0.1(")
	if !found {
		return NotASession
	}
	_, activity, _ := strings.Cut(rest, ")")
	if strings.Trim(activity, " \x00") == "idle" {
		return Idle
	}
	return InTransaction
}

// RunsStatement reports whether a process title is of a session that waits for neither its client nor a lock.
func RunsStatement(title string) bool {
	return ParseSession(title) == InTransaction && !slices.ContainsFunc([]string{") idle", ") authentication", " waiting"},
		func(state string) bool { return strings.Contains(title, state) })
}

// IsHousekeeper reports whether a process title is of one whose work can as well go on after a wake.
func IsHousekeeper(title string) bool {
	return ParseSession(title) == NotASession && slices.ContainsFunc([]string{"checkpointer", "background writer", "autovacuum"},
		func(name string) bool { return strings.HasPrefix(title, "postgres: "+name) })
}
