package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"tidewell/internal/lab/chaos/witness"
)

// draw makes or alters a sequence and uses it in one transaction, as a migration with a seed does.
// The table has no unique key, so that a repeat shows.
func (s *server) draw(ctx context.Context, r witness.Request) (reply witness.Reply, err error) {
	table := fmt.Sprint("tickets_", r.Key)
	prepare := fmt.Sprintf("SELECT pg_advisory_xact_lock(%d); CREATE TABLE IF NOT EXISTS %s (number bigserial, id bigint NOT NULL);", r.Key, table)
	if r.Alters {
		prepare += fmt.Sprintf("ALTER SEQUENCE %s_number_seq INCREMENT BY %d", table, 1+r.ID%3)
	}
	err = pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, prepare); err != nil {
			return err
		}
		return tx.QueryRow(ctx, "INSERT INTO "+table+" (id) VALUES ($1) RETURNING number", r.ID).Scan(&reply.Count)
	})
	return reply, err
}

func (s *server) sequencesBehind(ctx context.Context) (behind []string, err error) {
	rows, _ := s.db.Query(ctx, "SELECT tablename FROM pg_tables WHERE tablename LIKE 'tickets%'") // CollectRows reports a failure
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		// The rows are of the statement's start, and the sequence is read later.
		query := fmt.Sprintf("SELECT max(number), count(*) - count(DISTINCT number), (SELECT last_value - (NOT is_called)::int FROM %s_number_seq) FROM %[1]s", table)
		var highest, repeats, given int64
		if err := s.db.QueryRow(ctx, query).Scan(&highest, &repeats, &given); err != nil {
			return nil, err
		}
		if given < highest || repeats > 0 {
			behind = append(behind, fmt.Sprintf("the sequence of %s is at %d, beside rows up to %d with %d repeats", table, given, highest, repeats))
		}
	}
	return behind, nil
}
