package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

func TestDirectory(t *testing.T) {
	nodes, ctx := newNodesAlone(t, 3), t.Context()
	start(nodes...)
	a, b := nodes[0].Directory, nodes[1].Directory

	t.Run("writes are conditional", func(t *testing.T) {
		first, err := a.Put(ctx, "k", []byte("1"), directory.Absent)
		require.NoError(t, err)
		_, err = b.Put(ctx, "k", []byte("2"), directory.Absent)
		require.ErrorIs(t, err, directory.ErrConflict)
		second, err := b.Put(ctx, "k", []byte("2"), first)
		require.NoError(t, err)
		require.ErrorIs(t, a.Delete(ctx, "k", first), directory.ErrConflict)
		got, err := a.Get(ctx, "k")
		require.NoError(t, err)
		require.Equal(t, directory.Entry{Key: "k", Value: []byte("2"), Version: second}, got)
		require.NoError(t, a.Delete(ctx, "k", second))
		_, err = b.Get(ctx, "k")
		require.ErrorIs(t, err, directory.ErrNotFound)
		_, err = a.Put(ctx, "k", make([]byte, directory.MaxValueBytes+1), directory.AnyVersion)
		require.ErrorContains(t, err, "a value 262144")
	})

	t.Run("racing claims have one winner", func(t *testing.T) {
		winners := make([]directory.App, 9)
		var claims sync.WaitGroup
		for i := range winners {
			claims.Go(func() {
				var err error
				winners[i], err = nodes[i%3].Directory.Claim(ctx, directory.App{ID: app.NewID("shop")})
				assert.NoError(t, err)
			})
		}
		claims.Wait()
		for _, winner := range winners {
			require.Equal(t, winners[0], winner)
		}
		require.NoError(t, a.Release(ctx, app.NewID("shop")), "a loser's release changes nothing")
		got, err := b.HintApp(ctx, "shop")
		require.NoError(t, err)
		require.Equal(t, winners[0].ID, got.ID)
		require.NoError(t, a.Release(ctx, got.ID))
		_, err = b.Lookup(ctx, "shop")
		require.ErrorIs(t, err, directory.ErrNotFound)
	})

	t.Run("lists page in order", func(t *testing.T) {
		var want, got []string
		var puts errgroup.Group
		puts.SetLimit(64)
		for i := range 700 {
			key := fmt.Sprintf("list/%04d", i)
			want = append(want, key)
			puts.Go(func() (err error) {
				for range 3 { // 64 shards electing at once on a busy disk can outlast one call's 10 s
					if _, err = a.Put(ctx, key, nil, directory.AnyVersion); !errors.Is(err, directory.ErrUnavailable) {
						break
					}
				}
				return err
			})
		}
		require.NoError(t, puts.Wait())
		for after := ""; ; after = got[len(got)-1] {
			page, err := b.List(ctx, "list/", after, 300)
			require.NoError(t, err)
			for _, e := range page {
				got = append(got, e.Key)
			}
			if len(page) < 300 {
				break
			}
		}
		require.Equal(t, want, got)
	})

	t.Run("without a quorum there are hints, but no denials or claims", func(t *testing.T) {
		nodes[2].stop()
		kept := nodes[0].deploy("kept")
		eventually(t, func(c *assert.CollectT) {
			_, err := a.Peek(ctx, directory.AppKey("kept")) // a hint would fall back on the leader
			require.NoError(c, err)
		})
		for _, n := range nodes[:2] { // a second write brings the first one's commit to both
			_, err := n.Directory.Claim(ctx, kept)
			require.NoError(t, err)
		}
		nodes[1].stop()
		got, err := a.HintApp(ctx, "kept")
		require.NoError(t, err)
		require.Equal(t, kept, got)

		var gaps directory.Gaps
		var names []string
		require.NoError(t, a.SurveyApps(ctx, &gaps, func(listed directory.App) { names = append(names, listed.ID.Name()) }))
		require.Equal(t, []string{"kept"}, names)
		require.Contains(t, gaps.Lacks("apps"), "the apps in 64 of the directory's 64 shards may be out of date")

		brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		defer cancel()
		var refusals sync.WaitGroup
		refusals.Go(func() {
			_, err := a.HintApp(brief, "never-deployed")
			assert.ErrorIs(t, err, directory.ErrUnavailable)
		})
		_, err = a.Claim(brief, directory.App{ID: app.NewID("new")})
		assert.ErrorIs(t, err, directory.ErrUnavailable)
		refusals.Wait()
	})
}
