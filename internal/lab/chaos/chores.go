package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// orderBackups records what each dump holds.
func (d *driver) orderBackups(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, d.opts.ChoresEvery, func(ctx context.Context) {
		via, order := Pick(random, d.nodes), &history.Order{Verb: history.Backup, Target: Pick(random, d.busy).name}
		_ = d.order(order, func() error {
			var dump bytes.Buffer
			err := via.backUp(ctx, order.Target, &dump, io.Discard)
			if err == nil {
				order.Saved = savedIn(&dump)
			}
			return err
		})
	})
}

func (e *entrance) backUp(ctx context.Context, name string, dump, files io.Writer) error {
	dumped, err := e.api.DumpDatabase(ctx, name, dump, io.Discard)
	if err != nil {
		return err
	}
	return e.api.ArchiveData(ctx, name, dumped, files, io.Discard)
}

func savedIn(dump io.Reader) *history.Saved {
	saved := &history.Saved{Counts: map[int64]int64{}, Rows: map[int64]int64{}}
	err := eachRow(dump, func(table string, first, second int64) {
		if table == "counters" {
			saved.Counts[first] = second
		} else {
			saved.Rows[second]++
		}
	})
	if err != nil {
		saved.Unreadable = err.Error()
	}
	return saved
}

// eachRow passes on the first two columns of a dump's counters and writes.
func eachRow(dump io.Reader, do func(table string, first, second int64)) error {
	read := exec.Command("pg_restore", "--data-only", "--table=counters", "--table=writes", "--file=-")
	read.Stdin = dump
	script, err := read.Output()
	var table string
	for line := range strings.Lines(string(script)) {
		var first, second int64
		if name, found := strings.CutPrefix(line, "COPY public."); found {
			table, _, _ = strings.Cut(name, " ")
		} else if _, err := fmt.Sscan(line, &first, &second); err == nil {
			do(table, first, second)
		}
	}
	return err
}

// takeBackups records the rows and files of each backup that succeeds, whatever rewind it meets.
func (r *rewinder) takeBackups(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, r.opts.RewindEvery/8, func(ctx context.Context) {
		step := history.Step{Backup: true, Seen: &history.Seen{}}
		r.step(ctx, &step, func(ctx context.Context) error {
			var dump, files bytes.Buffer
			err := Pick(random, r.nodes).backUp(ctx, r.name, &dump, &files)
			if err == nil {
				step.Seen.Contents = contentsOf(&dump, &files)
			}
			return err
		})
	})
}

func contentsOf(dump, files io.Reader) (c witness.Contents) {
	dumpErr := eachRow(dump, func(table string, id, _ int64) {
		if table == "writes" {
			c.Rows = append(c.Rows, witness.Row{ID: id})
		}
	})
	unpack := exec.Command("tar", "--extract", "--to-stdout") // the app has one file
	unpack.Stdin = files
	text, err := unpack.Output()
	if err = errors.Join(dumpErr, err); err != nil {
		c.Unsound = "it cannot be read: " + err.Error()
	}
	c.Appended = witness.ParseAppended(text)
	return c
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
