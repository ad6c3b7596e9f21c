package host

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/host/service"
)

// stackBesideStandIns has a database of the installed version, on a node whose PostgreSQL has those scripts for programs.
// In them, $real is the installed program of the same name.
func stackBesideStandIns(t *testing.T, scripts map[string]string) *testStack {
	installed, err := service.Programs{}.Find()
	require.NoError(t, err)
	bin, err := os.MkdirTemp("/var/tmp", "tidewell-test")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(bin) })
	require.NoError(t, os.Chmod(bin, 0o755))
	programs, err := os.ReadDir(installed.PostgresBin)
	require.NoError(t, err)
	for _, program := range programs {
		name := program.Name()
		script := "#!/bin/sh\nreal=" + filepath.Join(installed.PostgresBin, name) + "\n" + scripts[name] + "\nexec $real \"$@\"\n"
		require.NoError(t, os.WriteFile(filepath.Join(bin, name), []byte(script), 0o755))
	}
	return puppetStack(t, Options{Programs: service.Programs{PostgresBin: bin}})
}

func TestADatabaseThatIsLaterThanItsNodesPostgresIsSavedAndRestored(t *testing.T) {
	t.Parallel()
	s := stackBesideStandIns(t, map[string]string{
		"pg_dump":    `[ "$1" = --version ] && echo 'pg_dump (PostgreSQL) 14.1'; exit`,
		"pg_restore": `echo 'unsupported version' >&2; exit 1`,
	})
	var dump bytes.Buffer
	_, err := s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
}

// This psql speaks for a server of version 17, at which a session that lifts only the older timeouts is ended.
func TestADumpLiftsTheTransactionTimeoutOfAServerThatHasOne(t *testing.T) {
	t.Parallel()
	s := stackBesideStandIns(t, map[string]string{"psql": `
		case "$*" in *SERVER_VERSION_NUM*) echo 170002; exit ;; esac
		case ${PGOPTIONS:-} in
		*transaction_timeout=0*) PGOPTIONS=$(echo "$PGOPTIONS" | sed 's/-c transaction_timeout=0//g') ;;
		*statement_timeout=0*) echo 'terminating connection due to transaction timeout' >&2; exit 2 ;;
		esac`})
	_, err := s.DumpDatabase(s.context(), io.Discard, io.Discard)
	require.NoError(t, err)
}
