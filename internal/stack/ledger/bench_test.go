package ledger_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
)

type loopback struct{ *peer.Transport }

func (l loopback) Send(to peer.ID, _ group.ID, payload []byte) {
	l.Transport.Send(to, "group", payload)
}

func (loopback) Dial(context.Context, peer.ID) (net.Conn, error) { return nil, errors.ErrUnsupported }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// twoPages is a volume batch that overwrites two blocks of one file.
func twoPages(fill byte) (batch []byte) {
	const version, setBlock, inode, blockBytes = 1, 2, 2, 4096
	batch = append(batch, version)
	for block := range byte(2) {
		batch = binary.AppendUvarint(append(batch, setBlock, inode, block), blockBytes)
		batch = append(batch, slices.Repeat([]byte{fill | 1}, blockBytes)...)
	}
	return batch
}

// BenchmarkCycle takes stacks through a wake, a commit, a seal and their replicas' rest, one phase at a
// time. It reports the CPU time of all three hosts, which share the real disk and talk over TLS on loopback.
func BenchmarkCycle(b *testing.B) {
	for _, atOnce := range []int{1, 16} {
		b.Run(fmt.Sprint("atOnce=", atOnce), func(b *testing.B) { benchmarkCycle(b, atOnce) })
	}
}

func benchmarkCycle(b *testing.B, atOnce int) {
	dir, tuning := b.TempDir(), core.DefaultTuning
	tuning.Linger = 3 * time.Second // outlasts the seals
	var hosts []*group.Host
	nodes := peertest.New(b, 3)
	for _, peers := range nodes {
		var set ledger.Set
		host, err := group.NewHost(group.Options{
			Dir: filepath.Join(dir, peers.Self().String()), Self: peers.Self(), Transport: loopback{peers}, Tuning: tuning,
			Open: func(id group.ID, dir string) (group.Machine, error) { return set.Open(app.ID(id), dir) },
		})
		require.NoError(b, err)
		peers.OnMessage("group", host.Receive)
		b.Cleanup(func() { _ = host.Close() })
		hosts = append(hosts, host)
	}
	for i := range b.N {
		require.NoError(b, hosts[0].Create(b.Context(), group.ID(fmt.Sprint(i)), []peer.ID{1, 2, 3}))
	}
	messages := func() (sum uint64) {
		for _, peers := range nodes {
			sum += peers.Stats().MessagesSent
		}
		return sum
	}
	phase := func(name string, step func(i int) error) {
		cpu, sent, waits := cpuTime(), messages(), make([]time.Duration, b.N)
		var steps errgroup.Group
		steps.SetLimit(atOnce)
		for i := range b.N {
			steps.Go(func() error {
				began := time.Now()
				defer func() { waits[i] = time.Since(began) }()
				return step(i)
			})
		}
		require.NoError(b, steps.Wait())
		time.Sleep(300 * time.Millisecond) // for the messages that follow
		b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), name+"-cpu-µs")
		b.ReportMetric(float64(messages()-sent)/float64(b.N), name+"-messages")
		if slices.Sort(waits); name == "claim" {
			b.ReportMetric(float64(waits[b.N/2].Microseconds()), "claim-p50-µs")
		}
	}
	logs, tenures := make([]*group.Handle, b.N), make([]*ledger.Tenure, b.N)
	for round := range 2 { // the second counts
		phase("claim", func(i int) (err error) {
			if logs[i], err = hosts[0].Open(group.ID(fmt.Sprint(i))); err != nil {
				return err
			}
			revision := logs[i].Machine().(*ledger.Machine).State().Revision
			tenures[i], err = ledger.Claim(b.Context(), logs[i], ledger.Activation{Owner: 1, Revision: revision, Nonce: uint64(round)})
			return err
		})
		phase("commit", func(i int) error {
			return errors.Join(<-tenures[i].VolumeLog(app.DB).Append(twoPages(byte(2*round))), tenures[i].Confirm(b.Context()))
		})
		phase("seal", func(i int) error {
			defer logs[i].Close()
			defer tenures[i].End(nil)
			return tenures[i].Commit(ledger.Record{Kind: ledger.KindSeal})
		})
		phase("rest", func(int) error {
			for slices.ContainsFunc(hosts, func(h *group.Host) bool { return h.Stats() != group.Stats{Held: b.N} }) {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		})
	}
}
