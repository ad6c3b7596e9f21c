package dev

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewell/internal/client"
)

// registryDir holds a link to the cluster.json of each running dev cluster, named by
// its start time. It is not under a home folder, because sudo changes that.
func registryDir() string {
	return filepath.Join(cmp.Or(os.Getenv("TIDEWELL_RUN_DIR"), "/run/tidewell"), "dev")
}

// Register lets Find see the cluster, until the returned function is called.
func Register(clusterJSON string) (unregister func(), err error) {
	if uid, err := strconv.Atoi(os.Getenv("SUDO_UID")); err == nil {
		_ = os.Chown(clusterJSON, uid, -1) // so that client verbs work without sudo
	}
	link := filepath.Join(registryDir(), strconv.FormatInt(time.Now().UnixNano(), 10))
	if err := errors.Join(os.MkdirAll(registryDir(), 0o755), os.Symlink(clusterJSON, link)); err != nil {
		return nil, fmt.Errorf("register the cluster for client verbs: %w", err)
	}
	return func() { _ = os.Remove(link) }, nil
}

// registered returns the dev clusters on this machine that the caller may use, newest first.
func registered() []*Cluster {
	links, _ := filepath.Glob(filepath.Join(registryDir(), "*"))
	var clusters []*Cluster
	for _, link := range slices.Backward(links) {
		if c, err := Load(link); err == nil {
			clusters = append(clusters, c)
		}
	}
	return clusters
}

// Find returns a client of a running dev cluster: the one with a node at addr, or the
// newest if addr is empty.
func Find(addr string) (*client.Client, bool) {
	for _, c := range registered() {
		if addr == "" {
			if api, ok := c.Client(); ok {
				return api, true
			}
		} else if slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.API == addr }) {
			return client.New(addr, c.Token), true
		}
	}
	return nil, false
}
