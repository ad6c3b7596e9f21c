// Package cacheconn is the node's client of a stack's Redis, which it does not trust.
package cacheconn

import (
	"context"
	"errors"
	"net"

	"github.com/redis/go-redis/v9"
)

// Dial connects to the cache.
type Dial = func(context.Context) (net.Conn, error)

// Open logs in as user. If the cache does not know that one, as when an earlier release booted it, the default user stays.
func Open(dial Dial, user, password string) *redis.Client {
	return redis.NewClient(&redis.Options{
		Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dial(ctx)
			if err != nil {
				return nil, err
			}
			return checkReplies(conn), nil
		},
		OnConnect: func(ctx context.Context, conn *redis.Conn) error {
			err := conn.AuthACL(ctx, user, password).Err()
			if _, answered := errors.AsType[redis.Error](err); answered {
				return nil
			}
			return err
		},
		Protocol: 2, DisableIdentity: true, ContextTimeoutEnabled: true, MaxRetries: -1, DialerRetries: 1, PoolSize: 1,
	})
}

// Use calls talk with a client from Open. If an earlier release has given the user too few rights, it calls it again as the default user.
func Use(ctx context.Context, dial Dial, user, password string, talk func(*redis.Client) error) error {
	as := func(user string) error {
		cache := Open(dial, user, password)
		defer cache.Close()
		defer context.AfterFunc(ctx, func() { _ = cache.Close() })()
		return talk(cache)
	}
	if err := as(user); !redis.HasErrorPrefix(err, "NOPERM") {
		return err
	}
	return as("default")
}
