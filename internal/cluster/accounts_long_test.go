//go:build long

package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/account"
	"tidewell/internal/front/token"
	"tidewell/internal/peer"
)

// It makes the reads of a customer's `ls`, but for the one call to each node that has a replica of that customer's.
func TestACustomersListingDoesNotGrowWithTheFleet(t *testing.T) {
	nodes := newNodesAlone(t, 3)
	start(nodes...)
	dir, ctx := nodes[0].Directory, t.Context()
	accounts, tokens := account.Store{Directory: dir}, token.Store{Directory: dir}
	signUp := func(name string, apps int) (secret string, _ error) {
		made := account.New(app.NewAccountID(name))
		for i := range apps {
			entry, err := dir.Claim(ctx, directory.App{ID: made.ID.NewApp(fmt.Sprintf("%s-%04d", name, i)), Replicas: []peer.ID{nodes[0].id()}})
			if err != nil {
				return "", err
			}
			made.Apps = append(made.Apps, entry.ID)
		}
		if err := accounts.Add(ctx, made); err != nil {
			return "", err
		}
		return tokens.Create(ctx, token.Grant{Name: token.NameIn(name, "owner"), Account: made.ID, Role: token.Reader})
	}
	customers := map[int]string{}
	for _, apps := range []int{20, account.MaxApps} {
		secret, err := signUp(fmt.Sprint("with-", apps), apps)
		require.NoError(t, err)
		customers[apps] = secret
	}
	for _, others := range []int{0, 10_000} {
		var signUps errgroup.Group
		signUps.SetLimit(64)
		for i := range others {
			signUps.Go(func() error { _, err := signUp(fmt.Sprint("other-", i), 4); return err })
		}
		require.NoError(t, signUps.Wait())
		for apps, secret := range customers {
			took := make([]time.Duration, 51)
			for i := range took {
				began := time.Now()
				grant, err := tokens.Lookup(ctx, secret)
				require.NoError(t, err)
				own, err := accounts.Get(ctx, grant.Account)
				require.NoError(t, err)
				found := accounts.Find(ctx, own.Apps)
				took[i] = time.Since(began)
				require.Len(t, slices.DeleteFunc(found, func(entry directory.App) bool { return len(entry.Replicas) == 0 }), apps)
			}
			slices.Sort(took)
			t.Logf("%d apps beside %d of %d other accounts: median %v, longest %v", apps, 4*others, others, took[len(took)/2], took[len(took)-1])
			require.Less(t, took[len(took)/2], 200*time.Millisecond)
		}
	}
}
