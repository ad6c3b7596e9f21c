package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/report"
	"tidewell/internal/user/dev"
)

const (
	farRoundTrip = 20 * time.Millisecond
	// farSettle outlasts the connections that starting and deploying have left open.
	farSettle = 35 * time.Second
	// farPause is as long as a reader takes between two clicks, at the least.
	farPause = time.Second
)

var errNoStranger = errors.New("no node is left that is new to a stack: use more --nodes or --stacks, or fewer --wakes")

// farWays are how a client reaches a sleeping stack.
var farWays = []farWay{{"by name", false, false}, {"by its own domain", true, false}, {"over HTTPS", true, true}}

type farWay struct {
	name           string
	domain, secure bool
}

// farSetting is what the far scenario needs in place before its nodes start.
type farSetting struct {
	*distance
	issuer *issuer
	secure map[string]string // a node's HTTPS address, by its name
}

// RunFar is Run for the far scenario. The process must have a network namespace of its own.
func RunFar(ctx context.Context, config Config, out io.Writer) (_ *report.Report, err error) {
	if config.API != "" || config.Keep {
		return nil, errors.New("far makes a network and a cluster of its own: leave out --api and --keep")
	}
	setting := &farSetting{secure: map[string]string{}}
	if setting.distance, err = newDistance(); err != nil {
		return nil, err
	}
	defer setting.close()
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("make --dir: %w", err)
	}
	trustFile := filepath.Join(config.Dir, "issuer.pem")
	defer os.Remove(trustFile)
	if setting.issuer, err = startIssuer(trustFile); err != nil {
		return nil, fmt.Errorf("start an issuer of certificates: %w", err)
	}
	defer setting.issuer.Close()
	addrs, err := dev.FreeAddrs(config.Nodes)
	if err != nil {
		return nil, err
	}
	config.farSetting, config.adapt = setting, func(i int, n *dev.Node) {
		setting.secure[n.Name] = addrs[i]
		n.Argv = slices.Concat(reroute(n.Argv), setting.issuer.nodeFlags,
			[]string{"--https", addrs[i], "--machine", n.Name, "--zone", fmt.Sprint("zone", i%3)})
	}
	return Run(ctx, config, out)
}

// farRun counts round trips in a row between nodes, as the slope of the wait from none to farRoundTrip.
type farRun struct {
	*run
	entries []*dev.Node // the one that was used longest ago is first
	knows   map[*stack][]string
	waitsMS map[string]map[time.Duration][]float64 // by series and round trip
}

func (r *run) far(ctx context.Context) error {
	f := &farRun{run: r, entries: slices.Clone(r.own.Nodes), knows: map[*stack][]string{}, waitsMS: map[string]map[time.Duration][]float64{}}
	rand.Shuffle(len(f.entries), func(i, j int) { f.entries[i], f.entries[j] = f.entries[j], f.entries[i] })
	stacks, err := f.prepare(ctx)
	if err != nil {
		return err
	}
	r.report.AddNote("far leaves images in the page cache")
	for i, timeIsUp := 0, r.timeIsUp(); i < r.Wakes && !timeIsUp(); i++ {
		pair := i / 2 // the same stack and way, near and far
		at, way := pair/len(farWays)%len(stacks), farWays[pair%len(farWays)]
		if err := f.takeTurn(ctx, stacks[at], way, time.Duration(i%2)*farRoundTrip); errors.Is(err, errNoStranger) && len(stacks) > 1 {
			stacks, i = slices.Delete(stacks, at, at+1), i-1
			continue
		} else if err != nil {
			return err
		}
		r.progress("far: wake %d of %d", i+1, r.Wakes)
	}
	for _, series := range []string{"a wake by name", "a wake by its own domain", "a wake over HTTPS", "awake, the next request", "awake, after a pause"} {
		if near, far := f.waitsMS[series][0], f.waitsMS[series][farRoundTrip]; len(near) > 0 && len(far) > 0 {
			r.report.AddFigure("far: "+series, "round trips", (middle(far)-middle(near))/milliseconds(farRoundTrip))
		}
	}
	return nil
}

