package chaos

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"

	"tidewell/internal/app"
	"tidewell/internal/client"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// openTunnels starts short sessions with a stack's database and cache, as `tidewell
// psql` and `tidewell redis` do. Some find the stack asleep, and wake one part alone.
func (d *driver) openTunnels(ctx context.Context, random *rand.Rand, s *stack) {
	var open sync.WaitGroup
	defer open.Wait()
	for wait.For(ctx, Between(random, 0, time.Duration(1+s.rank)*5*time.Second)) {
		via, ops := Pick(random, d.nodes), make([]witness.Op, 1+random.IntN(40))
		session, choices := d.useDB, []witness.Op{witness.Write, witness.Read}
		if random.IntN(2) == 0 {
			session, choices = d.useCache, []witness.Op{witness.CacheWrite, witness.CacheRead}
		}
		for i := range ops {
			ops[i] = Pick(random, choices)
		}
		open.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
			defer cancel()
			session(ctx, s, via, ops)
		})
	}
}

func (d *driver) useDB(ctx context.Context, s *stack, via *entrance, ops []witness.Op) {
	var db *pgx.Conn
	d.converse(ctx, s, via, ops, func(r witness.Request) (witness.Reply, error) {
		if db == nil {
			// The address is never dialled.
			config, err := pgx.ParseConfig("host=127.0.0.1 sslmode=disable user=" + client.DatabaseName + " dbname=" + client.DatabaseName)
			if err != nil {
				return witness.Reply{}, err
			}
			config.DialFunc = via.dialer(s, app.DB)
			if db, err = pgx.ConnectConfig(ctx, config); err != nil {
				return witness.Reply{}, err
			}
		}
		return witness.AskDB(ctx, db, r)
	})
	if db != nil {
		_ = db.Close(ctx)
	}
}

func (d *driver) useCache(ctx context.Context, s *stack, via *entrance, ops []witness.Op) {
	cache := witness.NewCache(redis.Options{Dialer: via.dialer(s, app.Cache), DialTimeout: patience, DialerRetries: 1})
	defer cache.Close()
	d.converse(ctx, s, via, ops, func(r witness.Request) (witness.Reply, error) { return witness.AskCache(ctx, cache, r) })
}

func (e *entrance) dialer(s *stack, part app.Part) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return e.api.Dial(ctx, s.name, part) }
}

// converse asks one thing after another, until the first failure.
func (d *driver) converse(ctx context.Context, s *stack, via *entrance, ops []witness.Op, ask func(witness.Request) (witness.Reply, error)) {
	const thinking = 20 * time.Millisecond
	for _, op := range ops {
		call := d.newCall(s, via, op)
		call.Tunnel = true
		d.timed(call, func() error {
			reply, err := ask(call.Request)
			if err == nil {
				call.Reply = &reply
			}
			return err
		})
		if !call.Acknowledged() || !wait.For(ctx, thinking) {
			return
		}
	}
}
