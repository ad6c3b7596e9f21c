package fleet

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/placement"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
)

// Apps describes apps that all have the same release. Its tags make it flags.
type Apps struct {
	Prefix   string `default:"app-" help:"Apps are named PREFIX and a number."`
	Folder   string `default:"examples/hello" type:"existingdir" help:"The apps' files."`
	Command  string `default:"node server.js" help:"The apps' web command."`
	Parallel int    `default:"32" help:"Deploys at once."`
	AtHome   bool   `help:"Deploy through the first three nodes, and make this machine's nodes the homes in turn. It needs far fewer connections."`
}

// homeEntries is more than one, since a node that shares its machine makes one app at a time.
const homeEntries = 3

// deployTries allows for a deploy that meets a shard on the move.
const deployTries = 8

// Register deploys the apps numbered from first up to end without starting them,
// through c's nodes in turn. It returns how many it made, and how many deploys had to be repeated.
func Register(ctx context.Context, c *dev.Cluster, apps Apps, first, end int, progress io.Writer) (made, repeats int64, err error) {
	var next, done, repeated atomic.Int64
	next.Store(int64(first))
	workers, ctx := errgroup.WithContext(ctx)
	entries := min(apps.Parallel, len(c.Nodes))
	if apps.AtHome {
		entries = min(entries, homeEntries)
	}
	var apis []*client.Client
	var digest string
	for _, node := range c.Nodes[:entries] {
		api := client.New(node.API, c.Token)
		defer api.Close()
		if digest, err = api.UploadFolder(ctx, apps.Folder, nil, nil); err != nil {
			return 0, 0, fmt.Errorf("upload %s: %w", apps.Folder, err)
		}
		apis = append(apis, api)
	}
	for worker := range min(apps.Parallel, end-first) {
		workers.Go(func() (err error) {
			api := apis[worker%entries]
			change := client.Change{NoStart: true, Code: &client.Code{Bundle: digest, Web: client.Shell(apps.Command)}}
			for i := next.Add(1) - 1; i < int64(end); i = next.Add(1) - 1 {
				name := fmt.Sprintf("%s%06d", apps.Prefix, i)
				if apps.AtHome {
					change.Home = c.Nodes[i%int64(len(c.Nodes))].Name
				}
				for try := 1; ; try++ {
					if _, err = api.Deploy(ctx, name, change, nil); err == nil {
						break
					}
					if try == deployTries || !wait.For(ctx, time.Second) {
						return fmt.Errorf("deploy %s: %w", name, err)
					}
					repeated.Add(1)
					fmt.Fprintf(progress, "deploying %s again: %v\n", name, err)
				}
				if count := done.Add(1); count%5000 == 0 {
					fmt.Fprintf(progress, "%d apps\n", count)
				}
			}
			return nil
		})
	}
	err = workers.Wait()
	return done.Load(), repeated.Load(), err
}

// Health counts apps by the state of their replicas.
type Health struct {
	Apps int `json:"apps"`
	// Short have a quorum but fewer than three replicas on nodes that are up, and
	// NoQuorum have not even that. Crowded have two on one machine.
	Short    int `json:"short"`
	NoQuorum int `json:"no_quorum"`
	Crowded  int `json:"crowded"`
	// Replicas is per node that is up.
	Replicas Spread `json:"replicas"`
	// Layout is the same for as long as no replica moves.
	Layout uint64 `json:"-"`
}

// Inspect lists the apps whose names have the prefix, and checks their replicas.
func Inspect(ctx context.Context, api *client.Client, prefix string) (h Health, _ error) {
	nodes, err := api.Nodes(ctx, client.NodeQuery{State: "up"})
	if err != nil {
		return h, err
	}
	apps, err := api.Apps(ctx, client.AppQuery{Paging: client.Paging{Prefix: prefix}})
	if err != nil {
		return h, err
	}
	index := map[string]int{}
	for i, n := range nodes {
		index[n.Name] = i
	}
	held := make([]float64, len(nodes))
	for _, a := range apps {
		var machines []string
		for _, name := range a.Replicas {
			if i, up := index[name]; up {
				held[i]++
				h.Layout += xxh3.HashString(a.Name + " " + name)
				machines = append(machines, nodes[i].Machine)
			}
		}
		slices.Sort(machines)
		switch {
		case 2*len(machines) <= len(a.Replicas):
			h.NoQuorum++
		case len(machines) < placement.Copies:
			h.Short++
		case len(slices.Compact(machines)) < placement.Copies:
			h.Crowded++
		}
	}
	h.Apps, h.Replicas = len(apps), spreadOf(held)
	return h, nil
}

// AwaitRepair inspects until no app that has a quorum is short of replicas.
func AwaitRepair(ctx context.Context, api *client.Client, prefix string, gap time.Duration, progress io.Writer) (Health, error) {
	for {
		h, err := Inspect(ctx, api, prefix)
		if err == nil && h.Short == 0 {
			return h, nil
		}
		fmt.Fprintf(progress, "%d of %d apps are short of replicas (error: %v)\n", h.Short, h.Apps, err)
		if !wait.For(ctx, gap) {
			return h, fmt.Errorf("wait for repair: %w", ctx.Err())
		}
	}
}

// AwaitRest inspects until no replica has moved between two looks. It also returns when it took the first of them.
func AwaitRest(ctx context.Context, api *client.Client, prefix string, gap time.Duration, progress io.Writer) (last Health, since time.Time, _ error) {
	for {
		h, err := Inspect(ctx, api, prefix)
		fmt.Fprintf(progress, "%s: replicas on a node: %+v (error: %v)\n", time.Now().Format(time.TimeOnly), h.Replicas, err)
		if err == nil && h == last {
			return h, since, nil
		}
		if last, since = h, time.Now(); !wait.For(ctx, gap) {
			return h, since, fmt.Errorf("wait for replicas to come to rest: %w", ctx.Err())
		}
	}
}