func middle(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

func domainOf(s *stack) string { return s.name + ".shop.test" }

// prepare gives each stack a domain and a certificate, through its home, so that other nodes stay new to it.
func (f *farRun) prepare(ctx context.Context) ([]*stack, error) {
	specs := make([]spec, f.Stacks)
	for i := range specs {
		specs[i] = f.fullSize(i)
		specs[i].home = f.entries[i%len(f.entries)].Name
	}
	settled := time.Now().Add(farSettle)
	f.enterAtHome = true
	stacks, err := f.provide(ctx, specs)
	if err != nil {
		return nil, err
	}
	err = each(ctx, stacks, setupParallel, func(ctx context.Context, s *stack) error {
		if err := insist(ctx, func() error { return f.api.AddDomain(ctx, s.name, domainOf(s)) }); err != nil {
			return fmt.Errorf("give %s a domain: %w", s.name, err)
		}
		return insist(ctx, func() error {
			conn, err := f.dialTLS(ctx, f.node(s.home), domainOf(s))
			if err != nil {
				return fmt.Errorf("get a certificate for %s: %w", s.name, err)
			}
			return conn.Close()
		})
	})
	if err == nil {
		err = f.train(ctx, stacks, 0, func(s *stack) []visit { return []visit{usualVisit(s)} })
	}
	if err != nil {
		return nil, err
	}
	return stacks, sleepUntil(ctx, settled)
}

func (f *farRun) node(name string) *dev.Node {
	return f.own.Nodes[slices.IndexFunc(f.own.Nodes, func(n *dev.Node) bool { return n.Name == name })]
}

func (f *farRun) dialTLS(ctx context.Context, entry *dev.Node, host string) (net.Conn, error) {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: f.farSetting.issuer.roots, ServerName: host}}
	return dialer.DialContext(ctx, "tcp", f.farSetting.secure[entry.Name])
}

// stranger returns a node that has not served the stack, holds no replica of it, and has no connection with its home. In a large fleet nearly all are so.
func (f *farRun) stranger(ctx context.Context, s *stack) (*dev.Node, error) {
	var status client.Status
	if err := insist(ctx, func() (err error) { status, err = f.api.Status(ctx, s.name); return err }); err != nil {
		return nil, err
	}
	home := f.node(status.Owner)
	f.knows[s] = append(f.knows[s], status.Replicas...)
	for i, entry := range f.entries {
		if slices.Contains(f.knows[s], entry.Name) || entry == f.own.Nodes[len(f.own.Nodes)-1] { // which serves the API
			continue
		}
		there, err := hasDialled(entry.PID, home.Peer)
		back, backErr := hasDialled(home.PID, entry.Peer)
		if err := errors.Join(err, backErr); err != nil {
			return nil, fmt.Errorf("read the nodes' connections: %w", err)
		} else if !there && !back {
			f.knows[s], f.entries = append(f.knows[s], entry.Name), append(slices.Delete(f.entries, i, i+1), entry)
			return entry, nil
		}
	}
	return nil, errNoStranger
}

func (f *farRun) takeTurn(ctx context.Context, s *stack, way farWay, roundTrip time.Duration) error {
	if err := errors.Join(f.seal(ctx, s), sleepUntil(ctx, time.Now().Add(f.Rest))); err != nil { // images stay in the page cache: the disk would only add noise
		return err
	}
	entry, err := f.stranger(ctx, s)
	if err != nil {
		return err
	}
	host, transport := s.host, &http.Transport{}
	defer transport.CloseIdleConnections()
	if way.domain {
		host = domainOf(s)
	}
	if way.secure {
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return f.dialTLS(ctx, entry, host) }
	}
	measure := func(series string, wakes bool) {
		how := request{due: time.Now(), wakes: wakes, send: func(ctx context.Context, what realapp.Request) (response, error) {
			return send(ctx, transport, entry.HTTP, host, what)
		}}
		sample := f.visit(ctx, s, usualVisit(s), how)
		f.record(fmt.Sprintf("far: %s, %v apart", series, roundTrip), s, sample)
		if f.waitsMS[series] == nil {
			f.waitsMS[series] = map[time.Duration][]float64{}
		}
		if sample.Miss != "" {
			sample.WaitMS = milliseconds(requestTimeout)
		}
		f.waitsMS[series][roundTrip] = append(f.waitsMS[series][roundTrip], sample.WaitMS)
	}
	f.farSetting.roundTrip.Store(int64(roundTrip))
	defer f.farSetting.roundTrip.Store(0)
	measure("a wake "+way.name, true)
	measure("awake, the next request", false)
	if way.domain {
		return ctx.Err()
	}
	err = sleepUntil(ctx, time.Now().Add(farPause))
	measure("awake, after a pause", false)
	return err
}
