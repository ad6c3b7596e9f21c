package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"tidewell/internal/lab/chaos/witness"
)

const wishesDir = "/tmp/tidewell"

// counter serves one request at a time.
var counter sync.Mutex

func standInLine() {
	counter.Lock()
	defer counter.Unlock()
	time.Sleep(witness.TurnTime)
}

// receive reads a request's upload, and describes any damage. A body that breaks off is an error, not damage.
func receive(body io.Reader, request witness.Request) (damage string, err error) {
	got, want := crc32.NewIEEE(), crc32.NewIEEE()
	length, err := io.Copy(got, body)
	_, _ = io.Copy(want, request.Upload())
	if err == nil && got.Sum32() != want.Sum32() {
		damage = fmt.Sprintf("an upload of %d bytes came as %d others. ", request.UploadBytes, length)
	}
	return damage, err
}

// takeJob does its work after the answer, and asks the platform for the time to do so.
func (s *server) takeJob(request witness.Request) error {
	taken := time.Now().Round(0) // by the wall clock, as the file is
	due := taken.Add(request.Lasts)
	path, until := fmt.Sprint(wishesDir, "/awake-until-", request.ID), due.Add(time.Minute)
	if request.Op == witness.DelayedJob {
		path, until = fmt.Sprint(wishesDir, "/wake-at-", request.ID), due
	}
	if err := errors.Join(os.MkdirAll(wishesDir, 0o755), os.WriteFile(path, []byte(until.Format(time.RFC3339Nano)), 0o644)); err != nil {
		return err
	}
	go func() {
		for time.Now().Before(due) {
			time.Sleep(100 * time.Millisecond)
		}
		_, err := s.db.Exec(context.Background(), "INSERT INTO jobs VALUES ($1, $2)", request.ID, int64(time.Since(taken)))
		if err := errors.Join(err, os.Remove(path)); err != nil {
			log.Printf("job %d: %v", request.ID, err)
		}
	}()
	return nil
}
