package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
)

// Spread summarises one figure over nodes.
type Spread struct {
	Min    float64 `json:"min"`
	Median float64 `json:"median"`
	Mean   float64 `json:"mean"`
	Max    float64 `json:"max"`
}

func spreadOf(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	var sum float64
	for _, v := range values {
		sum += v
	}
	return Spread{values[0], values[len(values)/2], sum / float64(len(values)), values[len(values)-1]}
}

// Cost is what one node takes, as the kernel counts it.
type Cost struct {
	// ResidentMB counts the program's own pages in full, though nodes on one machine share them.
	ResidentMB  Spread `json:"resident_mb"`
	CPUPercent  Spread `json:"cpu_percent"` // of one core
	Connections Spread `json:"connections"`
	// Messages are TCP segments that carry data, sent on the connections still open at the end.
	MessagesPerS Spread `json:"messages_per_s"`
	BytesPerS    Spread `json:"bytes_per_s"`
	Descriptors  Spread `json:"descriptors"`
	Threads      Spread `json:"threads"`
}

// reading is one process at one moment.
type reading struct {
	at                   time.Time
	cpu                  time.Duration
	residentBytes        int
	threads, descriptors int
	sockets              map[string]*netlink.TCPInfo
}

// Sample measures nodes on this machine over a period. It does not talk to them.
func Sample(ctx context.Context, nodes []*dev.Node, period time.Duration) (Cost, error) {
	before, err := readAll(nodes)
	if err != nil {
		return Cost{}, err
	}
	if !wait.For(ctx, period) {
		return Cost{}, ctx.Err()
	}
	after, err := readAll(nodes)
	if err != nil {
		return Cost{}, err
	}
	spread := func(figure func(before, after reading) float64) Spread {
		values := make([]float64, len(nodes))
		for i := range values {
			values[i] = figure(before[i], after[i])
		}
		return spreadOf(values)
	}
	sent := func(counter func(*netlink.TCPInfo) float64) Spread {
		return spread(func(before, after reading) (total float64) {
			for name, socket := range after.sockets {
				if total += counter(socket); before.sockets[name] != nil {
					total -= counter(before.sockets[name])
				}
			}
			return total / after.at.Sub(before.at).Seconds()
		})
	}
	return Cost{
		ResidentMB:   spread(func(_, r reading) float64 { return float64(r.residentBytes) / 1e6 }),
		CPUPercent:   spread(func(a, b reading) float64 { return 100 * float64(b.cpu-a.cpu) / float64(b.at.Sub(a.at)) }),
		Connections:  spread(func(_, r reading) float64 { return float64(len(r.sockets)) }),
		MessagesPerS: sent(func(s *netlink.TCPInfo) float64 { return float64(s.Data_segs_out) }),
		BytesPerS:    sent(func(s *netlink.TCPInfo) float64 { return float64(s.Bytes_sent) }),
		Descriptors:  spread(func(_, r reading) float64 { return float64(r.descriptors) }),
		Threads:      spread(func(_, r reading) float64 { return float64(r.threads) }),
	}, nil
}

func readAll(nodes []*dev.Node) ([]reading, error) {
	connections := map[string]*netlink.TCPInfo{}
	for _, family := range []uint8{syscall.AF_INET, syscall.AF_INET6} {
		sockets, err := netlink.SocketDiagTCPInfo(family)
		if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
			return nil, fmt.Errorf("list sockets: %w", err)
		}
		for _, s := range sockets {
			if s.InetDiagMsg.State == netlink.TCP_ESTABLISHED && s.TCPInfo != nil {
				connections[fmt.Sprintf("socket:[%d]", s.InetDiagMsg.INode)] = s.TCPInfo
			}
		}
	}
	readings := make([]reading, len(nodes))
	for i, n := range nodes {
		var err error
		if readings[i], err = read(n.PID, connections); err != nil {
			return nil, fmt.Errorf("measure %s: %w", n.Name, err)
		}
	}
	return readings, nil
}

func read(pid int, connections map[string]*netlink.TCPInfo) (reading, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return reading{}, err
	}
	// The process's CPU clock counts nanoseconds; /proc has only hundredths of a second.
	const schedulerClock = 2
	var cpu unix.Timespec
	clockErr := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpu)
	stat, statErr := proc.Stat()
	targets, targetsErr := proc.FileDescriptorTargets()
	r := reading{
		at: time.Now(), cpu: time.Duration(cpu.Nano()), residentBytes: stat.ResidentMemory(),
		threads: stat.NumThreads, descriptors: len(targets), sockets: map[string]*netlink.TCPInfo{},
	}
	for _, target := range targets {
		if socket := connections[target]; socket != nil {
			r.sockets[target] = socket
		}
	}
	return r, errors.Join(clockErr, statErr, targetsErr)
}
