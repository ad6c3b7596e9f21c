package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/redis/go-redis/v9"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

//go:embed verbs_app.js
var verbsApp []byte

// The usual size of each job.
const (
	usualFiles      = 1000
	usualFileBytes  = 10 << 10
	usualHeapMB     = 100
	usualApps       = 100
	usualLogLines   = 1000
	usualTunnelMB   = 10
	usualTransferMB = 100
)

// job is the verbs at one size.
type job struct {
	*run
	stack
	times int // the usual size
}

// verbs times what users do besides sending requests, at the usual size and at ten times it.
func (r *run) verbs(ctx context.Context) error {
	for _, times := range []int{1, 10} {
		j := &job{run: r, times: times}
		j.name = "verbs-" + strings.ToLower(rand.Text()[:8])
		err := r.withNodeApp(verbsApp, func(dir string) error { return j.all(ctx, dir) })
		apps, listErr := r.api.Apps(ctx, client.AppQuery{Paging: client.Paging{Prefix: j.name}})
		destroy := func(ctx context.Context, a client.App) error { return r.api.Destroy(ctx, a.Name) }
		if err := errors.Join(err, listErr, each(ctx, apps, 4*setupParallel, destroy)); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) all(ctx context.Context, dir string) error {
	var code *client.Code
	n := j.times
	for _, step := range []struct {
		name string // "" is not timed
		do   func() error
	}{
		{"", func() error { return j.addFiles(dir) }},
		{fmt.Sprintf("deploy %d files", n*usualFiles), func() (err error) {
			if code, err = j.uploadFolder(ctx, dir); err != nil {
				return err
			}
			change := client.Change{Code: code, Idle: new(neverIdle), SetEnv: map[string]string{"HEAP_MB": strconv.Itoa(n * usualHeapMB)}}
			_, err = j.api.Deploy(ctx, j.name, change, io.Discard)
			return err
		}},
		{fmt.Sprintf("first sleep of %d MB", n*usualHeapMB), func() error { return j.seal(ctx, &j.stack) }},
		{"", func() error { return j.locate(ctx, &j.stack) }},
		{"", func() error { return j.transfer(ctx, fmt.Sprint("/log/", n*usualLogLines), 0, 0) }},
		{fmt.Sprintf("upload %d MB", n*usualTransferMB), func() error { return j.transfer(ctx, "/", n*usualTransferMB, 0) }},
		{fmt.Sprintf("download %d MB", n*usualTransferMB), func() error {
			return j.transfer(ctx, fmt.Sprint("/download/", n*usualTransferMB), 0, n*usualTransferMB)
		}},
		{fmt.Sprintf("logs, %d lines", n*usualLogLines), func() error { return j.logs(ctx, n*usualLogLines) }},
		{"", func() error { return errors.Join(j.query(ctx, 1), j.cacheRoundTrip(ctx, 1)) }},
		{fmt.Sprintf("psql tunnel, %d MB out", n*usualTunnelMB), func() error { return j.query(ctx, n*usualTunnelMB) }},
		{fmt.Sprintf("redis tunnel, %d MB in and out", n*usualTunnelMB), func() error { return j.cacheRoundTrip(ctx, n*usualTunnelMB) }},
		{"", func() error { return j.register(ctx, code, n*usualApps-1) }},
		{fmt.Sprintf("ls, %d apps", n*usualApps), func() error {
			apps, err := j.api.Apps(ctx, client.AppQuery{Paging: client.Paging{Prefix: j.name}})
			return expect("apps", len(apps), n*usualApps, err)
		}},
	} {
		j.progress("verbs: at %d times the usual size", n)
		start := time.Now()
		if err := step.do(); err != nil {
			return fmt.Errorf("%s: %w", cmp.Or(step.name, "prepare"), err)
		}
		if step.name != "" {
			j.report.AddFigure(step.name, "ms", milliseconds(time.Since(start)))
		}
	}
	return nil
}

func expect(what string, got, want int, err error) error {
	if err == nil && got != want {
		return fmt.Errorf("got %d %s, not %d", got, what, want)
	}
	return err
}

func (j *job) addFiles(dir string) (err error) {
	content := make([]byte, usualFileBytes)
	for i := 0; i < j.times*usualFiles && err == nil; i++ {
		_, _ = rand.Read(content)
		err = os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), content, 0o644)
	}
	return err
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { clear(b); return len(b), nil }

// transfer goes through a node that is not the stack's home.
func (j *job) transfer(ctx context.Context, path string, upMB, downMB int) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+j.entry(j.home)+path, io.LimitReader(zeros{}, int64(upMB)<<20))
	if err != nil {
		return err
	}
	req.Host = j.host
	resp, err := newConnections.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if upMB > 0 {
		var received int
		_, err := fmt.Fscan(resp.Body, &received)
		return expect("bytes", received, upMB<<20, err)
	}
	received, err := io.Copy(io.Discard, resp.Body)
	return expect("bytes", int(received), downMB<<20, err)
}

func (j *job) logs(ctx context.Context, lines int) error {
	got := 0
	err := j.api.Logs(ctx, j.name, lines, false, func(client.LogLine) { got++ })
	return expect("lines", got, lines, err)
}

func (j *job) tunnel(part app.Part) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return j.api.Dial(ctx, j.name, part) }
}

func (j *job) query(ctx context.Context, megabytes int) error {
	config, err := pgconn.ParseConfig(fmt.Sprintf("host=127.0.0.1 sslmode=disable user=%[1]s dbname=%[1]s", client.DatabaseName))
	if err != nil {
		return err
	}
	config.DialFunc = j.tunnel(app.DB)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	tag, err := conn.CopyTo(ctx, io.Discard, fmt.Sprintf("COPY (SELECT repeat('x', 1023) FROM generate_series(1, %d)) TO STDOUT", megabytes<<10))
	return expect("rows", int(tag.RowsAffected()), megabytes<<10, err)
}

func (j *job) cacheRoundTrip(ctx context.Context, megabytes int) error {
	cache := redis.NewClient(&redis.Options{Dialer: j.tunnel(app.Cache), Protocol: 2, ReadTimeout: requestTimeout})
	defer cache.Close()
	value := make([]byte, 1<<20)
	for range megabytes {
		echo, err := cache.Echo(ctx, value).Result()
		if err := expect("bytes", len(echo), len(value), err); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) register(ctx context.Context, code *client.Code, count int) error {
	return each(ctx, indexes(count), 4*setupParallel, func(ctx context.Context, i int) error {
		_, err := j.api.Deploy(ctx, fmt.Sprint(j.name, "-", i), client.Change{Code: code, NoStart: true}, io.Discard)
		return err
	})
}
