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

// Access is a way into one of the cache's databases.
type Access struct {
	Dial           Dial
	User, Password string
	DB             int
}

// open logs in. If the cache does not know the user, as when an earlier release booted it, the default one stays.
func (a Access) open() *redis.Client {
	return redis.NewClient(&redis.Options{
		Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := a.Dial(ctx)
			if err != nil {
				return nil, err
			}
			return checkReplies(conn), nil
		},
		OnConnect: func(ctx context.Context, conn *redis.Conn) error {
			err := conn.AuthACL(ctx, a.User, a.Password).Err()
			if _, answered := errors.AsType[redis.Error](err); err != nil && !answered {
				return err
			} else if a.DB != 0 {
				return conn.Select(ctx, a.DB).Err()
			}
			return nil
		},
		Protocol: 2, DisableIdentity: true, ContextTimeoutEnabled: true, MaxRetries: -1, DialerRetries: 1, PoolSize: 1,
	})
}

// Use calls talk with a client. If an earlier release has given the user too few rights, it calls it again as the default user.
func (a Access) Use(ctx context.Context, talk func(*redis.Client) error) error {
	try := func() error {
		cache := a.open()
		defer cache.Close()
		defer context.AfterFunc(ctx, func() { _ = cache.Close() })()
		return talk(cache)
	}
	if err := try(); !redis.HasErrorPrefix(err, "NOPERM") {
		return err
	}
	a.User = "default"
	return try()
}

// IsDenied reports whether Use has failed because no user has the right.
func IsDenied(err error) bool {
	return redis.HasErrorPrefix(err, "NOPERM") || redis.HasErrorPrefix(err, "NOAUTH")
}
