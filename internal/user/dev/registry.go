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

	"golang.org/x/sys/unix"

	"tidewell/internal/front/client"
)

// registryDir holds a link to the cluster.json of each running dev cluster, named by
// its start time. It is not under a home folder, because sudo changes that.
func registryDir() string {
	return filepath.Join(cmp.Or(os.Getenv("TIDEWELL_RUN_DIR"), "/run/tidewell"), "dev")
}

// Lock claims dir for this process, so that two dev runs never share nodes.
func Lock(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, fmt.Errorf("make the cluster's folder: %w", err)
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("open the cluster's folder: %w", err)
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = folder.Close()
		return nil, fmt.Errorf("another `tidewell dev` is using %s: stop it, or give this one its own --dir and --port", dir)
	}
	return func() { _ = folder.Close() }, nil
}

// Publish writes cluster.json and lets Find see the cluster, until withdraw is called.
func (c *Cluster) Publish() (withdraw func(), err error) {
	path := filepath.Join(c.opts.Dir, clusterFile)
	link := filepath.Join(registryDir(), strconv.FormatInt(time.Now().UnixNano(), 10))
	// The link comes first: a script may run a client verb as soon as it sees the file.
	if err := errors.Join(os.MkdirAll(registryDir(), 0o755), os.Symlink(path, link)); err != nil {
		return nil, fmt.Errorf("register the cluster for client verbs: %w", err)
	}
	if err := c.write(clusterFile); err != nil {
		return nil, errors.Join(err, os.Remove(link))
	}
	if uid, err := strconv.Atoi(os.Getenv("SUDO_UID")); err == nil {
		_ = os.Chown(path, uid, -1) // so that client verbs work without sudo
	}
	return func() { _, _ = os.Remove(link), os.Remove(path) }, nil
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
