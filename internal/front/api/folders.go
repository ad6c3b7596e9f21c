package api

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
)

// addMissingFolders gives a release that has no new code the folders that an upload or a build would have made.
// An image stays as it is: packed anew, each of its hard links would become a copy.
func (a *API) addMissingFolders(call stackCall, next *app.Release, kept []string) error {
	files, err := a.Bundles.OpenFiles(next.Bundle)
	if err != nil {
		return err
	}
	defer files.Close()
	var missing []string
	for _, folder := range slices.Concat(next.Persist, next.Scratch) {
		switch name := app.InBundle(folder, next.OwnRoot); {
		case hasFolder(files, name):
		case next.OwnRoot:
			return failure(http.StatusBadRequest, "the image has no folder at %s, or reaches it through a link: deploy the image again, with that folder for --persist or --scratch", folder)
		case !hasRoomForFolder(files, name):
			return failure(http.StatusBadRequest, "the release has a file or a link on the way to %s, and only a folder can be made writable: name the folder that holds the app's files", folder)
		default:
			missing = append(missing, name)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	after := a.lenderAmong(call.Context(), *next, a.Stacks.Replicas(call.id))
	if next.Bundle, err = a.Bundles.WithFolders(call.Context(), next.Bundle, missing, after, a.heldBytes(call.id, kept)); err != nil {
		return err
	}
	next.Borrows = a.Bundles.Borrows(next.Bundle)
	return nil
}

// hasRoomForFolder reports whether nothing but folders lies on a path.
func hasRoomForFolder(files *os.Root, name string) bool {
	_, err := files.Lstat(name)
	return hasFolder(files, name) || errors.Is(err, fs.ErrNotExist) && hasRoomForFolder(files, path.Dir(name))
}

// settleFolders makes sure that each writable folder can be mounted, and says which files the app will no longer see.
// A rollback keeps what is persisted now, wherever the earlier release has that folder.
func (a *API) settleFolders(next *app.Release, current app.Release, change client.Change, out io.Writer) error {
	if next.Static != "" {
		next.Persist, next.Scratch = current.Persist, current.Scratch
		return nil
	} else if len(next.Persist)+len(next.Scratch)+len(current.Persist) == 0 {
		return nil
	}
	files, err := a.Bundles.OpenFiles(next.Bundle)
	if err != nil {
		return err
	}
	defer files.Close()
	for _, folder := range slices.Concat(next.Persist, next.Scratch) {
		if !hasFolder(files, app.InBundle(folder, next.OwnRoot)) {
			return failure(http.StatusBadRequest, "%s is to be writable, but the release has a file, a link or nothing there: add the folder, or take it out of persist and scratch", folder)
		}
	}
	for _, folder := range current.Persist {
		if folder == app.DataDir || app.Within(folder, next.Persist...) {
			continue
		}
		wider := *next
		inside := func(other string) bool { return app.Within(other, folder) }
		wider.Persist = append(slices.DeleteFunc(slices.Clone(next.Persist), inside), folder)
		wider.Scratch = slices.DeleteFunc(slices.Clone(next.Scratch), inside)
		if change.Rollback != 0 && wider.CheckFolders() == nil && hasFolder(files, app.InBundle(folder, next.OwnRoot)) {
			*next = wider
		} else {
			fmt.Fprintf(out, "%s is no longer persisted. Its files stay in %s, and a deploy with --persist %[1]s shows them again.\n", folder, app.PersistedAt(folder))
		}
	}
	return nil
}

// hasFolder reports whether a folder is reached without any link.
func hasFolder(files *os.Root, name string) bool {
	info, err := files.Lstat(name)
	return name == "." || err == nil && info.IsDir() && hasFolder(files, path.Dir(name))
}
