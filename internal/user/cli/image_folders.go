package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/oci"
)

// fitFolders chooses an image's writable folders and its home, so that the app finds the files that it has.
func fitFolders(ctx context.Context, api *client.Client, name string, image *oci.Image, p project, current app.Release, change *client.Change) error {
	folders := writable{find: image.Folder, ownRoot: true}
	folders.persist, folders.scratch = image.Volumes(os.Stderr)
	persisted := p.persist.named
	if p.persist.detects {
		persisted = slices.Concat(persisted, folders.persist)
	}
	if err := image.KeepPlaces(persisted, current); err != nil {
		return err
	} else if err := folders.choose(p, current, change); err != nil {
		return err
	}
	image.Writable = folders.chosen
	if program := image.ProgramInData(image.Argv); program != "" && slices.Contains(folders.chosen, app.DataDir) {
		return fmt.Errorf("the image runs %s, but no release changes a file in /data once the app has written one, so later deploys would run old code: build the image with its code elsewhere", program)
	}
	isData := func(name string) bool { return inSandbox(image.WorkDir, name) == app.DataDir }
	if image.HasCodeInData() && slices.Contains(folders.chosen, app.DataDir) && !slices.ContainsFunc(p.persist.named, isData) {
		return fmt.Errorf("the image's working folder %s is in /data, where no release changes a file once the app has written one, so later deploys would run old code: "+
			"build the image with its code elsewhere, or give --persist /data if that folder has none", image.WorkDir)
	}
	if cmp.Or(change.SetEnv["HOME"], current.Env["HOME"]) != "" { // which overrides the image's
		return image.ChooseHome("", io.Discard)
	}
	used, err := homeInUse(ctx, api, name, current)
	if err != nil {
		return err
	}
	return image.ChooseHome(used, os.Stderr)
}

// homeInUse returns the app's home, unless it can have no files there.
func homeInUse(ctx context.Context, api *client.Client, name string, current app.Release) (string, error) {
	home := cmp.Or(current.ImageEnv["HOME"], app.DataDir)
	if current.Version == 0 || !app.Within(home, app.DataDir) && !app.Overlaps(home, current.Persist) {
		return "", nil
	}
	status, err := api.Status(ctx, name)
	if held, isKnown := status.DiskUsedBytes[app.Web]; isKnown && held == 0 && !status.Unconfirmed && !status.HomeSilent {
		return "", err
	}
	return home, err
}
