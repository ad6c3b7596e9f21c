package host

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

	"tidewell/internal/app"
	"tidewell/internal/host/pgdump"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

// No rule tells which dumps will load, since a load runs the app's functions. So each backup's dump is
// loaded as it is made, into a cluster on the node's own disk that is then thrown away.

// trialsFolder is in Options.Dir.
const trialsFolder = "trials"

// A trial leaves as much of the node's disk free as it holds itself, within these bounds. A volume counts
// as full once less is free than it holds, so a trial also leaves that much, and the lower bound on top.
const leastLeftBytes, mostLeftBytes = 256 << 20, 8 << 30

var (
	errNoRoomToTry     = errors.New("there is no room to try this backup out")
	errWouldNotRestore = errors.New("it would not restore")
)

// dumpAndTry fails unless the dump loads. With errNoRoomToTry it has still written all of it.
// It fills in the search paths of about.
func (in *Instance) dumpAndTry(ctx context.Context, dump io.Writer, about app.Dump) error {
	select { // trials share a port, and each may take much memory
	case in.trialTurn <- struct{}{}:
		defer func() { <-in.trialTurn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copied, feed := io.Pipe()
	output := &headedDump{rest: io.MultiWriter(dump, feed)}
	tried := make(chan error, 1)
	go func() {
		input := bufio.NewReaderSize(copied, dumpBufferBytes)
		tried <- in.tryDump(ctx, input, ofRole(about.RoleSettings), func(loader *pgdump.Loader) error {
			if _, err := input.Peek(1); err != nil { // the head comes before it
				return err
			}
			var comparisons map[string]string
			err := json.Unmarshal(output.head, &comparisons)
			loader.Expect(comparisons, about.SearchPaths)
			return err
		})
		_, _ = io.Copy(io.Discard, copied)
	}()
	err := in.runDump(ctx, output)
	if feed.CloseWithError(err); err != nil {
		cancel()
	}
	switch refusal := <-tried; {
	case err != nil || refusal == nil:
		return err
	case errors.Is(refusal, errNoRoomToTry):
		return refusal
	default:
		return fmt.Errorf("%w: %w", errWouldNotRestore, refusal)
	}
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
		return 0, fmt.Errorf("the list of definitions that use the app's own operators is over %d MiB", maxHeadBytes>>20)
	} else if taken == len(p) {
		return taken, nil
	}
	passed, err := d.rest.Write(p[taken:])
	return taken + passed, err
}

func (in *Instance) tryDump(ctx context.Context, dump *bufio.Reader, settings []pgdump.Setting, prepare func(*pgdump.Loader) error) (err error) {
	trials := filepath.Join(in.host.opts.Dir, trialsFolder)
	if os.MkdirAll(trials, 0o700) != nil {
		return errNoRoomToTry
	}
	largestBytes := in.host.largestGrowingVolume(trials)
	hasRoom := func(heldBytes int64) bool { return in.hasRoomToTry(trials, heldBytes, largestBytes) }
	if !hasRoom(0) {
		return errNoRoomToTry
	}
	major, err := in.askStep(ctx, app.DB, "major_version")
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(trials, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wait.For(ctx, measureEvery) {
			if taken, err := folderBytes(dir); err != nil || !hasRoom(taken) {
				break
			}
		}
		stop(errNoRoomToTry)
	}()
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if err != nil && !hasRoom(0) {
			err = errNoRoomToTry
		}
	}()
	server, err := in.newProcess(program{Service: in.host.opts.Programs.TrialPostgres(major), source: "backup"}, nil)
	if err != nil {
		return err
	}
	defer server.close()
	server.trustExtensions()
	if err := errors.Join(os.Chown(dir, in.uid, in.uid), server.cell.Attach(dir, sandbox.DataDir, true), server.offerPrepared(ctx)); err != nil {
		return err
	}
	if err := in.fillCluster(ctx, server, dump, settings, io.Discard, prepare); err != nil {
		return err
	}
	return in.backupStep(ctx, "", nil, nil, "check_generated", strconv.Itoa(server.Port))
}

// largestGrowingVolume leaves out those that the disk has made full already: a trial takes nothing from them.
func (h *Host) largestGrowingVolume(dir string) (largestBytes int64) {
	free, err := statefile.FreeBytes(dir)
	if err != nil || h.opts.VolumeSizes == nil {
		return 0
	}
	for _, bytes := range h.opts.VolumeSizes() {
		if min(bytes, mostLeftBytes) < free {
			largestBytes = max(largestBytes, bytes)
		}
	}
	return largestBytes
}

func (in *Instance) hasRoomToTry(dir string, heldBytes, volumeBytes int64) bool {
	in.mu.Lock()
	limit := cmp.Or(in.release.Limits.DiskBytes, app.DefaultDiskBytes)
	in.mu.Unlock()
	free, err := statefile.FreeBytes(dir)
	return heldBytes <= RestoreRoom*limit && err == nil &&
		free >= max(min(heldBytes, mostLeftBytes), min(volumeBytes, mostLeftBytes)+leastLeftBytes)
}
