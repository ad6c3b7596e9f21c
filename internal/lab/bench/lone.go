package bench

import (
	"context"
	"errors"
	"os"
	"time"

	"tidewell/internal/lab/machine"
)

func (r *run) lone(ctx context.Context) error {
	r.headline("lone")
	return r.takeTurns(ctx, turns{series: "lone", wakes: r.Wakes, idle: r.Idle, draw: usualVisit})
}

func (r *run) unseen(ctx context.Context) error {
	r.headline("unseen")
	return r.takeTurns(ctx, turns{series: "unseen", wakes: r.Wakes, idle: r.Idle, draw: unseenVisit})
}

// kept is lone for stacks that fall asleep before their pools close any connection.
func (r *run) kept(ctx context.Context) error {
	r.headline("kept connections")
	return r.takeTurns(ctx, turns{series: "kept connections", wakes: r.Wakes, draw: usualVisit})
}

// peers does lone's work in the two ways that need no pager.
func (r *run) peers(ctx context.Context) error {
	wakes := max(r.Wakes/slowShare, 1)
	if _, err := r.pool(ctx); err != nil {
		return err
	}
	if err := r.restart(ctx, "--eager-restore"); err != nil {
		return err
	}
	if err := r.takeTurns(ctx, turns{series: "peer: whole image", wakes: wakes, idle: r.Idle, draw: usualVisit}); err != nil {
		return err
	}
	if err := r.restart(ctx); err != nil {
		return err
	}
	return r.takeTurns(ctx, turns{series: "peer: cold boot", wakes: wakes, draw: usualVisit, spoil: r.removeImages})
}

func (r *run) imageDirs(s *stack) (dirs []string, err error) {
	if len(r.local) < len(r.nodes) {
		return nil, errors.New("this scenario changes the nodes' files, so they must all be on this machine, and named by --node-dir")
	}
	for _, node := range r.local {
		dirs = append(dirs, machine.ImageDir(node, s.id))
	}
	return dirs, nil
}

func (r *run) removeImages(s *stack) error {
	dirs, err := r.imageDirs(s)
	for _, dir := range dirs {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

// damageImages overwrites the start of each file, on every node, so that no copy can heal it.
func (r *run) damageImages(s *stack) error {
	dirs, err := r.imageDirs(s)
	return errors.Join(err, machine.EachFile(dirs, func(file *os.File) error {
		writable, err := os.OpenFile(file.Name(), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = writable.WriteString("damaged by the benchmark")
		return errors.Join(err, writable.Close())
	}))
}

func (r *run) cold(ctx context.Context) error {
	wakes := max(r.Wakes/slowShare/2, 1)
	if err := r.takeTurns(ctx, turns{series: "cold: image missing", wakes: wakes, draw: usualVisit, spoil: r.removeImages}); err != nil {
		return err
	}
	return r.takeTurns(ctx, turns{series: "cold: image damaged", wakes: wakes, draw: usualVisit, spoil: r.damageImages})
}

// sleep times the sleep after one request. It counts what all nodes write until
// the stack is only files, so the standby copy and the replicas' checkpoints too.
func (r *run) sleep(ctx context.Context) error {
	seal := func(ctx context.Context, s *stack) error {
		before, sentBefore, start := r.cost(), machine.LoopbackBytes(), time.Now()
		if err := r.seal(ctx, s); err != nil {
			return err
		}
		took, sealed := time.Since(start), r.cost().Minus(before)
		r.report.AddFigure("sleep: time", "ms", milliseconds(took))
		if len(r.local) < len(r.nodes) {
			return nil
		}
		err := r.settle(ctx, s)
		r.report.AddFigure("sleep: written until sealed", "MB", megabytes(sealed.WrittenBytes))
		settled := r.cost().Minus(before)
		r.report.AddFigure("sleep: written on all nodes in the end", "MB", megabytes(settled.WrittenBytes))
		r.report.AddFigure("sleep: CPU on all nodes in the end", "ms", milliseconds(settled.CPU))
		r.report.AddFigure("sleep: sent over loopback in the end", "MB", megabytes(machine.LoopbackBytes()-sentBefore))
		return err
	}
	return r.takeTurns(ctx, turns{wakes: max(r.Wakes/slowShare, 1), idle: r.Idle, draw: usualVisit, seal: seal})
}
