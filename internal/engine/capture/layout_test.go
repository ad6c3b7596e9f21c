package capture_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
)

func bootLayout(t *testing.T, args ...string) *capturetest.Part {
	path := filepath.Join(capturetest.Folder(t), "layout")
	output, err := exec.Command("cc", "-o", path, "testdata/layout.c").CombinedOutput()
	require.NoError(t, err, "%s", output)
	part := capturetest.Boot(t, "/", append([]string{path}, args...)...)
	require.Equal(t, "ready", part.Line())
	return part
}

func TestARangeThatIsOpenedUpAcrossASleepIsOneMapping(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"halves", "thirds", "readonly"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, "ok", bootLayout(t, how).Ask(""), "without a sleep")
			part := bootLayout(t, how)
			part.Cycle()
			require.Equal(t, "ok", part.Ask(""))
		})
	}
}

func TestUntouchedTablesMayAddUpToMoreThanTheMachineHas(t *testing.T) {
	t.Parallel()
	part := bootLayout(t, "sparse")
	part.Cycle()
	require.Equal(t, "ok", part.Ask(""))
}

func TestATreeWithTooManyMappingsIsRefusedUnharmed(t *testing.T) {
	t.Parallel()
	part := bootLayout(t, "many")
	frozen := part.Freeze()
	var refusal *capture.Unsupported
	require.ErrorAs(t, part.Save(frozen), &refusal)
	require.Contains(t, refusal.What, "mappings")
	frozen.Thaw()
	require.Equal(t, "ok", part.Ask(""))
}

func TestAMappedFileIsKnownByItsContentAndNotItsTime(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{1, 513 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(capturetest.Folder(t), "table")
			install := func(content string, modified int64) {
				require.NoError(t, errors.Join(os.WriteFile(path+".new", []byte(content), 0o644), os.Truncate(path+".new", size),
					os.Chtimes(path+".new", time.Time{}, time.Unix(modified, 0)), os.Rename(path+".new", path)))
			}
			install("a", 1)
			part := bootLayout(t, "file", path)
			part.Sleep()
			install("b", 1)
			require.ErrorIs(t, failedRestore(t, part, part.RestoreOptions()), image.ErrUnusable)
			install("a", 2)
			part.Wake()
			require.Equal(t, "a", part.Ask(""))
		})
	}
}
