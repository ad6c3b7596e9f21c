package host

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/engine/stub"
	"tidewell/internal/host/sandbox"
)

// lenders are the programs whose /tmp and scratch folders a command may get, the best first.
type lenders struct {
	tmp, scratch []*process
	web          *sandbox.Cell // nil unless the app is among them
}

// mostPinned is how many versions may have their folders kept in memory by commands.
const mostPinned = 2

var errTooManyPinned = errors.New("commands that still run keep the scratch folders of two earlier starts of the app, " +
	"so this one cannot share the running app's: end the oldest commands, or wait for them")

// awaitLenders admits one command at a time, so that two which begin together meet. Call done once it has its folders.
//
// Running commands come first for /tmp, since one may hold a lock in that of a version which has gone since.
func (a *appPart) awaitLenders(ctx context.Context, p program) (_ lenders, done func(), _ error) {
	select {
	case a.borrowing <- struct{}{}:
	case <-ctx.Done():
		return lenders{}, nil, context.Cause(ctx)
	}
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	var web, commands []*process
	pinned := map[*sandbox.Cell]bool{}
	for other := range a.in.processes {
		if other.lendsTmp {
			commands = append(commands, other)
		}
		if other.pins != nil {
			pinned[other.pins] = true
		}
	}
	var cell *sandbox.Cell
	if a.isUp() && (pinned[a.process.cell] || len(pinned) < mostPinned) {
		web, cell = []*process{a.process}, a.process.cell
		a.process.hasLent.Store(true)
	} else if a.isUp() && a.process.version == p.version && len(p.folders.Scratch) > 0 {
		<-a.borrowing
		return lenders{}, nil, errTooManyPinned
	}
	// An image's /tmp is a part of its files.
	lacksSeed := func(other *process) bool { return p.seedsTmp && other.folders.Bundle != p.folders.Bundle }
	isOtherVersion := func(other *process) bool { return other.version != p.version }
	return lenders{
		tmp:     slices.DeleteFunc(slices.Concat(commands, web), lacksSeed),
		scratch: slices.DeleteFunc(slices.Concat(web, commands), isOtherVersion),
		web:     cell,
	}, func() { <-a.borrowing }, nil
}

// borrowTmp gives a command what its lenders still have, which it then need not fill.
func (p *process) borrowTmp() error {
	if has, err := p.borrow(p.lenders.tmp, sandbox.TempDir); err != nil || !has {
		return err
	}
	p.seedsTmp = false
	temp, err := p.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return err
	}
	defer temp.Close()
	if err := p.coverPackageCaches(temp); err != nil || len(p.folders.Scratch) == 0 {
		return err
	}
	if err := temp.Mkdir(path.Base(app.ScratchDir), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if has, err := p.borrow(p.lenders.scratch, app.ScratchDir); err != nil {
		return err
	} else if has {
		defer func() { p.folders.Scratch = nil }()
		return p.bindScratch()
	}
	own, err := p.cell.AttachMemory(app.ScratchDir, sandbox.TempBytes)
	return errors.Join(err, own.Close())
}

// coverPackageCaches keeps what npx and bunx download out of the app's /tmp, where it could be too much for a sleep.
func (p *process) coverPackageCaches(temp *os.Root) error {
	if !p.HasScratchInHome() {
		return nil
	}
	for _, name := range []string{".npm", ".bun"} {
		if temp.Mkdir(name, 0o700) == nil {
			_ = temp.Lchown(name, p.in.uid, p.in.uid)
		}
		if info, err := temp.Lstat(name); err != nil || !info.IsDir() { // a full /tmp must not keep out the command that clears it
			continue
		}
		own, err := p.cell.AttachMemory(path.Join(sandbox.TempDir, name), sandbox.TempBytes)
		if err := errors.Join(err, own.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (p *process) borrow(lenders []*process, folder string) (has bool, _ error) {
	for _, lender := range lenders {
		if err := p.cell.Borrow(lender.cell, folder); !errors.Is(err, stub.ErrGone) {
			return err == nil, err
		}
	}
	return false, nil
}

func (p *process) lendTmp(pins *sandbox.Cell) {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	p.lendsTmp, p.pins = true, pins
}

// lentBytes is SealedPart.LentBytes. If /tmp cannot be measured, it cannot be saved either.
func (p *process) lentBytes() int64 {
	if !p.wokeLent && !p.hasLent.Load() {
		return 0
	}
	used, _ := p.cell.TempUsedBytes()
	return used
}
