package proc_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/proc"
)

func TestFieldsMatchWholeKeysOnly(t *testing.T) {
	f := proc.Fields("Name:\tNSpid: 9\nNSpid:\t812\t2\neventfd-count:     1f\nlock:\ta\nlock:\tb\n")
	require.Equal(t, "NSpid: 9", f.Text("Name"))
	require.Equal(t, 2, f.Int("NSpid"))
	require.EqualValues(t, 31, f.Number("eventfd-count", 16))
	require.Zero(t, f.Int("pid"))
	require.Equal(t, []string{"a", "b"}, f.Lines("lock:"))
}

func TestNameCannotShiftStatFields(t *testing.T) {
	name, fields, err := proc.ParseStat("7 (a) R (b) S" + strings.Repeat(" 1", proc.StatExitCode-4) + " 9\n")
	require.NoError(t, err)
	require.Equal(t, "a) R (b", name)
	require.EqualValues(t, 9, fields[proc.StatExitCode])
	_, _, err = proc.ParseStat("7 (cut short) S 1")
	require.Error(t, err)
}
