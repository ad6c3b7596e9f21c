package volume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tidewell/internal/store/volume/cow"
)

const (
	fetchTimeout = 3 * time.Second
	fetchPause   = 100 * time.Millisecond // another replica may not have applied the block yet
)

// BlockID names the content of one block of a file, on any replica.
type BlockID struct {
	Inode uint64 `cbor:"1,keyasint"`
	Block uint64 `cbor:"2,keyasint"`
	Sum   uint64 `cbor:"3,keyasint"`
}

// ReadBlock serves another replica's FetchBlock, from the present or from a point.
func (s *Store) ReadBlock(id BlockID) ([]byte, error) {
	block := make([]byte, blockBytes)
	err := s.view(func(st *state) error {
		points, err := st.history.list()
		if err != nil {
			return err
		}
		p, err := st.find(id)
		for ; err == nil && p.Sum != id.Sum && len(points) > 0; points = points[1:] {
			p, err = newState(st.file, points[0].Summary).find(id)
		}
		if err != nil {
			return err
		} else if p.Sum != id.Sum {
			return errors.New("this replica holds another version")
		}
		return st.file.ReadOne(p, block)
	})
	if err != nil {
		return nil, fmt.Errorf("read block %d of inode %d: %w", id.Block, id.Inode, err)
	}
	return block, nil
}

// find returns what is in the place of a block, whatever its checksum.
func (st *state) find(id BlockID) (cow.Pointer, error) {
	n, err := st.inode(id.Inode)
	if err != nil {
		return cow.Pointer{}, err
	}
	return n.content.Find(id.Block)
}

// locate returns where count blocks of an inode are now.
func (s *Store) locate(number, first uint64, count int) (file *cow.File, pointers []cow.Pointer, err error) {
	pointers = make([]cow.Pointer, count)
	err = s.peekInode(number, func(n *inode) (err error) {
		file = s.state.file
		for i := 0; i < count && err == nil; i++ {
			pointers[i], err = n.content.Find(first + uint64(i))
		}
		return err
	})
	return file, pointers, err
}

// read fills dst with whole blocks. It holds no lock while it waits for the
// disk, so that it never delays a commit; the checksum catches a lost race.
func (s *Store) read(ctx context.Context, number, first uint64, dst []byte) error {
	file, pointers, err := s.locate(number, first, len(dst)/blockBytes)
	if err != nil {
		return err
	}
	doubtful, err := file.Read(pointers, dst)
	for _, i := range doubtful {
		if err := s.reread(ctx, number, first+uint64(i), dst[i*blockBytes:(i+1)*blockBytes]); err != nil {
			return err
		}
	}
	return err
}

// reread reads one block under the lock, and heals it if it really is damaged.
func (s *Store) reread(ctx context.Context, number, block uint64, dst []byte) error {
	var p cow.Pointer
	var damaged []int
	err := s.viewInode(number, func(n *inode) (err error) {
		if p, err = n.content.Find(block); err == nil {
			damaged, err = s.state.file.Read([]cow.Pointer{p}, dst)
		}
		return err
	})
	if len(damaged) == 0 {
		return err
	}
	return s.report(s.heal(ctx, number, block, p, dst, func(st *state) (bool, error) {
		now, err := st.find(BlockID{Inode: number, Block: block})
		return now == p, err
	}))
}

// heal fills dst with another replica's copy of the damaged block at p, and
// mends the block if its slot is still held.
func (s *Store) heal(ctx context.Context, number, block uint64, p cow.Pointer, dst []byte, held func(*state) (bool, error)) error {
	good, err := s.fetch(ctx, BlockID{Inode: number, Block: block, Sum: p.Sum})
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fmt.Errorf("heal block %d of inode %d in %s: %w: %w", block, number, s.dir, ErrCorrupt, err)
	}
	copy(dst, good)
	slog.Warn("healed a damaged volume block from another replica", "dir", s.dir, "inode", number, "block", block)
	// The reader has its bytes whatever comes of this. A full disk is no reason to give up the rest of the replica.
	if err := s.mend(p, good, held); err != nil {
		slog.Warn("cannot store the healed block", "dir", s.dir, "err", err)
	}
	return nil
}

func (s *Store) mend(p cow.Pointer, good []byte, held func(*state) (bool, error)) error {
	return s.view(func(st *state) error {
		if still, err := held(st); err != nil || !still {
			return err
		}
		return st.file.Mend(p, good)
	})
}

func (s *Store) fetch(ctx context.Context, id BlockID) ([]byte, error) {
	if s.opts.FetchBlock == nil {
		return nil, errors.New("no other replica to ask")
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for {
		block, err := s.opts.FetchBlock(ctx, id)
		if err == nil {
			if (cow.Pointer{Sum: id.Sum}).Matches(block) {
				return block, nil
			}
			err = errors.New("the other replica's copy fails its checksum too")
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(fetchPause):
		}
	}
}
