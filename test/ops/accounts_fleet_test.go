package ops

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
	"tidewell/internal/stack/usage"
	"tidewell/test/harness"
)

var (
	fleetApps  = flag.Int("fleet-apps", 400, "apps for BenchmarkACustomerInAFleet, with an account for every four")
	fleetNodes = flag.Int("fleet-nodes", 3, "its nodes")
)

// BenchmarkACustomerInAFleet registers real stacks, and logs the times of what customers and the operator then ask. Run it with -benchtime 1x.
func BenchmarkACustomerInAFleet(b *testing.B) {
	c, ctx := harness.Start(b, harness.Options{Nodes: *fleetNodes}), b.Context()
	folder := harness.Folder(b, map[string]string{"server.js": `require("http").createServer((_, r) => r.end()).listen(process.env.PORT)`})
	var via []*client.Client
	change := client.Change{Code: &client.Code{Web: []string{"node", "server.js"}}, NoStart: true}
	for _, n := range c.Nodes {
		var err error
		via = append(via, c.API(n))
		change.Code.Bundle, err = via[len(via)-1].UploadFolder(ctx, folder, nil, nil)
		require.NoError(b, err)
	}
	sizes := map[int]int{0: 20, 1: min(*fleetApps/4, 1000)}
	began := time.Now()
	signUps, signing := errgroup.WithContext(ctx)
	signUps.SetLimit(8)
	for i, left := 0, *fleetApps; i < *fleetApps/4; i++ {
		apps := min(left, max(sizes[i], 4))
		left -= apps
		signUps.Go(func() error {
			api := via[i%len(via)]
			made, err := api.CreateAccount(signing, client.NewAccount{Name: fmt.Sprint("a", i), AccountChange: client.AccountChange{Apps: new(1000)}})
			for n := 0; n < apps && err == nil; n++ {
				_, err = api.For(made.ID).Deploy(signing, fmt.Sprint("a", i, "-", n), change, nil)
			}
			return err
		})
	}
	require.NoError(b, signUps.Wait())
	b.Logf("registered in %v", time.Since(began))

	report := func(what string, times int, call func(context.Context) error) {
		took := make([]time.Duration, times)
		for i := range took {
			began := time.Now()
			require.NoError(b, call(ctx), what)
			took[i] = time.Since(began).Round(100 * time.Microsecond)
		}
		first := took[0]
		slices.Sort(took)
		fmt.Printf("%s: first %v, median %v, longest %v\n", what, first, took[times/2], took[times-1])
	}
	for i := range len(sizes) {
		name := fmt.Sprint("a", i)
		secret, err := via[0].CreateAccountToken(ctx, name, client.NewToken{Name: "admin", Role: token.Admin})
		require.NoError(b, err)
		admin, of := c.As(secret).API(c.Live()), fmt.Sprintf(" of %d apps", sizes[i])
		list := func(ctx context.Context) error {
			apps, err := admin.Apps(ctx, client.AppQuery{})
			require.Len(b, apps, sizes[i])
			return err
		}
		report("ls"+of, 51, list)
		report("the program's ls"+of, 11, func(context.Context) error { return c.As(secret).Command("ls").Run() })
		report("usage"+of, 5, func(ctx context.Context) error {
			_, err := admin.AccountUsage(ctx, name, usage.Window{}, "")
			return err
		})
		report("audit"+of, 11, func(ctx context.Context) error {
			_, err := admin.Audit(ctx, client.AuditQuery{Account: name})
			return err
		})
		time.Sleep(70 * time.Second) // the shards go to rest
		report("ls after a rest"+of, 1, list)
	}
	report("the whole audit's newest 1000", 3, func(ctx context.Context) error {
		_, err := via[0].Audit(ctx, client.AuditQuery{Limit: 1000})
		return err
	})
	wakes, err := via[0].Wakes(ctx, "")
	require.NoError(b, err)
	require.Empty(b, wakes)
}
