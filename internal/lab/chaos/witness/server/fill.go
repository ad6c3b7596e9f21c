package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"tidewell/internal/lab/chaos/witness"
)

const (
	fullFor = time.Second // so that other requests meet the full volumes
	// writtenBytes is about how much of /data is written. The rest is only reserved.
	writtenBytes = 2 << 20
	mostRounds   = 1000
)

// fill uses only what goes away with the request, even if that ends in a crash.
func fill(ctx context.Context) (reply witness.Reply, err error) {
	db, err := pgx.Connect(ctx, os.Getenv("DATABASE_URL"))
	if err != nil {
		return reply, err
	}
	defer db.Close(ctx)
	file, err := os.OpenFile(dataDir, unix.O_TMPFILE|os.O_RDWR, 0o600)
	if err != nil {
		return reply, err
	}
	defer file.Close()
	fromTable, tableErr := fillTable(ctx, db)
	fromFile, fileErr := fillFile(file)
	time.Sleep(fullFor)
	return witness.Reply{Dropped: fromTable + fromFile}, errors.Join(tableErr, fileErr)
}

// untilFull repeats a write until it is refused for want of room.
func untilFull(write func() error) error {
	for range mostRounds {
		if err := write(); err != nil && strings.Contains(err.Error(), witness.NoSpace) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errors.New("the quota does not hold")
}

func fillTable(ctx context.Context, db *pgx.Conn) (dropped string, err error) {
	if _, err := db.Exec(ctx, "CREATE TEMP TABLE filler (n int, body text)"); err != nil {
		return "", err
	}
	var accepted, found int64
	err = untilFull(func() error {
		tag, err := db.Exec(ctx, "INSERT INTO filler SELECT n, repeat(md5(n::text), 50) FROM generate_series(1, 1000) n")
		accepted += tag.RowsAffected()
		return err
	})
	if err != nil {
		return "", err
	}
	err = db.QueryRow(ctx, "SELECT count(*) FROM filler WHERE body = repeat(md5(n::text), 50)").Scan(&found)
	if err == nil && found != accepted {
		dropped = fmt.Sprintf("a table has %d of its %d rows. ", found, accepted)
	}
	return dropped, err
}

func fillFile(file *os.File) (dropped string, err error) {
	var room unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &room); err != nil {
		return "", err
	}
	start := max(int64(room.Bavail)*room.Bsize-writtenBytes, 0)
	_ = unix.Fallocate(int(file.Fd()), 0, 0, start) // another request may have taken the room
	var accepted []byte
	if _, err := file.Seek(start, io.SeekStart); err != nil {
		return "", err
	}
	err = untilFull(func() error {
		chunk := bytes.Repeat(fmt.Append(nil, len(accepted), ";"), 30_000)
		n, err := file.Write(chunk)
		accepted = append(accepted, chunk[:n]...)
		return err
	})
	if err := errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		return "", err
	}
	found, err := io.ReadAll(io.NewSectionReader(file, start, 1<<30))
	if err == nil && !bytes.Equal(found, accepted) {
		dropped = fmt.Sprintf("a file differs from the %d bytes that were written to it.", len(accepted))
	}
	return dropped, err
}
