// Package bucket keeps compressed, encrypted objects in an S3 store or a folder.
//
// An object is an age file whose passphrase is the key, around a zstd stream. It appears whole or not at all.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
)

// Why an object cannot be read.
var (
	ErrMissing  = errors.New("it is missing")
	ErrWrongKey = errors.New("the key does not open it: give the nodes the --archive-key-file that it was written with")
	ErrDamaged  = errors.New("it is damaged")
	ErrCold     = errors.New("it is in cold storage: have the store restore it, and exempt the archive from the rule that moved it there")
)

// keyStretch is the least that age allows. The key is random, so there is nothing to guess.
const keyStretch = 1

// Entry is an object, or with a zero time a folder.
type Entry struct {
	Name    string // within the folder that was listed
	Written time.Time
}

type store interface {
	// put restarts the watchdog whenever it gets on with content that it has read earlier.
	put(ctx context.Context, name string, content io.Reader, roughBytes int64, dog watchdog) error
	get(ctx context.Context, name string) (io.ReadCloser, error)
	list(ctx context.Context, folder string) ([]Entry, error)
	remove(ctx context.Context, name string) error
	sweep(ctx context.Context, folder string, before time.Time) error
}

// Bucket is safe for concurrent use.
type Bucket struct {
	store store
	seal  *age.ScryptRecipient
	open  *age.ScryptIdentity
}

// Open takes s3://BUCKET/PREFIX?endpoint=URL&region=NAME, or the path of a folder. It makes no call yet.
func Open(location, key string) (b *Bucket, err error) {
	b = &Bucket{store: folder(location)}
	if strings.HasPrefix(location, "s3://") {
		b.store, err = openS3(location)
	} else if !filepath.IsAbs(location) {
		err = errors.New("give s3://BUCKET/PREFIX, or the whole path of a folder")
	}
	if err != nil {
		return nil, fmt.Errorf("bad archive: %w", err)
	}
	if b.seal, err = age.NewScryptRecipient(key); err != nil {
		return nil, err
	}
	b.seal.SetWorkFactor(keyStretch)
	if b.open, err = age.NewScryptIdentity(key); err != nil {
		return nil, err
	}
	b.open.SetMaxWorkFactor(keyStretch)
	return b, nil
}

// Write stores what fill writes, unless that fails.
func (b *Bucket) Write(ctx context.Context, name string, fill func(io.Writer) error) error {
	return b.WriteLarge(ctx, name, 0, fill)
}

// WriteLarge is Write for an object that may pass 156 GiB. It can have up to twice roughBytes.
func (b *Bucket) WriteLarge(ctx context.Context, name string, roughBytes int64, fill func(io.Writer) error) error {
	content, w := io.Pipe()
	filled := make(chan struct{})
	go func() {
		defer close(filled)
		w.CloseWithError(b.encode(w, fill))
	}()
	ctx, dog, stop := watch(ctx)
	defer stop()
	err := b.store.put(ctx, name, hookedReader{content, dog.pause, dog.restart}, roughBytes, dog)
	_ = content.Close()
	if <-filled; err != nil {
		return fmt.Errorf("write %s to the archive: %w", name, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

func (b *Bucket) encode(w io.Writer, fill func(io.Writer) error) error {
	sealed, err := age.Encrypt(w, b.seal)
	if err != nil {
		return err
	}
	packed, err := zstd.NewWriter(sealed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		return err
	}
	if err := fill(packed); err != nil {
		return fmt.Errorf("make its content: %w", err) // a bare EOF would pass for the end
	}
	return errors.Join(packed.Close(), sealed.Close())
}

// Read passes an object to use, and succeeds only if all of it is whole.
func (b *Bucket) Read(ctx context.Context, name string, use func(io.Reader) error) error {
	err := b.read(ctx, name, func(opened io.Reader) error { return unpack(opened, use) })
	if err == ErrWrongKey { //nolint:errorlint // a wrapped one is about another object, which use has read
		err = b.whyLocked(ctx, name)
	} else {
		err = b.whyFailed(ctx, name, err)
	}
	if err != nil {
		return fmt.Errorf("read %s from the archive: %w", name, err)
	}
	return nil
}

// read passes an object to use once it is decrypted.
func (b *Bucket) read(ctx context.Context, name string, use func(io.Reader) error) error {
	return b.fetch(ctx, name, func(stored io.Reader) error {
		opened, err := age.Decrypt(stored, b.open)
		if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
			return ErrWrongKey
		} else if err != nil {
			return ErrDamaged
		}
		return use(opened)
	})
}

// fetch passes an object to use as it is stored.
func (b *Bucket) fetch(ctx context.Context, name string, use func(io.Reader) error) error {
	ctx, dog, stop := watch(ctx)
	defer stop()
	content, err := b.store.get(ctx, name)
	if err != nil {
		return cmp.Or(context.Cause(ctx), error(storeFailure{err}))
	}
	defer content.Close()
	defer context.AfterFunc(ctx, func() { _ = content.Close() })()
	source := &watched{Reader: hookedReader{content, dog.restart, dog.pause}}
	if err = use(source); source.err != nil {
		return cmp.Or(context.Cause(ctx), error(storeFailure{source.err}))
	}
	return err
}

// Find is Read without the content, so it notices little damage.
func (b *Bucket) Find(ctx context.Context, name string) error {
	if err := b.whyFailed(ctx, name, b.fetch(ctx, name, func(io.Reader) error { return nil })); err != nil {
		return fmt.Errorf("find %s in the archive: %w", name, err)
	}
	return nil
}

func unpack(opened io.Reader, use func(io.Reader) error) error {
	unpacked, err := zstd.NewReader(opened, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer unpacked.Close()
	plain := &watched{Reader: unpacked}
	if err = use(plain); err == nil {
		_, err = io.Copy(io.Discard, plain)
	}
	if _, tail := io.Copy(io.Discard, io.LimitReader(opened, 1)); plain.err != nil || tail != nil {
		return ErrDamaged
	}
	return err
}

// watched remembers a reader's failure, which the layers above would take for their own.
type watched struct {
	io.Reader
	err error
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		w.err = err
	}
	return n, err
}

// List returns what is directly in a folder. The top is "".
func (b *Bucket) List(ctx context.Context, folder string) ([]Entry, error) {
	ctx, _, stop := watch(ctx)
	defer stop()
	entries, err := b.store.list(ctx, folder)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", cmp.Or(context.Cause(ctx), err))
	}
	return entries, nil
}

// Remove can be repeated.
func (b *Bucket) Remove(ctx context.Context, name string) error {
	ctx, _, stop := watch(ctx)
	defer stop()
	return b.store.remove(ctx, name)
}

// Sweep removes the unfinished uploads from before a time, anywhere beneath a folder. One that is still under way then fails.
func (b *Bucket) Sweep(ctx context.Context, folder string, before time.Time) error {
	ctx, _, stop := watch(ctx)
	defer stop()
	return b.store.sweep(ctx, folder, before)
}
