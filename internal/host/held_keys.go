package host

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host/service"
)

// A cache that restarts hands its keys to its next boot in the file of its farewell, which is in memory. So a restart needs no disk.

// restart is stop for a cache that is to boot again at once.
func (p *process) restart(note string) {
	p.restarts.Store(true)
	p.stop(note)
}

func fromStart(file *os.File) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }

// storeKeys makes an image of the file that a cache has left.
func (in *Instance) storeKeys(ctx context.Context, keys *os.File, note string) (SealedPart, error) {
	ref, err := image.WriteStream(ctx, in.host.ImageDir(in.spec.ID, app.Cache), fromStart(keys), in.imageOptions(app.Cache))
	return SealedPart{Image: ref, DataOnly: true, DataFormat: service.RedisFormat(keys), Note: note}, err
}

// storeHeldKeys is for a sleep that has come in the middle of a restart. The instance is frozen.
func (in *Instance) storeHeldKeys(ctx context.Context) error {
	p := in.parts[app.Cache]
	in.mu.Lock()
	keys, note := p.heldKeys, p.sealed.Note
	in.mu.Unlock()
	if keys == nil {
		return nil
	}
	sealed, err := in.storeKeys(ctx, keys, note)
	if err != nil {
		return fmt.Errorf("save the keys of %s: %w", app.Cache, err)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	p.sealed, p.heldKeys = sealed, nil
	return keys.Close()
}

// hasKeys reports whether the part boots from what its clean stop has left.
func (s *start) hasKeys() bool { return s.sealed.DataOnly || s.heldKeys != nil }

func (s *start) copyKeys(ctx context.Context, to io.Writer) error {
	if s.heldKeys == nil {
		return image.ReadStream(ctx, s.in.host.ImageDir(s.in.spec.ID, s.name), s.sealed.Image, to, s.in.imageOptions(s.name))
	}
	_, err := io.Copy(to, fromStart(s.heldKeys))
	return err
}
