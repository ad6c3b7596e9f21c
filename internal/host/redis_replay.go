package host

import (
	"context"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/aof"
	"tidewell/internal/wait"
)

const (
	// replayBound is how much of its work a durable cache may leave for a boot to repeat. Redis itself goes by bytes alone.
	replayBound = 1500 * time.Millisecond
	// Redis is asked at most every replayStep, and only once it has used replayCPUStep.
	replayStep, replayCPUStep = 500 * time.Millisecond, 250 * time.Millisecond
	// replayNote keeps a replayDebt in the cache's /tmp, and so in its image.
	replayNote = "replay"
)

// replayDebt is the work that the file has gained since the node last had it rewritten.
type replayDebt struct {
	owed    time.Duration
	counted time.Duration // the last answer of aof.Work
}

func (d *replayDebt) count(work time.Duration) {
	if work < d.counted { // the app has reset the count
		d.counted = 0
	}
	d.owed, d.counted = d.owed+work-d.counted, work
}

// boundReplay has a durable cache rewrite its file whenever a replay would take too long, until its process ends.
func (c *redisPart) boundReplay(p *process) {
	ctx, cancel := p.whileAlive()
	defer cancel()
	debt := p.firstDebt()
	for wait.For(ctx, replayStep) {
		err := c.access(p.dialUnlessFrozen).Use(ctx, func(cache *redis.Client) error {
			return p.followDebt(ctx, &debt, cache.WithTimeout(-1)) // one command can keep it busy for long
		})
		if ctx.Err() == nil { // Redis's own rewrites remain
			c.in.host.opts.Logger.Debug("cache was not asked for its work", "stack", c.in.spec.ID, "error", err)
		}
		if c.in.lockAwake(ctx) == nil {
			c.in.mu.Unlock()
		}
	}
}

// followDebt keeps its connection, since one that a busy Redis has yet to accept would keep it from being saved.
func (p *process) followDebt(ctx context.Context, debt *replayDebt, cache *redis.Client) error {
	for lastCPU := -replayCPUStep; ctx.Err() == nil; wait.For(ctx, replayStep) {
		cpu := p.cell.CPU()
		if (cpu-lastCPU).Abs() < replayCPUStep && debt.owed < replayBound {
			continue
		}
		lastCPU = cpu
		if err := debt.settle(ctx, cache); err != nil && !redis.HasErrorPrefix(err, "Background append only file rewriting already") {
			return err
		}
		p.keepNote(replayNote, fmt.Sprintf("%d %d", debt.owed, debt.counted))
	}
	return nil
}

func (d *replayDebt) settle(ctx context.Context, cache *redis.Client) error {
	work, err := aof.Work(ctx, cache)
	if err != nil {
		return err
	} else if d.count(work); d.owed < replayBound {
		return nil
	} else if err := cache.BgRewriteAOF(ctx).Err(); err != nil { // as while one is under way
		return err
	}
	d.owed = 0
	return nil
}

// firstDebt is what an image has noted, or the replay that a boot has just made.
func (p *process) firstDebt() (debt replayDebt) {
	if p.pager == nil {
		return replayDebt{owed: p.cell.CPU()}
	}
	_, _ = fmt.Sscanf(p.note(replayNote), "%d %d", &debt.owed, &debt.counted) // without one, all its work is owed
	return debt
}
