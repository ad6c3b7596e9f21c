package service

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFolderOfModulesHoldsNoOtherLibraries(t *testing.T) {
	for _, test := range []struct {
		files []string
		want  string
	}{
		{[]string{"lib/plpgsql.so", "lib/libpqwalreceiver.so"}, "lib"},
		{[]string{"lib/postgresql/plpgsql.so", "lib/libpq.so.5"}, "lib/postgresql"},
		{[]string{"lib/plpgsql.so", "lib/libpq.so.5"}, ""},
	} {
		prefix := filepath.Join(t.TempDir(), "postgresql-17")
		for _, file := range test.files {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(prefix, file)), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(prefix, file), nil, 0o644))
		}
		if test.want != "" {
			test.want = filepath.Join(prefix, test.want)
		}
		require.Equal(t, test.want, PostgresModules(prefix+"/bin/postgres"), test.files)
	}
}
