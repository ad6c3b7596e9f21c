//go:build long

package bench_test

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/report"
)

func TestMachinesPlayFleetShareInStep(t *testing.T) {
	network, token := fmt.Sprintf("127.%d.%d.", 1+mathrand.IntN(250), mathrand.IntN(250)), rand.Text()
	machines, pooled := []string{network + "1", network + "2", network + "3"}, &report.Report{}
	all, ctx := errgroup.WithContext(t.Context())
	results := make([]*report.Report, len(machines))
	for i, host := range machines {
		config := tinyShare(t)
		config.Machines, config.Host, config.Port, config.Token, config.CutOff = machines, host, 27900, token, true
		all.Go(func() (err error) { results[i], err = bench.Run(ctx, config, t.Output()); return err })
	}
	require.NoError(t, all.Wait())
	for _, one := range results {
		pooled.Add(one)
	}
	requireTwoRounds(t, pooled)
	require.Len(t, samplesOf(t, pooled, "one node is silent"), 3)
}
