package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
)

const (
	seedCount       = 3
	zoneCount       = 3
	leastTokenBytes = 16
	joinTimeout     = 5 * time.Minute
)

// A machine's ports, from --port on.
const (
	peerPort = iota
	proxyPort
	apiPort
	securePort
	meetingPort
)

// shareSetting is what fleet-share needs in place before its nodes start.
type shareSetting struct {
	secureWay
	*meeting
}

func (c *FleetShare) addr(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(c.Port+port))
}

func (c *FleetShare) addrs(port int) (all []string) {
	for _, host := range c.Machines {
		all = append(all, c.addr(host, port))
	}
	return all
}

func (c *FleetShare) onSeparateMachines() bool {
	return len(c.Machines) > 0 && !slices.ContainsFunc(c.Machines, func(host string) bool {
		addr, _ := netip.ParseAddr(host)
		return addr.IsLoopback()
	})
}

// prepareShare sets c.shareSetting, which the caller closes, and has the nodes adapted to it.
func (c *Config) prepareShare() (err error) {
	dir := filepath.Join(c.Dir, "cluster")
	if err := os.Mkdir(dir, 0o755); err != nil {
		return fmt.Errorf("make the cluster's folder (remove an earlier run's, or use another --dir): %w", err)
	}
	setting := &shareSetting{secureWay: secureWay{addrs: map[string]string{}}, meeting: &meeting{}}
	certFile, keyFile := filepath.Join(dir, "wildcard.pem"), filepath.Join(dir, "wildcard.key")
	if setting.roots, err = writeWildcard(cmp.Or(c.Token, rand.Text()), certFile, keyFile); err != nil {
		return fmt.Errorf("make a certificate: %w", err)
	}
	secure := c.addrs(securePort)
	if len(c.Machines) == 0 {
		secure, err = dev.FreeAddrs(c.Nodes)
	} else {
		setting.meeting, err = openMeeting(c.addr(c.Host, meetingPort), c.addrs(meetingPort))
	}
	if err != nil {
		return err
	}
	c.shareSetting, c.adapt = setting, func(i int, n *dev.Node) {
		setting.addrs[n.HTTP] = secure[i]
		n.Argv = append(n.Argv, "--https", secure[i], "--tls-cert", certFile, "--tls-key", keyFile,
			"--machine", n.Name, "--zone", fmt.Sprint("zone", i%zoneCount), "--renew-within", c.RenewWithin.String())
		if withOwnUsr(n); c.isRolling() {
			withOwnKernel(n)
		}
	}
	return nil
}

// join starts this machine's node, and returns once it lists those of all machines as up.
func (c *cluster) join(ctx context.Context, config Config) (err error) {
	if err := c.findBinary(); err != nil {
		return err
	}
	host, index, secretFile := config.Host, slices.Index(config.Machines, config.Host), filepath.Join(c.options.Dir, "secret")
	n := &dev.Node{
		Name: host, Dir: filepath.Join(c.options.Dir, host),
		Peer: config.addr(host, peerPort), HTTP: config.addr(host, proxyPort), API: config.addr(host, apiPort),
	}
	n.Argv = append([]string{
		c.options.Binary, "node", "--name", n.Name, "--dir", n.Dir, "--peer", n.Peer, "--http", n.HTTP, "--api", n.API,
		"--join", strings.Join(config.addrs(peerPort)[:seedCount], ","), "--key-file", secretFile, "--token-file", secretFile,
	}, config.NodeFlags...)
	config.adapt(index, n)
	if err = os.WriteFile(secretFile, []byte(config.Token), 0o600); index == 0 {
		err = errors.Join(err, member.OrderFounding(n.Dir))
	}
	if err == nil {
		err = n.Start()
	}
	if err != nil {
		return err
	}
	c.own, c.local, c.api = &dev.Cluster{Token: config.Token, Nodes: []*dev.Node{n}}, []string{n.Dir}, client.New(n.API, config.Token)
	for deadline := time.Now().Add(joinTimeout); ; {
		up, err := c.api.Nodes(ctx, client.NodeQuery{State: "up"})
		if len(up) == len(config.Machines) {
			for _, other := range up {
				config.shareSetting.addrs[reachable(other.HTTP, other.Peer)] = config.addr(other.Name, securePort)
			}
			return nil
		}
		if !n.Running() || time.Now().After(deadline) || sleepUntil(ctx, time.Now().Add(3*settlePoll)) != nil {
			n.Kill()
			return errors.Join(fmt.Errorf("%s lists %d of %d nodes:\n%s", n.Name, len(up), len(config.Machines), n.LogTail()), err)
		}
	}
}
