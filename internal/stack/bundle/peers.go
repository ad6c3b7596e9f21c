package bundle

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"tidewell/internal/format"
	"tidewell/internal/peer"
)

const (
	// fetchService is a stream: the caller writes a digest and reads the archive.
	fetchService = "bundle.fetch"
	ensureCall   = "bundle.ensure"

	copyTimeout = 10 * time.Minute
)

func (s *Store) servePeers() {
	peer.Handle(s.peers, ensureCall, func(ctx context.Context, from peer.ID, digest string) (struct{}, error) {
		_, err := s.Ensure(ctx, digest, []peer.ID{from})
		return struct{}{}, err
	})
	listener := s.peers.Listen(fetchService)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.send(conn)
		}
	}()
}

// send reports no errors: the receiver sees a short archive and asks another node.
func (s *Store) send(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(copyTimeout))
	digest := make([]byte, hex.EncodedLen(32))
	if _, err := io.ReadFull(conn, digest); err != nil {
		return
	}
	_ = s.Export(string(digest), conn)
}

// Ensure returns the folder with the bundle's files, fetching the bundle from one
// of the given nodes if need be. A fetch carries on when ctx ends.
func (s *Store) Ensure(ctx context.Context, digest string, from []peer.ID) (dir string, err error) {
	if dir, ok := s.Dir(digest); ok {
		return dir, nil
	}
	if err := CheckDigest(digest); err != nil {
		return "", err
	}
	for {
		led := false
		fetched := s.fetches.DoChan(digest, func() (any, error) {
			led = true
			return nil, s.fetch(digest, from)
		})
		select {
		case result := <-fetched:
			if dir, ok := s.Dir(digest); ok {
				return dir, nil
			}
			if led { // otherwise another caller's nodes were asked, and ours may have it
				return "", errors.Join(ErrMissing, result.Err)
			}
		case <-ctx.Done():
			return "", fmt.Errorf("fetch release: %w", ctx.Err())
		}
	}
}

func (s *Store) fetch(digest string, from []peer.ID) (failures error) {
	for _, node := range from {
		if s.peers == nil || node == s.peers.Self() {
			continue
		}
		err := s.fetchFrom(node, digest, from)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("fetch from node %v: %w", node, err))
	}
	return failures
}

func (s *Store) fetchFrom(node peer.ID, digest string, others []peer.ID) error {
	ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
	defer cancel()
	ctx, stop := s.peers.WhileAnswering(ctx, node)
	defer stop()
	conn, err := s.peers.Dial(ctx, node, fetchService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := io.WriteString(conn, digest); err != nil {
		return err
	}
	_, err = s.put(conn, digest, s.wholeDisk(), func(lender string) (string, error) { return s.Ensure(ctx, lender, others) }, format.Current)
	return err
}

// CopyTo returns once a node durably holds a bundle that this one has.
func (s *Store) CopyTo(ctx context.Context, digest string, node peer.ID) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	_, err := peer.Call[struct{}](ctx, s.peers, node, ensureCall, digest)
	return err
}

// Replicate copies a bundle that this node has to the replicas, and returns once
// a majority of them hold it durably. The other copies carry on.
func (s *Store) Replicate(ctx context.Context, digest string, replicas []peer.ID) error {
	if len(replicas) == 0 {
		return errors.New("copy release to its replicas: this node no longer holds the stack")
	}
	results := make(chan error, len(replicas))
	for _, node := range replicas {
		go func() {
			results <- s.CopyTo(context.WithoutCancel(ctx), digest, node)
		}()
	}
	var failures error
	needed := len(replicas)/2 + 1
	for range replicas {
		select {
		case err := <-results:
			if err != nil {
				failures = errors.Join(failures, err)
			} else if needed--; needed == 0 {
				return nil
			}
		case <-ctx.Done():
			return fmt.Errorf("copy release to its replicas: %w", ctx.Err())
		}
	}
	return fmt.Errorf("copy release to a majority of its replicas: %w", failures)
}

// Export writes the archive of a bundle that this node has.
func (s *Store) Export(digest string, w io.Writer) error {
	archive, err := s.openArchive(digest)
	if err != nil {
		return err
	}
	defer archive.Close()
	_, err = io.Copy(w, archive)
	return err
}

// Import is Ensure from elsewhere: read passes what Export wrote to take, also for each lender.
func (s *Store) Import(digest string, read func(digest string, take func(io.Reader) error) error) (dir string, _ error) {
	if dir, ok := s.Dir(digest); ok {
		return dir, nil
	}
	if err := read(digest, func(archive io.Reader) error {
		_, err := s.put(archive, digest, s.wholeDisk(), func(lender string) (string, error) { return s.Import(lender, read) }, format.Current)
		return err
	}); err != nil {
		return "", err
	}
	return s.findHere(digest)
}
