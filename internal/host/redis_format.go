package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

// trialLife is how long a trial of the installed Redis stands for the next.
const trialLife = 10 * time.Second

var errEarlierRedis = errors.New("this node's Redis is too old to load its keys: update it, or move the app")

type formatTrial struct {
	loads bool
	at    time.Time
}

// RedisLoads reports whether this machine's Redis can boot from keys that were saved in a format.
func (h *Host) RedisLoads(ctx context.Context, format string) (bool, error) {
	loads, err := h.opts.Programs.RedisLoads(ctx, format)
	if err == nil {
		h.formats.Store(format, formatTrial{loads, time.Now()})
	}
	return loads, err
}

// keepsKeys reports whether the cache would boot here with its keys. An image that came from another node brought its own Redis, which may be a later one.
func (h *Host) keepsKeys(sealed Sealed) (bool, error) {
	format := sealed.Parts[app.Cache].DataFormat
	if format == "" {
		return true, nil
	}
	if last, tried := h.formats.Load(format); tried && time.Since(last.(formatTrial).at) < trialLife {
		return last.(formatTrial).loads, nil
	}
	return h.RedisLoads(context.Background(), format)
}

// checkRestartKeepsKeys fails unless the Redis that would boot is known to load what a running cache saves.
func (c *redisPart) checkRestartKeepsKeys(ctx context.Context, p *process) error {
	var format string
	_, err := p.converse(ctx, func(conn net.Conn) (err error) {
		format, err = service.AskRedisFormat(conn, c.readerPassword())
		return err
	})
	if err == nil {
		var loads bool
		if loads, err = c.in.host.RedisLoads(ctx, format); err == nil && !loads {
			return errEarlierRedis
		}
	}
	if err != nil && p.runsFormerFiles() {
		return fmt.Errorf("it runs another build than this node's, which is not known to load its keys (%w): try again once the app has been renewed", err)
	}
	return nil
}
