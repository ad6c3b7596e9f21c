package bench

import (
	"context"
	"errors"
	"os"
	"time"

	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/operator"
	"tidewell/internal/user/dev"
)

// drainTime lets the requests arrive that were sent to a node before it left the clients' list.
const drainTime = 500 * time.Millisecond

func kernelFile(n *dev.Node) string { return n.Dir + ".kernel" }

// withOwnKernel gives a node a /dev/shm and a kernel's build name of its own, so that its restart is a reboot.
func withOwnKernel(n *dev.Node) {
	script := `[ -e "$0" ] || echo '#1 SMP' >"$0"; mount -t tmpfs shm /dev/shm && mount --bind "$0" /proc/sys/kernel/version && exec "$@"`
	n.Argv = append([]string{"unshare", "--mount", "sh", "-c", script, kernelFile(n)}, n.Argv...)
}

func (f *rollingRun) patchKernels(ctx context.Context) error {
	defer func() { f.pids = f.local.PIDs() }()
	roll := operator.Roll{Binary: f.options.Binary, Cluster: f.own, Via: f.own.Nodes[0], Dir: f.options.Dir, Purpose: "reboot", Flags: []string{"--reboot"}}
	return roll.Run(ctx, func(n *dev.Node) error { return f.reboot(ctx, n) })
}

// reboot takes a node off the clients' list meanwhile, as the manual says of a load balancer.
func (f *rollingRun) reboot(ctx context.Context, n *dev.Node) error {
	f.say("%s reboots", n.Name)
	f.away.Store(&n.Name)
	defer f.away.Store(nil)
	if err := sleepUntil(ctx, time.Now().Add(drainTime)); err != nil {
		return err
	}
	stopping, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	asked := time.Now()
	n.Stop(stopping)
	f.report.AddFigure("a node's stop", "s", time.Since(asked).Seconds())
	back := time.Now().Add(f.Reboot)
	_, _ = machine.Evict([]string{n.Dir}) // a page that stays only spares a read
	if err := errors.Join(os.WriteFile(kernelFile(n), []byte("#2 SMP\n"), 0o644), sleepUntil(ctx, back)); err != nil {
		return err
	} else if err := n.Start(); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return f.own.Await(starting, n)
}
