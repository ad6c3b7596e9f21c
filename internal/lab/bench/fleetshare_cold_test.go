package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/lab/report"
	"tidewell/internal/user/dev"
)

func TestASleeperMustBeColdOnEveryMachineWhenItsRoundBegins(t *testing.T) {
	t.Parallel()
	addrs, err := dev.FreeAddrs(2)
	require.NoError(t, err)
	machines := make([]*shareRun, len(addrs))
	for i, addr := range addrs {
		m, err := openMeeting(addr, addrs)
		require.NoError(t, err)
		t.Cleanup(m.close)
		machines[i] = &shareRun{run: newRun(Config{shareSetting: &shareSetting{meeting: m}}, &report.Report{}, io.Discard)}
		machines[i].cluster = &cluster{local: []string{t.TempDir()}}
	}
	warm, late, sleepless := app.NewID(namePrefix+"warm"), app.NewID(namePrefix+"late"), app.NewID(namePrefix+"sleepless")
	var plan []shareArrival
	for _, id := range []app.ID{warm, late, sleepless} {
		plan = append(plan, shareArrival{arrival: arrival{stack: &stack{id: id}}})
	}
	// The second machine cannot empty its page cache of one replica, whose folder is a loop of links.
	paths := machines[1].local.Paths(warm)
	require.NoError(t, os.MkdirAll(paths[1], 0o755))
	require.NoError(t, os.Symlink(filepath.Dir(paths[0]), filepath.Dir(paths[0])))

	unready := []map[app.ID]error{{late: fmt.Errorf("at first %w", errNotCold), sleepless: errors.New("does not fall asleep")}, {}}
	plans := [][]shareArrival{plan, nil}
	require.NoError(t, each(t.Context(), indexes(2), 2, func(ctx context.Context, i int) error {
		_, _, err := machines[i].proveCold(ctx, plans[i], unready[i])
		return err
	}))
	require.ErrorContains(t, unready[0][warm], machines[1].local[0])
	require.NoError(t, unready[0][late])
	require.ErrorContains(t, unready[0][sleepless], "does not fall asleep")
}
