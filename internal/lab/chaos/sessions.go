package chaos

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// thinking is the gap between the calls of a session.
const thinking = 20 * time.Millisecond

// openSessions starts short sessions with a stack's database and cache, as `tidewell psql`
// and `tidewell redis` do, and with its app. Some find the stack asleep, and wake one part alone.
func (d *driver) openSessions(ctx context.Context, random *rand.Rand, s *stack) {
	var open sync.WaitGroup
	defer open.Wait()
	for wait.For(ctx, Between(random, 0, time.Duration(1+s.rank)*4*time.Second)) {
		via, ops := Pick(random, d.nodes), make([]witness.Op, 1+random.IntN(40))
		session, choices := d.useDB, []witness.Op{witness.Write, witness.Read}
		switch random.IntN(3) {
		case 0:
			session, choices = d.useCache, []witness.Op{witness.CacheWrite, witness.CacheRead}
		case 1:
			session, choices = d.useSocket, mix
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
	d.converse(ctx, history.Tunnel, s, via, ops, func(r witness.Request) (witness.Reply, error) {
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
	d.converse(ctx, history.Tunnel, s, via, ops, func(r witness.Request) (witness.Reply, error) { return witness.AskCache(ctx, cache, r) })
}

func (d *driver) useSocket(ctx context.Context, s *stack, via *entrance, ops []witness.Op) {
	var conn *websocket.Conn
	d.converse(ctx, history.WebSocket, s, via, ops, func(r witness.Request) (reply witness.Reply, err error) {
		if conn == nil {
			options := &websocket.DialOptions{Host: d.host(s.name), HTTPClient: d.web}
			if conn, _, err = websocket.Dial(ctx, "ws://"+via.HTTP+witness.SocketPath, options); err != nil {
				return reply, err
			}
		}
		if err = wsjson.Write(ctx, conn, r); err == nil {
			err = wsjson.Read(ctx, conn, &reply)
		}
		return reply, err
	})
	if conn != nil {
		_ = conn.CloseNow()
	}
}

func (e *entrance) dialer(s *stack, part app.Part) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return e.api.Dial(ctx, s.name, part) }
}

// converse asks one thing after another, until the first failure.
func (d *driver) converse(ctx context.Context, channel history.Channel, s *stack, via *entrance, ops []witness.Op, ask func(witness.Request) (witness.Reply, error)) {
	var opened history.Time
	for _, op := range ops {
		call := d.newCall(s, via, op)
		call.Channel, call.Opened = channel, opened
		d.timed(call, func() error {
			reply, err := ask(call.Request)
			if err == nil {
				call.Reply = &reply
			}
			return err
		})
		opened = cmp.Or(opened, call.Start)
		if !call.Acknowledged() || !wait.For(ctx, thinking) {
			return
		}
	}
}
