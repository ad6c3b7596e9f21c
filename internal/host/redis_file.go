package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/aof"
	"tidewell/internal/host/apart"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// ErrCacheFile says that Redis has refused what the file on its volume holds.
var ErrCacheFile = errors.New("its append-only file is kept, and the app moves to each replica that has yet to try it; if the log names an unknown command or format, install a later Redis; `deploy --redis volatile` gives the file up")

// bootOnVolume is bootInTurn for a cache that has its volume.
func (c *redisPart) bootOnVolume(ctx context.Context, p *process) error {
	loads, _ := c.durability()
	if loads {
		if err := c.mendFile(ctx); err != nil {
			return err
		}
	}
	var words service.RedisLastWords
	p.output.setEcho(&words)
	defer p.output.stopEcho()
	err := p.bootInTurn(ctx)
	if err == nil {
		return c.settle(ctx, p)
	}
	if loads && wait.Closed(p.cell.Init.Done()) {
		if p.close(); words.RefuseFile() { // a close waits for the output
			if tell := c.in.host.opts.CacheRefused; tell != nil {
				go tell(c.in.spec.ID)
			}
			return fmt.Errorf("%w; %w", err, ErrCacheFile)
		}
	}
	return err
}

func (c *redisPart) mendFile(ctx context.Context) error {
	if failpoint.Removed(failpoint.Mend) {
		return nil
	}
	path, err := c.in.spec.Volume(ctx, app.Cache, c.in.uid)
	if err != nil {
		return fmt.Errorf("mount volume: %w", err)
	}
	defer c.unlimit()()
	var notice strings.Builder
	if err = cacheMending.Run(ctx, path, &notice); notice.Len() > 0 {
		c.in.log.Printf("%s", notice.String())
	}
	return err
}

var cacheMending = apart.Register("tidewell-mend-cache", func(path string, notice io.Writer) error {
	dir, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	removed, err := aof.Mend(dir)
	if removed > 0 {
		fmt.Fprintf(notice, "%s boots without %d bytes of writes that a crash left unfinished", app.Cache, removed)
	}
	return err
})

func (c *redisPart) tendVolume(ctx context.Context, command service.Service) error {
	status, err := c.in.runGuest(ctx, program{Service: command, source: string(app.Cache), volume: app.Cache}, nil, nil, nil)
	if err == nil && status != 0 {
		return fmt.Errorf("its command exited with status %d", status)
	}
	return err
}

// emptyVolume is only for the room: the log sees to it that no boot loads a stale file.
func (c *redisPart) emptyVolume(ctx context.Context) {
	_ = c.tendVolume(ctx, service.RedisFileRemover())
}

// GiveUpBrokenFile is the way out for a file that Redis refuses. Only a release that asks for a volatile cache takes it.
func (c *redisPart) GiveUpBrokenFile(ctx context.Context, next app.Release) error {
	if next.Redis != app.RedisVolatile || !errors.Is(c.Ensure(ctx), ErrCacheFile) {
		return nil
	}
	g, err := c.in.addGuest(ctx)
	if err != nil {
		return err
	}
	defer g.Leave()
	defer c.unlimit()()
	if err := c.tendVolume(g.Context(), service.RedisFileKeeper()); err != nil {
		return fmt.Errorf("keep the file of %s aside: %w", app.Cache, err)
	}
	c.in.log.Printf("%s starts empty, as the release asks for a volatile one and its file does not load; the file is kept aside", app.Cache)
	c.changeMode(func(mode *cacheMode) { mode.forsaken = true })
	defer c.changeMode(func(mode *cacheMode) { mode.forsaken = false })
	_ = c.Ensure(ctx) // it may only join a boot that began before
	return c.Ensure(ctx)
}
