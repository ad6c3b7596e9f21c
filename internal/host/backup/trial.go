package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/host/footprint"
	"tidewell/internal/host/pgdump"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

// No rule tells which dumps will load, since a load runs the app's functions. So each backup's dump is
// loaded as it is made, into a cluster on the node's own disk that is then thrown away.

// TrialsFolder is in Options.Dir.
const TrialsFolder = "trials"

// A trial leaves as much of the node's disk free as it holds itself, within these bounds. A volume counts
// as full once less is free than it holds, so a trial also leaves that much, and the lower bound on top.
const leastLeftBytes, mostLeftBytes = 256 << 20, 8 << 30

// trialMemoryBytes is the memory that a trial gets in place of a disk that cannot spare as much.
const trialMemoryBytes = 512 << 20

var errNoRoomToTry = errors.New("there is no room to try this backup out")

// ErrWouldNotRestore marks a dump that has failed its trial.
var ErrWouldNotRestore = errors.New("it would not restore")

// dumpAndTry fails unless the dump loads. With errNoRoomToTry it has still written all of it.
// It fills in the search paths and the orders of columns of about.
func (k *Keeper) dumpAndTry(ctx context.Context, dump io.Writer, about *app.Dump) error {
	major, err := k.askStep(ctx, app.DB, "major_version")
	if err != nil {
		return err
	}
	endTurn, err := k.awaitTrialTurn(ctx)
	if err != nil {
		return err
	}
	defer endTurn()
	about.ColumnOrders, err = k.dumpInto(ctx, dump, "", about.SearchPaths, func(ctx context.Context, l loading, _ *dumpHead) error {
		l.settings, l.notes = ofRole(about.RoleSettings), io.Discard
		return k.tryDump(ctx, major, l)
	})
	if refusal, ok := errors.AsType[loadRefusal](err); ok {
		return fmt.Errorf("%w: %w", ErrWouldNotRestore, refusal.error)
	}
	return err
}

