package chaos

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/user/client"
)

// orderBackups records what each dump holds.
func (d *driver) orderBackups(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, d.opts.ChoresEvery, func(ctx context.Context) {
		via, order := Pick(random, d.nodes), &history.Order{Verb: history.Backup, Target: Pick(random, d.busy).name}
		_ = d.order(order, func() error {
			var dump bytes.Buffer
			dumped, err := via.api.DumpDatabase(ctx, order.Target, &dump, io.Discard)
			if err == nil {
				err = via.api.ArchiveData(ctx, order.Target, dumped, io.Discard, io.Discard)
			}
			if err == nil {
				order.Saved = savedIn(&dump)
			}
			return err
		})
	})
}

func savedIn(dump io.Reader) *history.Saved {
	saved := &history.Saved{Counts: map[int64]int64{}, Rows: map[int64]int64{}}
	read := exec.Command("pg_restore", "--data-only", "--table=counters", "--table=writes", "--file=-")
	read.Stdin = dump
	script, err := read.Output()
	if err != nil {
		saved.Unreadable = err.Error()
	}
	var table string
	for line := range strings.Lines(string(script)) {
		var first, second int64
		if name, found := strings.CutPrefix(line, "COPY public."); found {
			table, _, _ = strings.Cut(name, " ")
		} else if _, err := fmt.Sscan(line, &first, &second); err != nil {
			continue
		} else if table == "counters" {
			saved.Counts[first] = second
		} else {
			saved.Rows[second]++
		}
	}
	return saved
}

// orderCommands runs commands that hold a session in the database for a moment.
func (d *driver) orderCommands(ctx context.Context, random *rand.Rand) {
	command := client.Command{Argv: []string{"sh", "-c", `psql "$DATABASE_URL" -c 'SELECT pg_sleep(1)'`}, Tools: true}
	repeat(ctx, random, d.opts.ChoresEvery, func(ctx context.Context) {
		via, s := Pick(random, d.nodes), Pick(random, d.busy)
		_ = d.order(&history.Order{Verb: history.Command, Target: s.name}, func() error {
			var problem bytes.Buffer
			exit, err := via.api.Run(ctx, s.name, command, nil, nil, &problem)
			if err == nil && exit != 0 {
				err = fmt.Errorf("exit status %d: %s", exit, &problem)
			}
			return err
		})
	})
}
