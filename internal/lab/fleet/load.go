package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

const (
	otherEntrances = 9 // beside this machine's nodes and its ward's
	judgeEvery     = 15 * time.Second
	loadDomain     = "localhost"
	examplesKept   = 3
)

// load deploys test stacks on the ward's nodes, loads them through the faults, and judges their history.
func (p *player) load(ctx context.Context, ward string) {
	t, path := p.times, p.historyPath()
	p.stage(ctx, "load (beside all other stages)", t.loadEnd().Add(t.Audit), func(ctx context.Context) error {
		nodes, err := p.api.Nodes(ctx, client.NodeQuery{State: "up"})
		if err != nil {
			return err
		}
		record, err := history.Create(path)
		if err != nil {
			return err
		}
		p.noteFaults(record)
		start := t.loadStart().Add(rand.N(t.Calm / 4)) // or every test stack would wake in one instant
		err = chaos.Run(ctx, p.entrances(nodes, ward), chaos.Options{
			Seed: uint64(slices.Index(t.Machines, ward)), StartAt: start, Duration: t.loadEnd().Sub(start),
			Stacks: 1, Resting: 2, Rate: p.Rate, Idle: time.Second, App: p.Witness, AuditWait: t.Audit, NoDrains: true,
		}, record, func(ctx context.Context, load chaos.Load) error {
			for going := true; going; going = wait.For(ctx, judgeEvery) {
				for _, name := range load.Stacks() {
					if status, err := p.api.Status(ctx, name); err == nil {
						record.Add(history.Entry{Placed: &history.Placed{Stack: name, Replicas: status.Replicas}})
					}
				}
				_ = p.judge(path) // the last call reports
			}
			return nil
		})
		return errors.Join(err, record.Close(), p.judge(path))
	})
}

// entrances has this machine's nodes first, since the deploys and the audit go through those.
func (p *player) entrances(nodes []client.Node, ward string) chaos.Cluster {
	cluster := chaos.Cluster{Token: p.Token, Domain: loadDomain}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	others := 0
	for _, n := range nodes {
		node := chaos.Node{Name: n.Name, HTTP: n.HTTP, API: n.API}
		if n.Machine == ward {
			cluster.Homes = append(cluster.Homes, node)
		}
		if n.Machine == p.opts.Host {
			cluster.Nodes = slices.Insert(cluster.Nodes, 0, node)
		} else if n.Machine == ward {
			cluster.Nodes = append(cluster.Nodes, node)
		} else if others++; others <= otherEntrances {
			cluster.Nodes = append(cluster.Nodes, node)
		}
	}
	return cluster
}

// noteFaults puts the faults into a history as they are planned, each with its slack.
func (p *player) noteFaults(record *history.Writer) {
	t := p.times
	for _, f := range t.faults() {
		end := f.start.Add(t.Outage + t.Slack)
		if f.kind == history.Wipe {
			end = t.loadEnd().Add(t.Audit)
		}
		planned := history.Fault{Kind: f.kind, Span: history.Span{Start: history.Time(f.start.UnixMicro()), End: history.Time(end.UnixMicro())}}
		for _, host := range f.hosts {
			for i := range p.nodesOn(host) {
				planned.Nodes = append(planned.Nodes, nodeName(host, i))
			}
		}
		record.Add(history.Entry{Fault: &planned})
	}
}

func (p *player) judge(path string) error {
	run, err := history.Load(path)
	if err != nil {
		return err
	}
	verdicts := check.Run(run).Brief(examplesKept)
	p.update(func(r *Record) { r.Verdicts = verdicts })
	return nil
}
