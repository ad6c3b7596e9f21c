package capture_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

func buildProbe(t testing.TB) string { return compile(t, "probe") }

// compile builds a C program of testdata where the tenant can run it.
func compile(t testing.TB, name string) string {
	path := filepath.Join(capturetest.Folder(t), name)
	output, err := exec.Command("cc", "-pthread", "-fexceptions", "-o", path, "testdata/"+name+".c").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func bootProbe(t testing.TB, mode string) *capturetest.Part {
	part := capturetest.Boot(t, "/", buildProbe(t), mode)
	require.Equal(t, "ready", part.Line())
	return part
}

// disturb does all that can happen to a part: a thaw, a dropped save, and sleeps.
func disturb(t *testing.T, part *capturetest.Part) {
	for range 2 {
		part.Freeze().Thaw()
		if part.Usage != nil {
			part.Usage.Forget()
			require.NoError(t, part.Survey(t.Context()))
		}
		frozen := part.Freeze()
		require.NoError(t, part.Save(frozen))
		frozen.Thaw()
		part.Cycle()
	}
}

// describe returns the lines of each task's file in the part's own /proc that match.
func describe(t *testing.T, part *capturetest.Part, file, pattern string) (lines []string) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/root/proc/[0-9]*/task/*/%s", part.Init.PID(), file))
	require.NoError(t, err)
	for _, path := range paths {
		if !strings.Contains(path, "/root/proc/1/") {
			text, err := os.ReadFile(path)
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
				continue // the builder, which has exited
			}
			require.NoError(t, err)
			lines = append(lines, regexp.MustCompile(pattern).FindAllString(string(text), -1)...)
		}
	}
	require.NotEmpty(t, lines)
	return lines
}

func TestSettingsAreKept(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "settings")
	const rights = `(?m)^(Uid|Gid|Groups|Cap...|NoNewPrivs):.*`
	before, rightsBefore := part.Ask(""), describe(t, part, "status", rights)
	require.Contains(t, before, "nice=19 policy=3 slack=123456")
	disturb(t, part)
	require.Equal(t, strings.Fields(before), strings.Fields(part.Ask("")))
	require.Equal(t, rightsBefore, describe(t, part, "status", rights))
}

func TestPendingSignalsKeepTheirOrderAndSiginfo(t *testing.T) {
	t.Parallel()
	want := bootProbe(t, "pending").Ask("")
	require.Contains(t, want, "34/-1/2/1 34/-1/2/2 34/-1/2/3")
	part := bootProbe(t, "pending")
	disturb(t, part)
	// A pending SIGCONT is sent again from outside, so it loses its sender.
	require.Equal(t, strings.Replace(want, "18/0/2/0", "18/0/0/0", 1), part.Ask(""))
}

func TestTimersGoOn(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "timers")
	require.Equal(t, "timer 3 value 42, hours 5 7", part.Ask(""))
	disturb(t, part)
	require.Equal(t, "timer 3 value 42, hours 5 7", part.Ask(""))
}

func TestRegistersAndSleepsAreKept(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "registers")
	for range 3 {
		disturb(t, part)
		require.Equal(t, "damage 0", part.Ask(""))
	}
}

func TestSessionsGroupsOrphansAndZombiesAreKept(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "family")
	const kinship = `(?m)^(Name|Pid|PPid|NSsid|NSpgid):.*|\(zombie\)`
	before := describe(t, part, "status", kinship)
	require.Len(t, before, 14*5+3)
	disturb(t, part)
	require.Equal(t, before, describe(t, part, "status", kinship))
	require.Equal(t, "700 f 9 pending=0 fresh=1", part.Ask(""))
}

func TestMappingsAreKept(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "memory")
	// Neighbours may merge, so this compares what each page is like.
	pages := func() map[uint64]string {
		like := map[uint64]string{}
		for _, entry := range describe(t, part, "smaps", `(?ms)^[0-9a-f]+-.*?VmFlags:.*?$`) {
			var start, end uint64
			_, err := fmt.Sscanf(entry, "%x-%x", &start, &end)
			require.NoError(t, err)
			_, flags, _ := strings.Cut(entry, "VmFlags:")
			kept := slices.DeleteFunc(strings.Fields(flags), func(flag string) bool { return strings.Contains("um uw ac lf sd", flag) })
			for ; start < end && !strings.Contains(entry, "tidewell-restore"); start += 4096 {
				like[start] = strings.Join(kept, " ")
			}
		}
		return like
	}
	require.Equal(t, "1 2 3 4 5 6 file=5 grew=200", part.Ask(""))
	before := pages()
	disturb(t, part)
	require.Equal(t, before, pages())
	require.Equal(t, "2 3 4 5 6 7 file=6 grew=400", part.Ask(""))
	part.Cycle()
	require.Equal(t, "3 4 5 6 7 8 file=7 grew=600", part.Ask(""))
}

func TestAScatteredHeapIsJoinedAndItsGapsStillFault(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "scattered")
	before := len(describe(t, part, "maps", `.+`))
	for round := range 12 {
		require.Equal(t, fmt.Sprint("sum 100, gaps 100, freed ", round), part.Ask(""))
		part.Cycle()
		if round%4 == 3 {
			disturb(t, part)
		}
	}
	require.Less(t, len(describe(t, part, "maps", `.+`)), before-60)
}
