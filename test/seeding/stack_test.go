//go:build long

package seeding

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	rowsPerBatch = 64
	atOnce       = 4 // deploys or moves
	retryAfter   = 200 * time.Millisecond
)

// The app stores /BATCH/ROWS in one statement. At / it counts each batch's rows that have the right content.
const server = `
const db = new (require('pg').Pool)({connectionString: process.env.DATABASE_URL}).on('error', () => {})
require('http').createServer(async (request, response) => {
  const [, batch, rows] = request.url.split('/')
  try {
    await db.query('CREATE TABLE IF NOT EXISTS items (batch int, id int, body text, PRIMARY KEY (batch, id))')
    if (batch) {
      await db.query("INSERT INTO items SELECT $1::int, i, md5($1::int || '/' || i) FROM generate_series(1, $2) i", [batch, rows])
      return response.end()
    }
    const found = await db.query("SELECT batch, count(*) FILTER (WHERE body = md5(batch || '/' || id))::int AS n FROM items GROUP BY 1")
    response.end(JSON.stringify(Object.fromEntries(found.rows.map(row => [row.batch, row.n]))))
  } catch (error) {
    response.writeHead(500).end(String(error))
  }
}).listen(process.env.PORT)`

// stack is one app, and what its client has recorded.
type stack struct {
	name         string
	sent         int
	acknowledged []int
}

func deploy(t *testing.T, c *harness.Cluster, count int) (stacks []*stack) {
	folder := harness.NodeApp(t, map[string]string{"server.js": server})
	for i := range count {
		stacks = append(stacks, &stack{name: fmt.Sprint("s", i)})
	}
	require.NoError(t, each(stacks, atOnce, func(s *stack) error {
		if output, err := c.Command("deploy", s.name, folder, "--idle", "1h").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}))
	return stacks
}

func each(stacks []*stack, limit int, do func(*stack) error) error {
	var all errgroup.Group
	all.SetLimit(limit)
	for _, s := range stacks {
		all.Go(func() error {
			if err := do(s); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

func patiently(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, harness.Patience)
	defer cancel()
	for {
		if err := try(ctx); err == nil || !wait.For(ctx, retryAfter) {
			return err
		}
	}
}

func (s *stack) ask(ctx context.Context, entry *dev.Node, path string) (string, error) {
	reply, err := harness.Send(ctx, entry, http.MethodPost, s.name, path, "")
	if err == nil && reply.Status != http.StatusOK {
		err = fmt.Errorf("%d %s", reply.Status, reply.Body)
	}
	return reply.Body, err
}

// send offers a new batch once.
func (s *stack) send(ctx context.Context, entry *dev.Node) error {
	s.sent++
	_, err := s.ask(ctx, entry, fmt.Sprintf("/%d/%d", s.sent, rowsPerBatch))
	if err == nil {
		s.acknowledged = append(s.acknowledged, s.sent)
	}
	return err
}

// add sends batches until one is acknowledged.
func (s *stack) add(ctx context.Context, entry *dev.Node) error {
	return patiently(ctx, func(ctx context.Context) error { return s.send(ctx, entry) })
}

// audit wants each of the batches, and no part of any other.
func (s *stack) audit(ctx context.Context, entry *dev.Node, batches []int) error {
	var body string
	err := patiently(ctx, func(ctx context.Context) (err error) {
		body, err = s.ask(ctx, entry, "/")
		return err
	})
	if err != nil {
		return err
	}
	stored := map[int]int{}
	for _, batch := range batches {
		stored[batch] = 0
	}
	if err := json.Unmarshal([]byte(body), &stored); err != nil {
		return err
	}
	for batch, rows := range stored {
		if rows != rowsPerBatch {
			return fmt.Errorf("batch %d has %d right rows of %d on %s", batch, rows, rowsPerBatch, entry.Name)
		}
	}
	return nil
}

// moveTo wakes the stack on a replica, and audits it there.
func (s *stack) moveTo(ctx context.Context, c *harness.Cluster, replica *dev.Node) error {
	api := c.API(replica)
	defer api.Close()
	if err := patiently(ctx, func(ctx context.Context) error { return api.Move(ctx, s.name, replica.Name) }); err != nil {
		return err
	}
	return s.audit(ctx, replica, s.acknowledged)
}

// auditBlocksOf reads a replica's own blocks. A move brings PostgreSQL's buffers along, so the parts are killed there first.
func (s *stack) auditBlocksOf(ctx context.Context, c *harness.Cluster, replica *dev.Node) error {
	api := c.API(replica)
	defer api.Close()
	for range 10 { // a busy home may give way
		if err := s.moveTo(ctx, c, replica); err != nil {
			return err
		}
		before, err := api.Status(ctx, s.name)
		if err != nil {
			return err
		}
		for _, pid := range harness.Processes(before.ID) {
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have died with its parent
		}
		if err := s.audit(ctx, replica, s.acknowledged); err != nil {
			return err
		}
		if after, err := api.Status(ctx, s.name); err != nil || after.Owner == replica.Name && after.Details[app.DB].Origin == host.FromBoot {
			return err
		}
	}
	return fmt.Errorf("it does not boot on %s", replica.Name)
}

func countBatches(stacks []*stack) (sent, acknowledged int) {
	for _, s := range stacks {
		sent, acknowledged = sent+s.sent, acknowledged+len(s.acknowledged)
	}
	return sent, acknowledged
}
