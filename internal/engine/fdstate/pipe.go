package fdstate

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const defaultPipeBytes = 64 << 10

// describePipe handles one end of a pipe, which has a path if it is named.
func (c *capturer) describePipe(h held, path string, d *description) error {
	d.Kind, d.Path, d.Offset = kindPipe, nil, 0
	return h.borrow(func(fd int) error {
		if err := c.describeOwner(fd, d); err != nil {
			return err
		}
		if path == "" {
			if claimed, err := c.claim(fd, d); claimed || err != nil {
				return err
			}
		}
		st, err := h.cachedStat()
		if err != nil {
			return err
		}
		id := fileID{unix.Mkdev(st.Dev_major, st.Dev_minor), st.Ino}
		index, known := c.pipes[id]
		if !known {
			size, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
			if err != nil {
				return fmt.Errorf("read pipe size: %w", err)
			}
			index, c.pipes[id] = len(c.state.Pipes), len(c.state.Pipes)
			c.state.Pipes = append(c.state.Pipes, pipe{Path: []byte(path), SizeBytes: size})
		}
		d.Index = index
		reads := d.Flags&unix.O_ACCMODE != unix.O_WRONLY
		events, err := readiness(fd)
		if err != nil {
			return err
		}
		d.NoHangUp = path != "" && d.Flags&unix.O_ACCMODE == unix.O_RDONLY && events&unix.POLLHUP == 0
		unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
		p := &c.state.Pipes[index]
		switch {
		case err != nil:
			return fmt.Errorf("count unread bytes: %w", err)
		case unread > 0 && d.Flags&unix.O_DIRECT != 0:
			return busy("unread packets in a pipe")
		case unread > 0 && p.Unread == nil && (reads || path != ""):
			if reads {
				p.Unread, err = peekPipe(fd, unread, p.SizeBytes)
			} else {
				p.Unread, err = c.peekWithoutReader(h, unreadPipe{h.path(), unread, p.SizeBytes})
			}
			if err != nil {
				return fmt.Errorf("copy unread bytes of a pipe: %w", err)
			}
			return c.budget.spend(unread)
		}
		return nil
	})
}

// unreadPipe is a named pipe that keeps its bytes for the next reader.
type unreadPipe struct {
	Link                   string // in /proc
	UnreadBytes, SizeBytes int
}

func (c *capturer) peekWithoutReader(h held, p unreadPipe) ([]byte, error) {
	if !proc.IsFUSE(c.mounts[h.info.Int("mnt_id")]) {
		return p.peek()
	}
	reply, err := askHelper(helperRequest{Pipe: &p})
	return reply.Unread, err
}

func (p unreadPipe) peek() ([]byte, error) {
	fd, err := unix.Open(p.Link, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	return peekPipe(fd, p.UnreadBytes, p.SizeBytes)
}

// peekPipe copies a pipe's bytes without taking them.
func peekPipe(fd, unread, sizeBytes int) ([]byte, error) {
	var own [2]int
	if err := unix.Pipe2(own[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, err
	}
	defer unix.Close(own[0])
	defer unix.Close(own[1])
	if _, err := unix.FcntlInt(uintptr(own[1]), unix.F_SETPIPE_SZ, sizeBytes); err != nil {
		return nil, err
	}
	if _, err := unix.Tee(fd, own[1], unread, unix.SPLICE_F_NONBLOCK); err != nil {
		return nil, err
	}
	data := make([]byte, unread)
	if n, err := unix.Read(own[0], data); err != nil {
		return nil, err
	} else if n != unread {
		return nil, busy("unread packets in a pipe")
	}
	return data, nil
}

// openPipes makes each pipe and its descriptions, then closes the ends that nobody held.
func (p *Plan) openPipes() {
	users := make([][]int, len(p.state.Pipes))
	for i, d := range p.state.Descriptions {
		if d.Kind == kindPipe {
			users[d.Index] = append(users[d.Index], i)
		}
	}
	for index, saved := range p.state.Pipes {
		p.openPipe(saved, users[index])
	}
}

func (p *Plan) openPipe(saved pipe, users []int) {
	ends := p.makePipe(saved)
	spare := map[int]int{unix.O_RDONLY: ends[0], unix.O_WRONLY: ends[1]}
	open := func(noHangUp bool) {
		for _, i := range users {
			d := &p.state.Descriptions[i]
			if d.NoHangUp != noHangUp {
				continue
			}
			access := d.Flags & unix.O_ACCMODE
			if fd, ok := spare[access]; ok && !noHangUp {
				p.slots[i] = fd
				delete(spare, access)
			} else {
				p.slots[i] = p.stage(func(at int) { p.shared.reopen(ends[0], access|unix.O_NONBLOCK, at) })
			}
			p.shared.setFlags(p.slots[i], d.Flags)
		}
	}
	closeSpare := func(access int) {
		if fd, ok := spare[access]; ok {
			p.shared.close(fd)
		}
	}
	// A reader that sees the spare writer leave is told of a hang-up.
	open(false)
	closeSpare(unix.O_WRONLY)
	open(true)
	closeSpare(unix.O_RDONLY)
}

// makePipe returns the staged ends of a filled pipe: first the one to read.
func (p *Plan) makePipe(saved pipe) (ends [2]int) {
	s := &p.shared
	ends = p.stagePair(func(at [2]int) {
		if len(saved.Path) == 0 {
			s.call("make pipe", unix.SYS_PIPE2, make([]byte, 8), unix.O_NONBLOCK)
			return
		}
		s.open(saved.Path, unix.O_RDONLY|unix.O_NONBLOCK, at[0])
		s.open(saved.Path, unix.O_WRONLY|unix.O_NONBLOCK, at[1])
	})
	if saved.SizeBytes != defaultPipeBytes {
		s.call("size pipe", unix.SYS_FCNTL, ends[1], unix.F_SETPIPE_SZ, saved.SizeBytes)
	}
	for chunk := range slices.Chunk(saved.Unread, MaxArgumentBytes) {
		s.expect(len(chunk), "refill pipe", unix.SYS_WRITE, ends[1], chunk, len(chunk))
	}
	return ends
}
