package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/reference"
)

const awakeRounds = 5

// side is one of the two systems that awake compares.
type side struct {
	name  string
	proxy func() string
	host  string
	data  reference.Data
	// shell runs a script beside the app, with its environment.
	shell func(ctx context.Context, script string) ([]byte, error)
}

// contest is one kind of steady work, measured in operations a second.
type contest struct {
	name    string
	measure func(context.Context, side) (float64, error)
}

// awake runs the same work on an awake stack and on the plain programs, in turn.
func (r *run) awake(ctx context.Context) (err error) {
	stacks, err := r.provide(ctx, []spec{r.fullSize(0)})
	if err != nil {
		return err
	}
	s := stacks[0]
	r.say("awake: starting the plain programs")
	p, err := startPlain(ctx, r.Dir, s.data)
	defer func() { err = errors.Join(err, p.stop()) }()
	if err != nil {
		return err
	}
	ours := side{name: "Tidewell", proxy: func() string { return r.entry("") }, host: s.host, data: s.data, shell: r.shellOf(s.name)}
	theirs := side{name: "plain", proxy: func() string { return p.proxy }, host: s.host, data: s.data}
	theirs.shell = func(ctx context.Context, script string) ([]byte, error) {
		return p.command(ctx, script).CombinedOutput()
	}
	if _, err := send(ctx, newConnections, p.proxy, s.host, realapp.Request{Method: http.MethodPost, Path: "/seed"}); err != nil {
		return err
	}
	if err := r.idle(ctx, s, 0); err != nil {
		return err
	}
	for _, c := range r.contests() {
		if err := r.hold(ctx, c, ours, theirs); err != nil {
			return err
		}
	}
	_, err = ours.shell(ctx, `pgbench -i -I d "$DATABASE_URL"`)
	return err
}

// hold runs a contest in rounds. The sides take turns to go first, because the second
// inherits the first one's writeback, and each ratio is of two runs that were back to back.
func (r *run) hold(ctx context.Context, c contest, ours, theirs side) (err error) {
	for round := range awakeRounds {
		var rates [2]float64
		for turn := range rates {
			i := (round + turn) % len(rates)
			s := [...]side{ours, theirs}[i]
			if rates[i], err = c.measure(ctx, s); err != nil {
				return fmt.Errorf("%s, %s: %w", c.name, s.name, err)
			}
		}
		r.say("awake: %s: %.0f/s against %.0f/s", c.name, rates[0], rates[1])
		r.report.AddFigure(c.name, "/s", rates[0])
		r.report.AddFigure(c.name+", plain", "/s", rates[1])
		r.report.AddFigure(c.name+", ratio", "×", rates[0]/rates[1])
	}
	return nil
}

func (r *run) shellOf(name string) func(context.Context, string) ([]byte, error) {
	return func(ctx context.Context, script string) ([]byte, error) {
		var stdout, stderr bytes.Buffer
		exit, err := r.api.Run(ctx, name, client.Command{Argv: client.Shell(script), Tools: true}, nil, &stdout, &stderr)
		if err == nil && exit != 0 {
			err = fmt.Errorf("exit status %d", exit)
		}
		return slices.Concat(stdout.Bytes(), stderr.Bytes()), err
	}
}

func (r *run) contests() []contest {
	const rowsPerScale, megabytesPerScale = 100_000, 15
	scale := max(r.DBMB/megabytesPerScale, 1)
	pgbench := func(flags string) func(context.Context, side) (float64, error) {
		return rateIn(fmt.Sprintf(`pgbench -n -T %.0f %s "$DATABASE_URL"`, max(r.Follow.Seconds(), 1), flags), `tps = ([0-9.]+)`)
	}
	return []contest{
		{"ping, 1 client", r.steadily(1, ping)},
		{"ping, 32 clients", r.steadily(32, ping)},
		{"requests, 1 client", r.steadily(1, checkedVisit)},
		{"requests, 32 clients", r.steadily(32, checkedVisit)},
		{"pgbench load, rows", func(ctx context.Context, s side) (float64, error) {
			seconds, err := rateIn(fmt.Sprintf(`pgbench -i -q -s %d "$DATABASE_URL"`, scale), `done in ([0-9.]+) s`)(ctx, s)
			return float64(scale*rowsPerScale) / seconds, err
		}},
		{"pgbench TPC-B, 1 client", pgbench("-c 1")},
		{"pgbench TPC-B, 8 clients", pgbench("-c 8 -j 4")},
		{"pgbench reads, 8 clients", pgbench("-S -c 8 -j 4")},
		{"redis-benchmark GET", rateIn(
			fmt.Sprintf(`redis-benchmark -p "${REDIS_URL##*:}" -n %.0f -t get --csv`, r.Follow.Seconds()*50_000), `"GET","([0-9.]+)"`)},
	}
}

// rateIn runs a script and returns the number that pattern finds in its output.
func rateIn(script, pattern string) func(context.Context, side) (float64, error) {
	return func(ctx context.Context, s side) (float64, error) {
		output, err := s.shell(ctx, script)
		found := regexp.MustCompile(pattern).FindSubmatch(output)
		if err != nil || found == nil {
			return 0, errors.Join(err, fmt.Errorf("run %s: %s", script, output))
		}
		return strconv.ParseFloat(string(found[1]), 64)
	}
}

func (s side) call(ctx context.Context, method, path string) (reference.Answer, error) {
	resp, err := send(ctx, keptConnections, s.proxy(), s.host, realapp.Request{Method: method, Path: path})
	if err != nil {
		return reference.Answer{}, err
	}
	return resp.decode()
}

func ping(ctx context.Context, s side) error {
	_, err := s.call(ctx, http.MethodGet, "/ping")
	return err
}

func checkedVisit(ctx context.Context, s side) error {
	visit := s.data.Draw(newDice(rand.Uint64()).Rand, 0, usualFresh)
	answer, err := s.call(ctx, http.MethodPost, visit.Path())
	if err != nil {
		return err
	}
	return s.data.Check(visit, answer, false)
}

// steadily has each client send one request after another. A warm-up of a fifth of the time is not counted.
func (r *run) steadily(clients int, request func(context.Context, side) error) func(context.Context, side) (float64, error) {
	return func(ctx context.Context, s side) (float64, error) {
		var answered atomic.Int64
		start := time.Now().Add(r.Follow / 5)
		err := each(ctx, make([]struct{}, clients), clients, func(ctx context.Context, _ struct{}) error {
			for time.Since(start) < r.Follow {
				if err := request(ctx, s); err != nil {
					return err
				}
				if time.Since(start) > 0 {
					answered.Add(1)
				}
			}
			return nil
		})
		return float64(answered.Load()) / time.Since(start).Seconds(), err
	}
}
