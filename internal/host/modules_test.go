package host

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

func TestADatabaseWithNoCopyOfItsModulesKeepsThemThroughAnUpdate(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	installed := sharedFolder(t)
	require.NoError(t, os.Mkdir(installed+"/bin", 0o755))
	require.NoError(t, os.MkdirAll(installed+"/lib/unreadable.so", 0o755)) // so the copy fails, as on a short disk
	require.NoError(t, os.WriteFile(installed+"/bin/postgres", []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 99.0'\n"), 0o755))
	module := installed + "/lib/plpgsql.so"
	replaceFile(t, module, "old")
	s.Kill()
	s.host = newHost(t, Options{SharedDirs: []string{installed}, Programs: service.Programs{PostgresBin: installed + "/bin"}})
	s.restart()
	defer s.Kill()
	require.NoError(t, s.Ensure(s.context(), app.DB))
	require.NotContains(t, s.host.KeepModules(), installed+"/bin/postgres")

	replaceFile(t, module, "new")
	s.mustRun("true") // a new sandbox brings the stack's view up to date
	seen, err := os.ReadFile(fmt.Sprintf("/proc/%d/root%s", s.running()[app.DB].cell.Init.PID(), module))
	require.NoError(t, err)
	require.Equal(t, "old", string(seen))
}
