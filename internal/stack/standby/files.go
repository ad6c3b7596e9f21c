package standby

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewell/internal/engine/kept"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

const (
	// fileService is a stream: the caller writes a digest and reads the kept file.
	fileService = "standby.file"
	fileTimeout = 10 * time.Minute
)

// Files gets a node its own copies of the system's files that its images map, whichever node saved those.
type Files struct {
	ctx      context.Context
	peers    *peer.Transport
	store    *kept.Store
	logger   *slog.Logger
	fetching singleflight.Group
}

// NewFiles serves this node's copies to the others, until the transport is closed.
func NewFiles(ctx context.Context, peers *peer.Transport, store *kept.Store, logger *slog.Logger) *Files {
	f := &Files{ctx: ctx, peers: peers, store: store, logger: logger}
	listener := peers.Listen(fileService)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go f.send(conn)
		}
	}()
	return f
}

// send reports no errors: the receiver finds the wrong content, and asks another node.
func (f *Files) send(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(fileTimeout))
	var digest kept.Digest
	if _, err := io.ReadFull(conn, digest[:]); err != nil {
		return
	}
	if file, err := f.store.Open(digest); err == nil {
		defer file.Close()
		_, _ = io.Copy(conn, file)
	}
}

// Ensure copies each file from where it is installed, or else from one of the given nodes.
// A file that is not to be had only costs a boot, so it is no error.
func (f *Files) Ensure(from []peer.ID, files ...kept.File) {
	for _, file := range files {
		if err := f.ensure(file, from); err != nil {
			f.logger.Debug("file was not kept", "path", file.Path, "error", err)
		}
	}
}

// Await is Ensure for a wake: it gets the files side by side, and the copying goes on if ctx ends first.
func (f *Files) Await(ctx context.Context, from []peer.ID, files []kept.File) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		var all sync.WaitGroup
		for _, file := range files {
			all.Go(func() { f.Ensure(from, file) })
		}
		all.Wait()
	}()
	_ = wait.On(ctx, done)
}

func (f *Files) ensure(file kept.File, from []peer.ID) error {
	if f.store.Want(file.Digest) {
		return nil
	} else if file.IsInstalled() {
		f.store.Keep(file.Digest, file.Path) // it has the file open, so no update can come between
		return nil
	}
	for {
		asked := false // the failure of another caller's fetch says nothing of these nodes
		_, err, _ := f.fetching.Do(file.Digest.String(), func() (any, error) {
			asked = true
			return nil, f.fetchFromAny(from, file.Digest)
		})
		if err == nil || asked {
			return err
		}
	}
}

func (f *Files) fetchFromAny(nodes []peer.ID, digest kept.Digest) error {
	failures := errors.New("no other replica has the file")
	for _, node := range nodes {
		if node == f.peers.Self() {
			continue
		}
		err := f.fetch(node, digest)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (f *Files) fetch(node peer.ID, digest kept.Digest) error {
	ctx, cancel := context.WithTimeout(f.ctx, fileTimeout)
	defer cancel()
	ctx, stop := f.peers.WhileAnswering(ctx, node)
	defer stop()
	conn, err := f.peers.Dial(ctx, node, fileService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := conn.Write(digest[:]); err != nil {
		return err
	}
	content := bufio.NewReader(conn)
	if _, err := content.Peek(1); err != nil { // it has none
		return err
	}
	return f.store.Put(digest, content)
}
