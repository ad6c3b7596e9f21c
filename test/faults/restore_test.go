package faults

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestKillInARestoreReplacesAllOrNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Deploy("site", harness.Folder(t, map[string]string{
		"Procfile": "web: node site.js\n",
		"site.js": `const found = require("child_process").execSync("cd /data; test ! -e .tidewell-restore && ls -A; cat label");
require("http").createServer((_, response) => response.end(found)).listen(process.env.PORT);`,
	}), "--no-start")
	inData := func(script string) string { return c.Tidewell("run", "site", "--", "sh", "-ec", "cd /data; "+script) }
	label := func(text string) {
		c.SQL("site", "DROP TABLE IF EXISTS label; CREATE TABLE label AS SELECT '"+text+"'")
		inData("rm -f ./*; printf " + text + " > label; touch " + text)
	}
	backup := filepath.Join(harness.TempDir(t), "backup")
	label("saved")
	c.Tidewell("backup", "site", backup)

	for i, test := range []struct{ step, want string }{
		{"staged", "newer"}, {"pledge_data", "newer"}, {"commit_cluster", "saved"}, {"commit_cluster", "saved"}, {"swap_data", "saved"},
	} {
		label("newer")
		home := c.Owner("site")
		trap := c.Arm(home, "restore."+test.step, "kill")
		c.Refused("restore", "site", backup, "--yes")
		trap.Await()
		<-home.Exited()
		c.Restart(home)
		files := "label\n" + test.want + "\n" + test.want
		if i%2 == 0 { // either a boot or a command comes first
			require.Equal(t, files, c.GetPatiently(c.Live(), "site", "/").Body, test.step)
		}
		require.Equal(t, files, inData("test ! -e .tidewell-restore; ls -A; cat label"), test.step)
		require.Equal(t, test.want, c.SQL("site", "TABLE label"), test.step)
	}
}
