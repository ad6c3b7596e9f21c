package furnish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// swap is the exchange of a folder's files for a release's. The record has each phase before it begins, so it can be undone from anywhere.
type swap struct {
	Folder        string
	Phase         phase
	Before, After tree
	// Beside is the bundle that was current during the trial. While it still is, the other has not served.
	Beside string `json:",omitempty"`
}

type phase string

const (
	oldMoving phase = "old-moving" // the folder has some of the old files, and the rest are parked
	newMoving phase = "new-moving" // all old files are parked, and the folder has some of the new
	swapped   phase = "swapped"
	settling  phase = "settling" // the parked files are going, so there is no way back
)

func (s *swap) parked() string { return onVolume(leavingDir) + "/" + digestOf(s.Folder) }

func (f *follower) enter(s *swap, p phase) error {
	s.Phase = p
	return f.save()
}

func (f *follower) swapIn(folder string, shipped tree) error {
	f.movesFiles = true
	s := &swap{Folder: folder, Before: f.Stock.within(folder), After: shipped}
	if f.Standing == OnTrial {
		s.Beside = f.Live
	}
	staged, place := onVolume(arrivingDir), placeOf(folder)
	if err := cmp.Or(makeEmpty(f.data, s.parked()), f.stage(s, staged)); err != nil {
		return errors.Join(err, f.data.RemoveAll(staged))
	}
	f.Merged, f.Swaps = "", append(f.Swaps, *s)
	s = &f.Swaps[len(f.Swaps)-1]
	if err := f.enter(s, oldMoving); err != nil {
		return err
	} else if err := moveEntries(f.data, place, s.parked()); err != nil {
		return err
	} else if err := f.enter(s, newMoving); err != nil {
		return err
	} else if err := moveEntries(f.data, staged, place); err != nil {
		return err
	}
	f.Stock.replace(folder, shipped)
	return f.enter(s, swapped)
}

// stage copies the release's files, adds the empty folders that the app has made, and names the files that will go.
func (f *follower) stage(s *swap, staged string) error {
	if err := makeEmpty(f.data, staged); err != nil {
		return err
	}
	err := f.eachShipped(s.Folder, func(from, below string, info fs.FileInfo) error {
		return copyFile(f.data, staged+below, f.files, from, info)
	})
	if err != nil {
		return err
	}
	var dropped []string
	err = walk(f.data, placeOf(s.Folder), "", func(below string, info fs.FileInfo) error {
		if _, wasShipped := s.Before[keyOf(s.Folder+below)]; info.IsDir() && !wasShipped {
			return makeFolderIfFree(f.data, staged+below)
		} else if !info.IsDir() && s.drops(below) {
			dropped = append(dropped, s.Folder+below)
		}
		return nil
	})
	if err == nil && len(dropped) > 0 {
		fmt.Fprintf(f.notices, "%s follows the release, since the app has not written there. Moving %s, which the release lacks, to %s.\n", s.Folder, some(dropped), droppedDir)
	}
	return err
}

func (s *swap) drops(below string) bool {
	it, stays := s.After[keyOf(s.Folder+below)]
	return !stays || it.Mode.IsDir()
}

// endSwaps takes each swap off the record, the latest first.
func (f *follower) endSwaps(end func(*swap) error) error {
	for last := len(f.Swaps) - 1; last >= 0; last-- {
		if err := end(&f.Swaps[last]); err != nil {
			return err
		}
		f.Swaps = f.Swaps[:last]
		if err := f.save(); err != nil {
			return err
		}
	}
	return f.data.RemoveAll(onVolume(arrivingDir))
}

// undoUnlessWritten ends a swap that was left undecided. Writes stay in place if its release may have gone on to serve.
func (f *follower) undoUnlessWritten(s *swap) error {
	if s.Phase == swapped && (s.Beside == "" || s.Beside != f.Live) {
		if _, isWritten, err := f.inspect(s.Folder); err != nil {
			return err
		} else if isWritten {
			return f.settle(s)
		}
	}
	return f.undo(s)
}

// undo puts the old files back, and keeps in failedDir whatever was written among the new.
func (f *follower) undo(s *swap) error {
	if s.Phase == settling {
		return f.settle(s)
	} else if !f.Alone {
		return ErrNotAlone
	}
	place := placeOf(s.Folder)
	if err := cmp.Or(f.data.MkdirAll(place, 0o755), f.data.MkdirAll(s.parked(), 0o755)); err != nil {
		return err
	}
	if f.Merged = ""; s.Phase != oldMoving {
		if err := f.enter(s, newMoving); err != nil {
			return err
		}
		shelter, err := f.unusedShelter(s.Folder)
		if err != nil {
			return err
		}
		kept, err := f.sift(place, s.Folder, shelter, func(below string) bool {
			return s.drops(below) || !f.holds(place+below, s.After[keyOf(s.Folder+below)].version)
		})
		if err != nil {
			return err
		} else if len(kept) > 0 {
			fmt.Fprintf(f.notices, "%s is again as it was. What the failed release wrote there, %s, is in %s.\n", s.Folder, some(kept), shelter)
		}
		if err := f.enter(s, oldMoving); err != nil {
			return err
		}
	}
	f.Stock.replace(s.Folder, s.Before)
	return moveEntries(f.data, s.parked(), place)
}

// unusedShelter returns failedDir, with a number if an earlier failure has left files of that folder there.
func (f *follower) unusedShelter(folder string) (string, error) {
	for n, shelter := 2, failedDir; ; n, shelter = n+1, fmt.Sprint(failedDir, "-", n) {
		if _, err := f.data.Lstat(onVolume(shelter) + folder); errors.Is(err, fs.ErrNotExist) {
			return shelter, nil
		} else if err != nil && !errors.Is(err, syscall.ENOTDIR) {
			return "", err
		}
	}
}

// settle removes the old files that the release has replaced, and keeps in droppedDir those that it lacks.
func (f *follower) settle(s *swap) error {
	if err := cmp.Or(f.data.MkdirAll(s.parked(), 0o755), f.enter(s, settling)); err != nil {
		return err
	}
	for key, it := range s.After.files() {
		f.Brought[digestOf(pathOf(key))] = it.version
	}
	_, err := f.sift(s.parked(), s.Folder, droppedDir, s.drops)
	return err
}

// sift empties dir, which has a folder's files, after it has moved those to keep below shelter.
func (f *follower) sift(dir, folder, shelter string, keep func(below string) bool) (kept []string, _ error) {
	err := walk(f.data, dir, "", func(below string, info fs.FileInfo) error {
		if info.IsDir() {
			return f.data.Chmod(dir+below, 0o755) // a program may have closed it
		} else if !keep(below) {
			return nil
		}
		to := onVolume(shelter) + folder + below
		if err := clearWay(f.data, to); err != nil {
			return err
		}
		kept = append(kept, folder+below)
		return f.data.Rename(dir+below, to)
	})
	if err != nil {
		return nil, err
	}
	entries, err := list(f.data, dir)
	for _, info := range entries {
		cut()
		err = cmp.Or(err, f.data.RemoveAll(dir+"/"+info.Name()))
	}
	return kept, err
}
