package cli

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/oci"
)

// noFolders in a list drops all folders but the list's.
const noFolders = "none"

var errSiteWritesNothing = errors.New("a static site has no program to write to a folder: leave out persist and scratch")

// folderList is what the user has said of persist or scratch.
type folderList struct {
	named []string
	// keeps and detects say whether the current release's folders count too, and the detected ones.
	keeps, detects bool
}

// listFolders has flags only add, so that none hides a folder by mistake.
func listFolders(file, flags []string) folderList {
	if slices.Contains(flags, noFolders) {
		file = nil
	}
	all := slices.Concat(file, flags)
	detects := !slices.Contains(all, noFolders)
	return folderList{slices.DeleteFunc(all, func(name string) bool { return name == noFolders }), detects && file == nil, detects}
}

// writable chooses the folders that a release may write to.
type writable struct {
	// find returns the path in the sandbox of a folder that is there, or can be made.
	find    func(name string) (string, error)
	ownRoot bool
	// persist and scratch are the detected folders.
	persist, scratch []string
	chosen           []string
}

// choose takes the folders that the user names, then the current release's, and then the detected ones that fit beside those.
func (w *writable) choose(p project, current app.Release, change *client.Change) error {
	next := app.Release{OwnRoot: w.ownRoot}
	kinds := []struct {
		chosen, other *[]string
		folderList
		kept, detected []string
		meaning        string
	}{
		{&next.Persist, &next.Scratch, p.persist, current.Persist, w.persist, "Writable and persisted"},
		{&next.Scratch, &next.Persist, p.scratch, current.Scratch, w.scratch, "Writable until the next boot"},
	}
	for _, kind := range kinds {
		for _, name := range kind.named {
			if err := w.add(kind.chosen, *kind.other, name); err != nil {
				return err
			}
		}
	}
	for _, folder := range current.Persist {
		if p.persist.keeps && app.Overlaps(folder, next.Scratch) {
			return fmt.Errorf("%s is persisted, and cannot overlap a scratch folder: name one beside it, or first take it off with --persist none", folder)
		}
	}
	for _, kind := range kinds {
		var offered []string
		if kind.keeps {
			offered = kind.kept
		}
		if kind.detects {
			offered = slices.Concat(offered, kind.detected)
		}
		for _, name := range offered {
			if err := w.add(kind.chosen, *kind.other, name); err != nil && !app.Within(name, *kind.other...) && w.ownRoot {
				fmt.Fprintf(os.Stderr, "Leaving %s as the image has it: %v\n", name, err)
			} // the node names any that was persisted
		}
		if slices.Sort(*kind.chosen); len(*kind.chosen) > 0 {
			fmt.Fprintf(os.Stderr, "%s: %s\n", kind.meaning, strings.Join(*kind.chosen, ", "))
		}
	}
	if w.chosen = slices.Concat(next.Persist, next.Scratch); len(w.chosen)+len(current.Persist)+len(current.Scratch) > 0 { // earlier nodes refuse the fields
		change.Persist, change.Scratch = new(append([]string{}, next.Persist...)), new(append([]string{}, next.Scratch...))
	}
	if len(w.chosen) > app.MaxFolders {
		return fmt.Errorf("%d folders in persist and scratch: the limit is %d; name a folder that holds several of them, or give --persist none --scratch none and then those that the app writes to", len(w.chosen), app.MaxFolders)
	}
	return next.CheckFolders()
}

// add keeps only the outer of two folders that are nested.
func (w *writable) add(list *[]string, otherKind []string, name string) error {
	folder, err := w.find(name)
	if errors.Is(err, oci.ErrLinkedToData) {
		return nil
	} else if err == nil {
		err = app.CheckFolder(folder, w.ownRoot)
	}
	if err == nil && app.Overlaps(folder, otherKind) {
		err = fmt.Errorf("%s would be both persisted and scratch: name folders that lie side by side", folder)
	}
	if err == nil && !app.Within(folder, *list...) {
		*list = append(slices.DeleteFunc(*list, func(other string) bool { return app.Within(other, folder) }), folder)
	}
	return err
}

func (w *writable) inBundle() (names []string) {
	for _, folder := range w.chosen {
		names = append(names, app.InBundle(folder, w.ownRoot))
	}
	return names
}

// inSandbox returns the whole path of a folder that the user has named.
func inSandbox(workDir, name string) string {
	if name = path.Clean(strings.ReplaceAll(name, `\`, "/")); path.IsAbs(name) {
		return name
	}
	return path.Join(workDir, name)
}

// inFolder returns a writable.find for an app's folder.
func inFolder(dir string) func(string) (string, error) {
	return func(name string) (string, error) {
		folder := inSandbox(app.CodeDir, name)
		for step := folder; strings.HasPrefix(step, app.CodeDir+"/"); step = path.Dir(step) {
			if info, err := os.Lstat(filepath.Join(dir, app.InBundle(step, false))); err == nil && !info.IsDir() {
				return "", fmt.Errorf("%s is a file or a link, and only a folder can be made writable: name the folder that holds the app's files", app.InBundle(step, false))
			}
		}
		return folder, nil
	}
}
