// Package metrics exports a node's figures to Prometheus. No label names an app,
// so the number of series does not grow with the fleet.
package metrics

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewell/internal/app"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/member"
	"tidewell/internal/front/proxy"
	"tidewell/internal/host"
	"tidewell/internal/stack"
)

const noWake = "none"

// Metrics collects one node's figures.
type Metrics struct {
	registry  *prometheus.Registry
	define    promauto.Factory
	requests  *prometheus.CounterVec
	waited    *prometheus.HistogramVec
	starts    *prometheus.CounterVec
	readBytes prometheus.Counter
	faults    prometheus.Counter
}

// New returns metrics with the counters that events feed. Watch adds the gauges.
func New() *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	define := promauto.With(prometheus.WrapRegistererWithPrefix("tidewell_", registry))
	m := &Metrics{
		registry: registry, define: define,
		requests: define.NewCounterVec(prometheus.CounterOpts{
			Name: "requests_total", Help: "Requests that entered at this node, by outcome.",
		}, []string{"outcome"}),
		waited: define.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_wait_seconds", Help: "Time to the app's response header, by the kind of wake waited for.",
			Buckets: []float64{.001, .005, .01, .025, .05, .1, .15, .25, .5, 1, 2.5, 5, 10},
		}, []string{"wake"}),
		starts: define.NewCounterVec(prometheus.CounterOpts{
			Name: "part_starts_total", Help: "Parts that came up for the first request of a wake, by origin.",
		}, []string{"part", "origin"}),
		readBytes: define.NewCounter(prometheus.CounterOpts{Name: "wake_read_bytes_total", Help: "Image bytes read for first requests."}),
		faults:    define.NewCounter(prometheus.CounterOpts{Name: "wake_faults_total", Help: "Page faults served for first requests."}),
	}
	m.startAtZero()
	return m
}

// startAtZero makes every series before its first event, which Prometheus would otherwise not see as a rise.
func (m *Metrics) startAtZero() {
	for _, outcome := range proxy.Outcomes {
		m.requests.WithLabelValues(string(outcome))
	}
	m.waited.WithLabelValues(noWake)
	for _, origin := range []host.Origin{host.FromImage, host.FromBoot} {
		m.waited.WithLabelValues(string(origin))
		for _, part := range app.Parts {
			m.starts.WithLabelValues(string(part), string(origin))
		}
	}
}

// Watch adds the figures that are read from the node at each scrape.
func (m *Metrics) Watch(c *cluster.Cluster, stacks *stack.Manager) {
	gauge := func(name, help string, read func() int) {
		m.define.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("replicas", "Stacks with a replica on this node.", func() int { return len(stacks.Held()) })
	gauge("stacks_awake", "Stacks that run on this node.", stacks.Awake)
	gauge("stacks_outdated", "Stacks at home on this node that wait to be renewed.", stacks.Outdated)
	gauge("forks", "Copies in the cluster with acknowledged writes that their app or shard lacks.", func() int { return len(c.Repair.Forks()) })
	gauge("stacks_short", "Stacks with a replica on this node, and fewer than three that are up.", func() int { return c.Repair.Risks().Short })
	gauge("stacks_in_one_zone", "Stacks with a replica on this node that the loss of one zone would stop.", func() int { return c.Repair.Risks().InOneZone })
	gauge("disk_free_bytes", "Room on this node's disk.", func() int { return int(c.DiskFree(c.Peers.Self())) })
	gauge("disk_short", "1 if this node's disk is short for its largest volume.", func() int {
		if c.Members.Self().Short {
			return 1
		}
		return 0
	})
	gauge("peer_connections", "Open connections to other nodes.", func() int { return c.Peers.Stats().Connections })
	gauge("nodes", "Nodes in the cluster, as this one knows.", c.Members.Count)
	gauge("nodes_down", "Nodes that gossip says are down.", func() (down int) {
		for _, node := range c.Members.All() {
			if node.Health != member.Up {
				down++
			}
		}
		return down
	})
	m.define.NewCounterFunc(prometheus.CounterOpts{Name: "peer_messages_total", Help: "Messages and calls sent to other nodes."}, func() float64 {
		stats := c.Peers.Stats()
		return float64(stats.MessagesSent + stats.CallsSent)
	})
}

// WatchChore adds the age of a chore's last round. The result is to be called at the end of each.
func (m *Metrics) WatchChore(name string) (finished func()) {
	var last atomic.Pointer[time.Time]
	finished = func() { last.Store(new(time.Now())) }
	finished()
	m.define.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "chore_age_seconds", Help: "Time since a chore of this node last finished a round, or since the node's start.", ConstLabels: prometheus.Labels{"chore": name},
	}, func() float64 { return time.Since(*last.Load()).Seconds() })
	return finished
}

// WatchArchive adds the archive's lag.
func (m *Metrics) WatchArchive(lag func() time.Duration) {
	m.define.NewGaugeFunc(prometheus.GaugeOpts{Name: "archive_lag_seconds", Help: "How long the oldest upload of this node has waited."}, func() float64 { return lag().Seconds() })
}

// WatchCertificates adds the count of those that should have been renewed.
func (m *Metrics) WatchCertificates(expiring func() int) {
	m.define.NewGaugeFunc(prometheus.GaugeOpts{Name: "certificates_expiring", Help: "Certificates in use here that should have been renewed."}, func() float64 { return float64(expiring()) })
}

// WatchDrain adds the log drain's losses.
func (m *Metrics) WatchDrain(dropped func() int64) {
	m.define.NewCounterFunc(prometheus.CounterOpts{Name: "log_drain_dropped_total", Help: "Lines that the log drain had no room for, or refused."}, func() float64 { return float64(dropped()) })
}

// ObserveRequest is proxy.Options.Observe.
func (m *Metrics) ObserveRequest(o proxy.Observation) {
	m.requests.WithLabelValues(string(o.Outcome)).Inc()
	if o.Outcome == proxy.Forwarded {
		m.waited.WithLabelValues(cmp.Or(o.Wake, noWake)).Observe(o.Waited.Seconds())
	}
}

// ObserveWake is stack.Options.OnWake.
func (m *Metrics) ObserveWake(wake stack.Wake) {
	for name, part := range wake.Parts {
		if part.Origin != "" && !part.Ready.Before(wake.Began) {
			m.starts.WithLabelValues(string(name), string(part.Origin)).Inc()
			m.readBytes.Add(float64(part.BytesRead))
			m.faults.Add(float64(part.Faults))
		}
	}
}

// Serve answers a scrape.
func (m *Metrics) Serve(w http.ResponseWriter, r *http.Request) error {
	promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}
