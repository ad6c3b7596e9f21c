package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewell/examples"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
	"tidewell/internal/user/dev"
)

type devVerb struct {
	Nodes     int      `default:"3" help:"How many nodes to run."`
	Dir       string   `default:"/var/lib/tidewell/dev" type:"path" help:"Where the cluster keeps everything."`
	Port      int      `default:"8080" help:"The first node's proxy port; the others follow it."`
	Empty     bool     `help:"Do not deploy the example."`
	NodeFlags []string `arg:"" optional:"" help:"More flags for every node, after --."`
}

const (
	devStartTimeout = 2 * time.Minute
	devStopTimeout  = 30 * time.Second
	exampleName     = "hello"
)

func (v *devVerb) Validate() error {
	if v.Nodes < 1 || v.Nodes > 1000 {
		return fmt.Errorf("--nodes %d: use 1 to 1000", v.Nodes)
	}
	if v.Port < 1 || v.Port+v.Nodes > 65536 {
		return fmt.Errorf("--port %d: use 1 to %d", v.Port, 65536-v.Nodes)
	}
	return nil
}

func (v *devVerb) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find this program: %w", err)
	}
	if os.Geteuid() != 0 { // the nodes would say so too, but could not write their logs
		return host.Check(host.Options{Dir: v.Dir})
	}
	unlock, err := dev.Lock(v.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	starting, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := dev.Start(starting, dev.Options{Binary: binary, Dir: v.Dir, Nodes: v.Nodes, Port: v.Port, NodeFlags: v.NodeFlags})
	if err != nil {
		return err
	}
	defer func() {
		fmt.Println("Putting apps to sleep and stopping the nodes")
		stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), devStopTimeout)
		defer cancel()
		cluster.Stop(stopping)
	}()
	for _, node := range cluster.Nodes {
		fmt.Printf("%s  proxy %s  api %s  log %s\n", node.Name, node.HTTP, node.API, node.LogPath())
		go reportExit(ctx, node, node.Exited())
	}
	if !v.Empty {
		if err := deployExample(starting, client.New(cluster.Nodes[0].API, cluster.Token)); err != nil {
			return fmt.Errorf("deploy the example: %w", err)
		}
	}
	withdraw, err := cluster.Publish()
	if err != nil {
		return err
	}
	defer withdraw()
	fmt.Printf("The cluster is ready, and described in %s. Ctrl-C stops it.\n", filepath.Join(v.Dir, "cluster.json"))
	if !v.Empty {
		fmt.Printf("Try:\n  tidewell sleep %[1]s\n  curl -i http://%[1]s.localhost:%[2]d/\n", exampleName, v.Port)
	}
	<-ctx.Done()
	return nil
}

func reportExit(ctx context.Context, node *dev.Node, exited <-chan struct{}) {
	<-exited
	if ctx.Err() == nil {
		fmt.Printf("%s has stopped; see %s. Its argv in cluster.json starts it again.\n", node.Name, node.LogPath())
	}
}

// deployExample leaves an example from an earlier run as it is.
func deployExample(ctx context.Context, api *client.Client) error {
	if status, err := api.Status(ctx, exampleName); err == nil && status.Version > 0 {
		return nil
	}
	dir, err := os.MkdirTemp("", "tidewell-example")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := examples.UnpackHello(ctx, dir); err != nil {
		return err
	}
	return (&deployVerb{App: appArg{Name: exampleName}, Folder: dir}).Run(ctx, api)
}
