package host

import (
	"context"
	"net"

	"tidewell/internal/host/cacheconn"
	"tidewell/internal/host/queues"
	"tidewell/internal/host/service"
)

// The node reads the cache as a user of its own.

func (c *redisPart) readQueues(ctx context.Context, workers queues.Workers) (queues.Outlook, error) {
	ctx, cancel := context.WithTimeout(ctx, queuesTimeout)
	defer cancel()
	dial, err := c.dialer(ctx) // a worker that is at its job says nothing to it
	if err != nil {
		return queues.Outlook{}, err
	}
	return queues.Read(ctx, dial, service.RedisReader, c.readerPassword(), workers)
}

// CountJobs returns how many the cache's queues hold.
func (in *Instance) CountJobs(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, queuesTimeout)
	defer cancel()
	dial, err := in.cache.dialer(ctx)
	if err != nil {
		return 0, err
	}
	return queues.Count(ctx, dial, service.RedisReader, in.cache.readerPassword())
}

// dialer wakes the cache.
func (c *redisPart) dialer(ctx context.Context) (func(context.Context) (net.Conn, error), error) {
	cache, err := c.ensure(ctx)
	return func(ctx context.Context) (net.Conn, error) { return cache.net.box.Dial(ctx, cache.Port) }, err
}

func (c *redisPart) access(dial cacheconn.Dial) cacheconn.Access {
	return cacheconn.Access{Dial: dial, User: service.RedisReader, Password: c.readerPassword()}
}

// readerPassword is the same on every node that may wake the cache. An ID has a random part, and the app is not told it.
func (c *redisPart) readerPassword() string { return string(c.in.spec.ID) }
