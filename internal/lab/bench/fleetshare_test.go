package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/report"
)

func parseFleetShare(flags ...string) (config Config, err error) {
	preset := kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if value := Preset([]string{report.FleetShare}, false, flag.Name); value != "" {
			return value, nil
		}
		return nil, nil
	})
	_, err = kong.Must(&config, kong.Resolvers(preset)).Parse(append([]string{report.FleetShare}, flags...))
	return config, err
}

func TestOnlyTheDefaultsAreTheWholeFleetShare(t *testing.T) {
	config, err := parseFleetShare()
	require.NoError(t, err)
	require.Empty(t, config.shortenedBy())
	config, err = parseFleetShare("--rounds=9", "--idle=30s")
	require.NoError(t, err)
	require.Equal(t, []string{"--idle=30s", "--rounds=9"}, config.shortenedBy())
	config, err = parseFleetShare("--rounds=5")
	require.NoError(t, err)
	f := &shareRun{run: newRun(config, &report.Report{}, nil)}
	f.cluster = &cluster{}
	f.noteTerms(time.Now())
	require.Empty(t, f.report.Terms.Shortened)
	require.Equal(t, []string{"2 of 5 rounds follow a boot, and not 2 of 8"}, f.report.Terms.Harder)
}

func TestFleetShareRefusesMachinesThatCouldNotMeet(t *testing.T) {
	const token = "--token=0123456789abcdef"
	for complaint, flags := range map[string][]string{
		"not among":     {"--machines=a,b,c", "--host=d", token},
		"three or more": {"--machines=a,b", "--host=a", token},
		"each once":     {"--machines=a,b,c,b", "--host=a", token},
		"one secret":    {"--machines=a,b,c", "--host=a", "--token=short"},
		"--time-limit":  {"--machines=a,b,c", "--host=a", token, "--time-limit=1m"},
		"new cluster":   {"--keep"},
	} {
		_, err := parseFleetShare(flags...)
		require.ErrorContains(t, err, complaint)
	}
}

func TestMachinesThatPlanAloneMakeTheFleetsLoad(t *testing.T) {
	config, err := parseFleetShare()
	require.NoError(t, err)
	for machines, wantHot := range map[int]int{3: 1, 11: 2, 30: 3, 48: 5} {
		nodes, pageLoads, hotTurns := make([]client.Node, machines), 0, map[int]bool{}
		for round := range config.Rounds {
			hot, latest := map[int]bool{}, time.Duration(0)
			for home := range machines {
				config.Seed = uint64(1 + round*machines + home)
				f := &shareRun{run: newRun(config, nil, nil), homes: []int{home}}
				f.cluster = &cluster{nodes: nodes}
				specs, _ := f.specs()
				for i, spec := range specs {
					require.GreaterOrEqual(t, spec.size.HeapMB, 512)
					require.Equal(t, 5*time.Minute, spec.timer)
					f.sleepers = append(f.sleepers, newStack(fmt.Sprint(i), spec, ""))
				}
				plan := f.planRound(round)
				require.Len(t, plan, 5)
				for _, a := range plan {
					if latest = max(latest, a.due); a.hot {
						hot[home], hotTurns[home] = true, true
						require.Less(t, a.due, 20*time.Second)
					}
					if a.requests == 6 {
						pageLoads++
					}
				}
			}
			require.Len(t, hot, wantHot)
			require.Less(t, latest, time.Minute)
			require.Greater(t, latest, 20*time.Second)
		}
		require.Equal(t, machines*5*8*30/100, pageLoads)
		require.Len(t, hotTurns, min(machines, 8*wantHot))
	}
}

func TestOnlyARushExcusesANewBoot(t *testing.T) {
	s := &stack{replicas: []string{"a", "b", "c"}}
	require.Equal(t, request{avoid: "d", mayBoot: true}, (&upset{avoid: "d"}).request(s, time.Time{}))
	require.Equal(t, request{avoid: "d", mayBeRenewed: true}, (&upset{avoid: "d", sparesOthers: true}).request(s, time.Time{}))
}
