package oci

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"tidewell/internal/app"
)

// A persisted folder is stored under its path without links. A later image may lead the same name elsewhere, as /opt/shop -> shop-1.1 does.
// So placesVariable notes, in a release, where each name with a link in it was first stored.
const placesVariable = "TIDEWELL_LINKED_FOLDERS"

// ErrLinkedToData means that a folder is persisted already, and needs no mount.
var ErrLinkedToData = errors.New("it leads to its files in /data")

// KeepPlaces has each folder that is to be persisted, and each that the current release persists, lead to the files that it has now. Call it before Folder.
func (i *Image) KeepPlaces(names []string, current app.Release) error {
	places := map[string]string{}
	if noted := current.ImageEnv[placesVariable]; noted != "" && json.Unmarshal([]byte(noted), &places) != nil {
		return fmt.Errorf("the current release's %s is damaged: roll back to an earlier one first", placesVariable)
	}
	names = slices.Clone(names)
	unclaimed := slices.Clone(current.Persist)
	for at, name := range names {
		names[at] = i.whole(name)
		found, _ := i.Folder(name) // one that is none is reported later
		unclaimed = slices.DeleteFunc(unclaimed, func(folder string) bool {
			return folder == app.DataDir || folder == names[at] || folder == found || folder == places[names[at]]
		})
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, current.Persist, slices.Collect(maps.Keys(places))))))
	moves := map[string]string{} // from where a name leads now to where its files are
	for _, name := range all {
		found, err := i.Folder(name)
		earlier, isNoted := places[name]
		if !isNoted && slices.Contains(current.Persist, name) {
			earlier = name
		}
		switch {
		case err != nil || found == name && !isNoted:
		case earlier != "" && earlier != found:
			places[name], moves[found] = earlier, earlier
			i.relinked = append(i.relinked, name, found)
		case earlier == "" && len(unclaimed) > 0 && !app.Within(found, current.Persist...) && !slices.Contains(names, found):
			return fmt.Errorf("%s now leads to %s, which would begin empty, and the app may have its files in %s: first deploy the running image again, "+
				"which notes where it leads, or give --persist %[2]s if it is new", name, found, unclaimed[0])
		default:
			places[name] = found
		}
	}
	for found, earlier := range moves {
		if parent, _ := i.files.lookUp(found); parent != nil {
			link := impliedFolder().header
			link.Typeflag, link.Linkname = tar.TypeSymlink, app.PersistedAt(earlier)
			parent.children[path.Base(found)] = &file{header: link}
		}
	}
	if len(places) > 0 {
		noted, _ := json.Marshal(places) // strings always encode
		i.Env[placesVariable] = string(noted)
	}
	return nil
}
