package bundle

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// listingName is compressed for the sake of gzip's checksum. One that is damaged or cut is made again.
const listingName = "listing.gz"

// Listing returns that of a bundle that this node has. The first call reads all of its archive, and carries on when ctx ends.
func (s *Store) Listing(ctx context.Context, digest string) (*Listing, error) {
	if l, ok := s.listings.Get(digest); ok {
		return l, nil
	}
	select {
	case result := <-s.lists.DoChan(digest, func() (any, error) { return s.list(context.WithoutCancel(ctx), digest) }):
		return result.Val.(*Listing), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Store) list(ctx context.Context, digest string) (*Listing, error) {
	file := filepath.Join(s.bundles, digest, listingName)
	l, err := loadListing(file)
	if err != nil {
		if l, err = s.listArchive(ctx, digest); err != nil {
			return nil, fmt.Errorf("list release: %w", err)
		}
		_ = saveListing(file, l) // without it the archive is read again
	}
	s.listings.Add(digest, l)
	total := 0
	for _, kept := range s.listings.Values() {
		total += kept.Bytes
	}
	for total > maxListingBytes {
		_, oldest, ok := s.listings.RemoveOldest()
		if !ok {
			break
		}
		total -= oldest.Bytes
	}
	return l, nil
}

func (s *Store) listArchive(ctx context.Context, digest string) (_ *Listing, err error) {
	lenders := map[string]*Listing{}
	for _, lender := range s.lineageOf(digest).lenders {
		if lenders[lender], err = s.Listing(ctx, lender); err != nil {
			return nil, err
		}
	}
	archive, err := s.openArchive(digest)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	return readListing(archive, digest, lenders)
}

func saveListing(file string, l *Listing) error {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if err := errors.Join(gob.NewEncoder(w).Encode(l), w.Close()); err != nil {
		return err
	}
	return os.WriteFile(file, packed.Bytes(), 0o600)
}

func loadListing(file string) (*Listing, error) {
	packed, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	checked, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	l := &Listing{}
	return l, gob.NewDecoder(bytes.NewReader(checked)).Decode(l)
}
