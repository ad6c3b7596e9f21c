package oci

import (
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/app"
)

// coveredFolders are those of which an app has its own.
var coveredFolders = []string{"/data", "/tmp"}

// CheckHide refuses a folder that cannot be hidden.
func CheckHide(folders []string) error {
	for _, folder := range folders {
		if !slices.Contains(coveredFolders, folder) {
			return fmt.Errorf("bad folder %q to hide: use /data or /tmp", folder)
		}
	}
	return nil
}

// hasAnyIn reports whether the image has anything in a folder that the user has not given up.
func (i *Image) hasAnyIn(files *tree, name string) bool {
	folder, err := files.folder(name, false)
	_, itself := files.lookUp(name) // it may be a file
	return (err == nil && len(folder.children) > 0 || itself != nil && itself.header.Size > 0) && !slices.Contains(i.Hide, name)
}

func (i *Image) checkData(files *tree) error {
	if i.hasAnyIn(files, "/data") && !slices.Contains(i.Writable, "/data") {
		return errors.New("the image has files in /data, where the app has its volume: have them copied there by --persist /data, or do without them by --hide /data")
	}
	return nil
}

func (i *Image) checkTmp(files *tree) error {
	if i.SeedsTmp = i.hasAnyIn(files, "/tmp"); !i.SeedsTmp {
		return nil
	}
	folder := files.root.children["tmp"]
	if folder.children == nil {
		return withRemedy(errors.New("the image's /tmp is a file, or a link to a folder with files, and the app gets a /tmp of its own"), "/tmp")
	}
	var size app.SeedSize
	if folder.measure(&size); size.Check() != nil {
		return withRemedy(size.Check(), "/tmp")
	}
	return nil
}

func (f *file) measure(size *app.SeedSize) {
	for _, child := range f.children {
		size.Add(child.header.FileInfo())
		child.measure(size)
	}
}

func withRemedy(problem error, folder string) error {
	return fmt.Errorf("%w: keep them elsewhere and have the app copy them when it starts, or do without them by --hide %s", problem, folder)
}
