package fdstate

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Claimer takes charge of the pipes and TCP sockets that lead out of a tree.
type Claimer interface {
	// Claim is lent a copy of the descriptor for the length of the call. It
	// returns the token under which a Supplier will be asked for a replacement,
	// or "" to leave it to the tree.
	Claim(fd int) (token string, err error)
}

// A Supplier provides the descriptors that a Claimer took charge of.
type Supplier interface {
	// Supply lends a descriptor, which must stay open until the tree is rebuilt.
	Supply(token string) (fd int, err error)
}

const (
	pipeToken   = "pipe"
	pagedPrefix = "paged:" // and then the memfd's number in Tree.Paged
)

// ClaimPipe claims the pipe that w writes to, and leaves the rest to next, which may be nil.
func ClaimPipe(w *os.File, next Claimer) Claimer { return pipeClaimer{w, next} }

type pipeClaimer struct {
	w    *os.File
	next Claimer
}

func (p pipeClaimer) Claim(fd int) (string, error) {
	var theirs, ours unix.Stat_t
	if err := unix.Fstat(fd, &theirs); err != nil {
		return "", fmt.Errorf("stat descriptor: %w", err)
	}
	if err := unix.Fstat(int(p.w.Fd()), &ours); err != nil {
		return "", fmt.Errorf("stat %s: %w", p.w.Name(), err)
	}
	if idOf(&theirs) == idOf(&ours) {
		return pipeToken, nil
	}
	if p.next == nil {
		return "", nil
	}
	return p.next.Claim(fd)
}

// SupplyPipe supplies w for the pipe that ClaimPipe claimed, and leaves the rest
// to next, which may be nil.
func SupplyPipe(w *os.File, next Supplier) Supplier { return pipeSupplier{w, next} }

type pipeSupplier struct {
	w    *os.File
	next Supplier
}

func (p pipeSupplier) Supply(token string) (int, error) {
	if token == pipeToken {
		return int(p.w.Fd()), nil
	}
	if p.next == nil {
		return -1, fmt.Errorf("no external descriptor %q", token)
	}
	return p.next.Supply(token)
}

// DropDeleted, as the outermost Claimer, declares that the program keeps only
// plain files on FUSE mounts, and never reads one once it is deleted. Such files
// then come back empty. PostgreSQL's idle backends hold old WAL segments and
// dropped tables that way.
func DropDeleted(next Claimer) Claimer { return dropDeleted{next} }

type dropDeleted struct{ Claimer }

// claim offers a descriptor to the Claimer and reports whether it was taken.
func (c *capturer) claim(fd int, d *description) (bool, error) {
	if c.claimer == nil {
		return false, nil
	}
	token, err := c.claimer.Claim(fd)
	if token == "" || err != nil {
		return false, err
	}
	c.makeExternal(d, token)
	return true, nil
}

func (c *capturer) makeExternal(d *description, token string) {
	index, ok := c.externals[token]
	if !ok {
		index = len(c.state.Externals)
		c.externals[token] = index
		c.state.Externals = append(c.state.Externals, token)
	}
	d.Kind, d.Index = kindExternal, index
}

func (o OpenOptions) supply(token string) (fd int, err error) {
	if number, paged := strings.CutPrefix(token, pagedPrefix); paged && o.Paged != nil {
		index, err := strconv.Atoi(number)
		if err != nil {
			return -1, err
		}
		return o.Paged(index)
	} else if o.Supply == nil {
		return -1, errors.New("no supplier")
	}
	return o.Supply.Supply(token)
}

// openExternal gives the first description of an external the supplied
// descriptor. Any other was opened through /proc, as nginx does with /dev/stderr.
// A paged memfd is always opened anew, as the supplied description stays in use.
func (p *Plan) openExternal(index int, used map[int]bool) {
	d := &p.state.Descriptions[index]
	if used[d.Index] || strings.HasPrefix(p.state.Externals[d.Index], pagedPrefix) {
		p.slots[index] = p.stage(func(at int) { p.openAlone(&p.shared, d, 0, at) })
		return
	}
	used[d.Index] = true
	p.slots[index] = p.ExternalFD(d.Index)
	p.shared.setFlags(p.slots[index], d.Flags)
}
