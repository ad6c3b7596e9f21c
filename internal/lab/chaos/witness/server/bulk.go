package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	bulkRowBytes = 1024
	bulkFiller   = "repeat(md5(id::text), 30)"
)

// bulk is a table that only makes the database large. Each row's content follows from its ID.
type bulk struct {
	db   *pgxpool.Pool
	rows int
}

func (b bulk) create(ctx context.Context) error {
	_, err := b.db.Exec(ctx, fmt.Sprintf(`
CREATE TABLE IF NOT EXISTS bulk AS SELECT id, %s AS filler FROM generate_series(0, %d) id;
CREATE INDEX IF NOT EXISTS bulk_by_id ON bulk (id)`, bulkFiller, b.rows-1))
	return err
}

// verify describes any damage in a run of rows.
func (b bulk) verify(ctx context.Context, first, count int) (damage string, err error) {
	var whole int
	err = b.db.QueryRow(ctx, "SELECT count(*) FROM bulk WHERE id >= $1 AND id < $2 AND filler = "+bulkFiller, first, first+count).Scan(&whole)
	if err == nil && whole != count {
		damage = fmt.Sprintf("%d of the large table's %d rows from %d on are whole", whole, count, first)
	}
	return damage, err
}