// awaitTrialTurn has trials take turns, since they share a port and each may take much memory.
func (k *Keeper) awaitTrialTurn(ctx context.Context) (end func(), _ error) {
	select {
	case k.trialTurn <- struct{}{}:
		return func() { <-k.trialTurn }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// loadRefusal is why a whole dump did not load.
type loadRefusal struct{ error }

// dumpHead describes the snapshot of a dump. Only one for another major version has an inventory.
type dumpHead struct {
	Comparisons, ColumnOrders map[string]string
	Inventory                 []item
}

// dumpInto has load read a dump as it is made. Its prepare fills in the head, and tells the loader
// what its definitions must compare with, and to add to paths.
func (k *Keeper) dumpInto(ctx context.Context, dump io.Writer, forMajor string, paths map[string]string,
	load func(context.Context, loading, *dumpHead) error,
) (columnOrders map[string]string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copied, feed := io.Pipe()
	output := &headedDump{rest: io.MultiWriter(dump, feed)}
	tried := make(chan error, 1)
	go func() {
		input := bufio.NewReaderSize(copied, dumpBufferBytes)
		var head dumpHead
		tried <- load(ctx, loading{dump: input, prepare: func(loader *pgdump.Loader) error {
			if _, err := input.Peek(1); err != nil { // the head comes before it
				return err
			}
			err := json.Unmarshal(output.head, &head)
			loader.Expect(head.Comparisons, paths)
			loader.UseColumnOrders(head.ColumnOrders)
			return err
		}}, &head)
		_, _ = io.Copy(io.Discard, copied)
	}()
	err := k.runDump(ctx, output, forMajor)
	if feed.CloseWithError(err); err != nil {
		cancel()
	}
	if refusal := <-tried; err != nil {
		return nil, err
	} else if err = refusal; err != nil && !errors.Is(err, errNoRoomToTry) {
		return nil, loadRefusal{refusal}
	}
	var head dumpHead // which a load without room has not read
	if err := json.Unmarshal(output.head, &head); err != nil {
		return nil, err
	}
	return head.ColumnOrders, err
}

// headedDump keeps the first line that is written to it, and passes the rest on.
type headedDump struct {
	head []byte
	rest io.Writer
}

func (d *headedDump) Write(p []byte) (int, error) {
	const maxHeadBytes = 64 << 20
	taken := 0
	if !bytes.HasSuffix(d.head, []byte("\n")) {
		taken = cmp.Or(bytes.IndexByte(p, '\n')+1, len(p))
		d.head = append(d.head, p[:taken]...)
	}
	if len(d.head) > maxHeadBytes {
		return 0, fmt.Errorf("the list of the database's definitions is over %d MiB", maxHeadBytes>>20)
	} else if taken == len(p) {
		return taken, nil
	}
	passed, err := d.rest.Write(p[taken:])
	return taken + passed, err
}

func (k *Keeper) tryDump(ctx context.Context, major string, l loading) error {
	trials := filepath.Join(k.opts.Dir, TrialsFolder)
	if os.MkdirAll(trials, 0o700) != nil {
		return errNoRoomToTry
	}
	try := func(ctx context.Context, attach func(*sandbox.Cell) error) error {
		server, err := k.stack.Runner.NewServer(Program{k.opts.Programs.TrialPostgres(major), "backup", ""})
		if err != nil {
			return err
		}
		defer server.Close()
		if err := errors.Join(attach(server.Cell()), server.Furnish(ctx)); err != nil {
			return err
		}
		if err := bootNew(ctx, server); err != nil {
			return err
		}
		return k.fillAndCheck(ctx, server, l)
	}
	largestBytes, memoryBytes := k.largestGrowingVolume(trials), min(cmp.Or(k.opts.TrialMemoryBytes, trialMemoryBytes), k.mostTrialBytes())
	if !k.hasRoomToTry(trials, memoryBytes, largestBytes+memoryBytes) {
		return tryInMemory(ctx, memoryBytes, try)
	}
	return k.tryOnDisk(ctx, trials, largestBytes, try)
}

// fillAndCheck is for a dump of the app's present database, whose generated columns must get the same values.
func (k *Keeper) fillAndCheck(ctx context.Context, server Server, l loading) error {
	if err := k.fillCluster(ctx, server, l); err != nil {
		return err
	}
	port := strconv.Itoa(server.Service().Port)
	if err := k.step(ctx, "", nil, nil, "check_generated", port); err != nil || l.finish == nil {
		return err
	}
	return l.finish(ctx, port)
}

// trial loads a dump into a cell, once attach has given that a folder for it.
type trial func(ctx context.Context, attach func(*sandbox.Cell) error) error

func tryInMemory(ctx context.Context, sizeBytes int64, try trial) error {
	var memory *os.File
	err := try(ctx, func(cell *sandbox.Cell) (err error) {
		memory, err = cell.AttachMemory(sandbox.DataDir, sizeBytes)
		return err
	})
	if memory == nil {
		return err
	}
	defer memory.Close()
	var space unix.Statfs_t
	// A server that has stopped for lack of room cannot say so, and one that can has removed the statement's files.
	if err != nil && (strings.Contains(err.Error(), "No space left") || unix.Fstatfs(int(memory.Fd()), &space) == nil && (space.Bfree < space.Blocks/8 || space.Ffree == 0)) {
		return errNoRoomToTry
	}
	return err
}

func (k *Keeper) tryOnDisk(ctx context.Context, trials string, largestBytes int64, try trial) error {
	dir, err := os.MkdirTemp(trials, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wait.For(ctx, footprint.Every) {
			if taken, err := footprint.Of(dir); err != nil || !k.hasRoomToTry(trials, taken, largestBytes) {
				break
			}
		}
		stop(errNoRoomToTry)
	}()
	err = try(ctx, func(cell *sandbox.Cell) error {
		return errors.Join(os.Chown(dir, k.opts.UID, k.opts.UID), cell.Attach(dir, sandbox.DataDir, true))
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil && !k.hasRoomToTry(trials, 0, largestBytes) {
		return errNoRoomToTry
	}
	return err
}

// largestGrowingVolume leaves out those that the disk has made full already: a trial takes nothing from them.
func (k *Keeper) largestGrowingVolume(dir string) (largestBytes int64) {
	free, err := statefile.FreeBytes(dir)
	if err != nil || k.opts.VolumeSizes == nil {
		return 0
	}
	for _, bytes := range k.opts.VolumeSizes() {
		if min(bytes, mostLeftBytes) < free {
			largestBytes = max(largestBytes, bytes)
		}
	}
	return largestBytes
}

func (k *Keeper) mostTrialBytes() int64 {
	return RestoreRoom * cmp.Or(k.stack.Runner.Release().Limits.DiskBytes, app.DefaultDiskBytes)
}

func (k *Keeper) hasRoomToTry(dir string, heldBytes, volumeBytes int64) bool {
	free, err := statefile.FreeBytes(dir)
	return heldBytes <= k.mostTrialBytes() && err == nil &&
		free >= max(min(heldBytes, mostLeftBytes), min(volumeBytes, mostLeftBytes)+leastLeftBytes)
}
