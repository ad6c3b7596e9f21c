package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"syscall"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// A cache that restarts hands its keys to its next boot in the file of its farewell, which is in memory. So a restart needs no disk.

// keysState is what only a process of the cache has.
type keysState struct {
	farewell farewell    // made by a clean stop, if there is a DataFile
	restarts atomic.Bool // see restart
	lostData bool        // its stop left nothing to boot from; set before gone is closed
}

// restart is stop for a cache that is to boot again at once.
func (p *process) restart(note string) {
	p.restarts.Store(true)
	p.stop(note)
}

func fromStart(file *os.File) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }

// storeKeys makes an image of the file that a cache has left.
func (c *redisPart) storeKeys(ctx context.Context, keys *os.File, note string) (SealedPart, error) {
	ref, err := image.WriteStream(ctx, c.imageDir(), fromStart(keys), c.imageOptions())
	return SealedPart{Image: ref, DataOnly: true, DataFormat: service.RedisFormat(keys), Note: note}, err
}

// storeHeldKeys is for a sleep that has come in the middle of a restart, or after a stop on a full disk. The instance is frozen.
func (c *redisPart) storeHeldKeys(ctx context.Context) error {
	c.in.mu.Lock()
	keys, note := c.heldKeys, c.sealed.Note
	c.in.mu.Unlock()
	if keys == nil {
		return nil
	}
	sealed, err := c.storeKeys(ctx, keys, note)
	if how, _ := roomStopOf(ctx); how.MayLeaveKeys && errors.Is(err, syscall.ENOSPC) {
		return nil // see sealKeysLeft
	} else if err != nil {
		return fmt.Errorf("save the keys of %s: %w", app.Cache, err)
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	c.rest(sealed)
	c.heldKeys = nil
	return keys.Close()
}

// sealKeysLeft follows the save, if the disk has taken no keys. They go with the hand-over, or else the seal and the app's log say that they are lost.
func (c *redisPart) sealKeysLeft(ctx context.Context, sealed Sealed) {
	c.in.mu.Lock()
	keys, note := c.heldKeys, c.sealed.Note
	c.in.mu.Unlock()
	if keys == nil {
		return
	}
	if how, _ := roomStopOf(ctx); how.HandedOver != nil {
		part, err := c.storeKeysInMemory(ctx, keys, note, how.HandedOver)
		if err == nil {
			sealed.Parts[app.Cache] = part
			return
		}
		c.in.host.opts.Logger.Warn("a cache's keys could not be kept in memory", "stack", c.in.spec.ID, "error", err)
	}
	sealed.Parts[app.Cache] = SealedPart{Note: keysLeftNote, DataLost: true}
	c.in.log.Printf("%s will start empty: %s", c.name, keysLeftNote)
}

// addSpareKeys stops a cache whose image has just been saved, and seals what it leaves beside that, if the spec asks for it.
// The cache runs for that, and its image lacks whatever it does then. So nobody may hear from it: the app stays frozen, and tunnels are cut.
func (c *redisPart) addSpareKeys(ctx context.Context, sealed Sealed) (Sealed, error) {
	proc := c.current()
	if proc == nil || proc.DataFile == "" || c.in.spec.SparesKeys == nil || !c.in.spec.SparesKeys() {
		return sealed, nil
	}
	letIn, err := proc.shutOut(ctx)
	defer letIn()
	if err != nil {
		return Sealed{}, err
	}
	if err := c.stopFrozen(ctx, "its keys were saved for a reboot"); err != nil {
		return Sealed{}, err
	} else if err := c.storeHeldKeys(ctx); err != nil {
		return Sealed{}, err
	}
	part, left := sealed.Parts[app.Cache], c.state().sealed
	part.SpareData, part.DataFormat = left.Image, left.DataFormat
	if part.DataLost = left.Image.IsZero(); part.DataLost {
		part.Note = strings.ToValidUTF8(left.Note, "?")
	}
	sealed.Parts[app.Cache] = part
	return sealed, nil
}

// hasKeys reports whether the part boots from what its clean stop has left.
func (s *start) hasKeys() bool { return s.sealed.DataOnly || s.heldKeys != nil }

// placeKeys puts the file of a clean stop where the program will find it.
func (s *start) placeKeys(ctx context.Context, proc *process) error {
	scratch, err := proc.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return err
	}
	defer scratch.Close()
	file, err := scratch.Create(proc.SeedFile)
	if err != nil {
		return err
	}
	return errors.Join(s.copyKeys(ctx, file), file.Chown(proc.in.uid, proc.in.uid), file.Close())
}

func (s *start) copyKeys(ctx context.Context, to io.Writer) error {
	if s.heldKeys == nil {
		return image.ReadStream(ctx, s.part.imageDir(), s.sealed.Image, to, s.part.imageOptions())
	}
	_, err := io.Copy(to, fromStart(s.heldKeys))
	return err
}
