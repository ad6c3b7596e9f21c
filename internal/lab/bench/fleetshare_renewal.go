package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
)

const (
	libcPattern  = "/usr/lib/*-linux-gnu/libc.so.6"
	overlayMark  = "/usr/.tidelab"
	renewTimeout = 15 * time.Minute // beyond --renew-within
)

// withOwnUsr lets a node see /usr through an overlay of its own, in which its packages can be updated.
func withOwnUsr(n *dev.Node) {
	script := `mkdir -p -m 755 "$0/upper" "$0/work" && mount -t overlay overlay -o "lowerdir=/usr,upperdir=$0/upper,workdir=$0/work" /usr &&
		touch ` + overlayMark + ` && exec "$@"`
	n.Argv = append([]string{"unshare", "--mount", "sh", "-c", script, n.Dir + "-usr"}, n.Argv...)
}

// updateLibc replaces a node's C library as a package manager does, by a longer one that works as well.
func updateLibc(n *dev.Node) error {
	root := fmt.Sprintf("/proc/%d/root", n.PID)
	if _, err := os.Stat(root + overlayMark); err != nil {
		return fmt.Errorf("%s has no /usr of its own: %w", n.Name, err)
	}
	paths, err := filepath.Glob(root + libcPattern)
	if len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no %s", n.Name, libcPattern))
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path+".new", append(content, "updated"...), 0o755)
		}
		if err == nil {
			err = os.Rename(path+".new", path)
		}
		if err != nil {
			return fmt.Errorf("update %s of %s: %w", strings.TrimPrefix(path, root), n.Name, err)
		}
	}
	return nil
}

// expectRenewal says whether the app's next answer may come from a new boot, which no visitor has waited for.
// It reports whether one was still expected.
func (s *stack) expectRenewal(expected bool) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.renewed = s.renewed, expected
	return was
}

// renew updates the nodes' packages, and waits until they have renewed every stack by themselves.
func (f *shareRun) renew(ctx context.Context) error {
	stacks := slices.Concat(f.sleepers, f.awake)
	f.traffic.upset.Store(&upset{series: "awake stacks in the renewal, the slow only"})
	defer f.traffic.upset.Store(nil)
	epochs := make([]uint64, len(stacks))
	err := each(ctx, indexes(len(stacks)), setupParallel, func(ctx context.Context, i int) error {
		return insist(ctx, func() error {
			status, err := f.api.Status(ctx, stacks[i].name)
			epochs[i] = status.Epoch
			return err
		})
	})
	if err != nil {
		return err
	}
	at, err := f.shareSetting.meet(ctx)
	if err := errors.Join(err, sleepUntil(ctx, at)); err != nil {
		return err
	}
	for _, n := range f.own.Nodes {
		if err := updateLibc(n); err != nil {
			return err
		}
	}
	f.say("libc is updated: waiting for the renewal of %d stacks", len(stacks))
	if err := forAll(indexes(len(stacks)), len(stacks), func(i int) error { return f.awaitRenewal(ctx, stacks[i], epochs[i]) }); err != nil {
		f.say("%v", err)
		f.report.AddUnfit("a stack was not renewed")
	}
	f.report.AddFigure("the renewal of a machine's stacks", "s", time.Since(at).Seconds())
	for _, s := range f.sleepers {
		s.expectRenewal(true)
	}
	return each(ctx, f.awake, setupParallel, f.seed) // which learns of their boots
}

// awaitRenewal returns once a stack is no longer outdated. If it was so only between two looks, its new epoch tells.
// The servers of one that stays in use wait for a sleep that never comes.
func (f *shareRun) awaitRenewal(ctx context.Context, s *stack, formerEpoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, f.RenewWithin+renewTimeout)
	defer cancel()
	for wasOutdated := false; sleepUntil(ctx, time.Now().Add(time.Second)) == nil; {
		if status, err := f.api.Status(ctx, s.name); err == nil && !status.HomeSilent {
			if (wasOutdated || status.Epoch > formerEpoch) && !status.Outdated {
				return nil
			} else if wasOutdated && (f.isRolling() || slices.Contains(f.awake, s)) && onlyServers(status.OutdatedParts) {
				return nil
			}
			wasOutdated = status.Outdated
		}
	}
	return fmt.Errorf("%s was not renewed: %w", s.name, ctx.Err())
}

func onlyServers(parts []app.Part) bool { return len(parts) > 0 && !slices.Contains(parts, app.Web) }
