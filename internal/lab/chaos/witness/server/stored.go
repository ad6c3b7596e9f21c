package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"

	"github.com/jackc/pgx/v5"

	"tidewell/internal/lab/chaos/witness"
)

const (
	dataDir      = "/data"
	appendedPath = dataDir + "/appended"
)

func appendToFile(id int64) (reply witness.Reply, err error) {
	file, err := os.OpenFile(appendedPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return reply, err
	}
	defer file.Close()
	dir, err := os.Open(dataDir)
	if err != nil {
		return reply, err
	}
	defer dir.Close()
	if _, err = fmt.Fprintf(file, "<%d>\n", id); err == nil {
		reply.Count, err = file.Seek(0, io.SeekCurrent)
	}
	return reply, errors.Join(err, file.Sync(), dir.Sync())
}

func (s *server) lastAudit(w http.ResponseWriter, r *http.Request) {
	s.working.Lock()
	defer s.working.Unlock()
	s.audit(w, r)
}

func (s *server) audit(w http.ResponseWriter, r *http.Request) {
	contents, err := s.contents(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(w).Encode(contents)
}

func (s *server) contents(ctx context.Context) (c witness.Contents, err error) {
	rows, _ := s.db.Query(ctx, witness.RowsSQL) // CollectRows reports a failure
	if c.Rows, err = pgx.CollectRows(rows, pgx.RowToStructByPos[witness.Row]); err != nil {
		return c, err
	}
	rows, _ = s.db.Query(ctx, "SELECT boot, serial, 0, due FROM fired")
	if c.Fired, err = pgx.CollectRows(rows, pgx.RowToStructByPos[witness.Arrival]); err != nil {
		return c, err
	}
	rows, _ = s.db.Query(ctx, "SELECT id, took FROM jobs")
	if c.Jobs, err = pgx.CollectRows(rows, pgx.RowToStructByPos[witness.Job]); err != nil {
		return c, err
	}
	if c.Unsound, err = s.bulk.verify(ctx, 0, s.bulk.rows); err != nil {
		return c, err
	}
	if c.Behind, err = s.sequencesBehind(ctx); err != nil {
		return c, err
	}
	amcheck := exec.CommandContext(ctx, "pg_amcheck", "--heapallindexed", "--schema=public", os.Getenv("DATABASE_URL"))
	if output, err := amcheck.CombinedOutput(); err != nil {
		c.Unsound += fmt.Sprintf("%v: %.500s", err, output)
	}
	text, err := os.ReadFile(appendedPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	c.Appended = witness.ParseAppended(text)
	return c, nil
}
