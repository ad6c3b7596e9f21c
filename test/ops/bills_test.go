package ops

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/client"
	"tidewell/internal/stack/usage"
	"tidewell/test/harness"
)

func billOf(c *harness.Cluster, account string) (bill client.AccountUsage) {
	c.Eventually("there is a bill", func() bool {
		var err error
		bill, err = c.API(c.Live()).AccountUsage(c.Context(), account, usage.Window{}, "")
		return err == nil && !bill.Unconfirmed
	})
	return bill
}

func visitThroughAll(t *testing.T, c *harness.Cluster, name string) {
	for _, n := range c.Nodes {
		require.Equal(t, http.StatusOK, c.GetPatiently(n, name, "/").Status)
	}
}

func TestAnAccountIsBilledForItsDestroyedAppsAndExpiredForks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	admin, other := signUp(c, "acme"), signUp(c, "other")
	admin.Deploy("shop", serverFolder(t))
	admin.Deploy("blog", siteFolder(t))
	visitThroughAll(t, c, "shop")
	visitThroughAll(t, c, "blog") // which only the nodes' memory has
	admin.Tidewell("fork", "shop", "preview", "--ttl", "1s")
	admin.Tidewell("destroy", "blog", "--yes")
	other.Deploy("blog", siteFolder(t))
	admin.Refused("deploy", "broken", harness.Folder(t, map[string]string{"Procfile": "web: exit 3"}))
	c.Eventually("the fork expires", func() bool { return slices.Equal(listedApps(t, admin), []string{"shop"}) })
	admin.Sleep("shop")

	bill := billOf(admin, "acme")
	require.EqualValues(t, 6, bill.Total.Requests)
	require.Regexp(t, `^name,.*,destroyed\nblog,.*Z\nbroken,.*Z\npreview,.*Z\nshop,.*,$`, c.Tidewell("usage", "--account", "acme", "--csv"))
	require.Positive(t, bill.Apps[2].Total.CPUSeconds)
	require.Equal(t, app.Asleep, c.Status("shop").State)
	require.Zero(t, billOf(other, "other").Total.Requests)
	require.Regexp(t, `^APP .*\nblog .*\n\(total\) `, c.As(admin.Tidewell("tokens", "create", "few", "--role", "read", "--app", "bl*")).Tidewell("usage"))

	admin.Tidewell("destroy", "shop", "--yes")
	after := billOf(c, "acme").Total
	require.Equal(t, []any{bill.Total.Requests, bill.Total.Wakes, bill.Total.PeakDiskBytes}, []any{after.Requests, after.Wakes, after.PeakDiskBytes})
}

func TestADestroyThatIsCutAtAnyStepIsBilledOnce(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true})
	admin, folder := signUp(c, "acme"), siteFolder(t)
	var want int64
	for _, step := range []string{"destroy.owned", "destroy.sealed", "destroy.billed", "destroy.deleted"} {
		admin.Deploy("shop", folder)
		visitThroughAll(t, c, "shop")
		want += int64(len(c.Nodes))
		home := c.Owner("shop")
		trap := c.Arm(home, step, "kill")
		require.Error(t, admin.API(c.Others(home)[0]).Destroy(c.Context(), "shop"))
		require.True(t, trap.Fired(), step)
		c.Restart(home)
		require.Equal(t, want, billOf(c, "acme").Total.Requests, step)
		c.Eventually("the destroy ends", func() bool { return admin.Command("destroy", "shop", "--yes").Run() == nil })
		require.Equal(t, want, billOf(c, "acme").Total.Requests, step)
	}
}

func TestOldBooksAreSummedWhileTheBillIsRead(t *testing.T) {
	t.Parallel()
	const workers, each = 4, 60
	c, name := harness.Start(t, harness.Options{Nodes: 1}), strings.Repeat("a", 32) // long IDs fill the entry sooner
	admin := signUp(c, name).API(c.Live())
	digest, err := admin.UploadFolder(c.Context(), siteFolder(t), nil, nil)
	require.NoError(t, err)
	ctx := t.Context()
	var churn errgroup.Group
	for worker := range workers {
		churn.Go(func() error {
			site := fmt.Sprint(strings.Repeat("s", 62), worker)
			for range each {
				if _, err := admin.Deploy(ctx, site, client.Change{Code: &client.Code{Bundle: digest, Static: app.StaticPages}}, nil); err != nil {
					return err
				} else if _, err := harness.Send(ctx, c.Nodes[0], http.MethodGet, site, "/", ""); err != nil {
					return err
				} else if err := admin.Destroy(ctx, site); err != nil {
					return err
				}
			}
			return nil
		})
	}
	ended := make(chan error, 1)
	go func() { ended <- churn.Wait() }()
	for last := int64(0); len(ended) == 0; {
		now := billOf(c, name).Total.Requests
		require.GreaterOrEqual(t, now, last)
		last = now
	}
	require.NoError(t, <-ended)
	bill := billOf(c, name)
	require.EqualValues(t, workers*each, bill.Total.Requests)
	require.Equal(t, client.EarlierApps, bill.Apps[len(bill.Apps)-1].Name)
}

func TestAnAccountThatWentBackInTimeTakesItsLastOrderFromItsApps(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n, earlier := c.Nodes[0], harness.TempDir(t)
	signUp(c, "acme").Deploy("blog", siteFolder(t))
	shard := filepath.Join(n.Dir, "groups", string(directory.ShardOfKey("account/acme").Group()))
	for _, step := range []struct{ order, standing string }{{"suspend", "suspended"}, {"resume", "active"}} {
		copyWhileStopped(t, c, shard, earlier)
		c.Tidewell(step.order, "--account", "acme")
		copyWhileStopped(t, c, earlier, shard)
		c.Tidewell("recover", "--all", "--yes")
		require.Regexp(t, "acme +"+step.standing, c.Tidewell("accounts", "list"))
	}
	require.Equal(t, http.StatusOK, c.GetPatiently(n, "blog", "/").Status)
}

func TestAResumeThatMissedAnAppSuspendsNoAccountAgain(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n, earlier := c.Nodes[0], harness.TempDir(t)
	signUp(c, "acme").Deploy("blog", siteFolder(t))
	replica := filepath.Join(n.Dir, "groups", string(directory.GroupID(c.Status("blog").ID)))
	c.Tidewell("suspend", "--account", "acme")
	copyWhileStopped(t, c, replica, earlier)
	c.Tidewell("resume", "--account", "acme")
	copyWhileStopped(t, c, earlier, replica)

	c.Tidewell("recover", "--all", "--yes")
	require.Regexp(t, "acme +active", c.Tidewell("accounts", "list"))
	require.Equal(t, http.StatusOK, c.Get(n, "blog", "/").Status)
}
