package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"

	"tidewell/internal/wait"
)

const (
	// An object is rotten if it fails so many more times, and each time another has just been read.
	rotTries, rotPause = 3, 200 * time.Millisecond
	witnessBytes       = 64 << 10
)

// storeFailure is one of the store's own to deliver an object.
type storeFailure struct{ error }

func (f storeFailure) Unwrap() error { return f.error }

// mayBeRot is false for what a store says to all callers alike, such as a refusal or an order to slow down.
func mayBeRot(err error) bool {
	failure, ok := err.(storeFailure) //nolint:errorlint // a wrapped one is about another object, which use has read
	return ok && (errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN) ||
		errors.Is(err, syscall.ECONNRESET) || minio.ToErrorResponse(failure.error).StatusCode == http.StatusInternalServerError)
}

// whyFailed tells a rotten object from an outage. A store that checks its disks delivers no bad bytes, but an error.
func (b *Bucket) whyFailed(ctx context.Context, name string, failure error) error {
	if !mayBeRot(failure) {
		return failure
	}
	for range rotTries {
		if !wait.For(ctx, rotPause) || !b.deliversAnother(ctx, name) || !mayBeRot(b.fetch(ctx, name, discard)) {
			return failure
		}
	}
	return fmt.Errorf("%w: the store delivers other objects, but for this one: %s", ErrDamaged, failure.Error())
}

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

func (b *Bucket) deliversAnother(ctx context.Context, name string) bool {
	tried := 0
	for other, err := range b.beside(ctx, name) {
		if tried++; err != nil || tried > mostWitnesses {
			return false
		} else if b.fetch(ctx, other, func(r io.Reader) error { return discard(io.LimitReader(r, witnessBytes)) }) == nil {
			return true
		}
	}
	return false
}
