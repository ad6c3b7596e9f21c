package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
)

type settingsVerb struct {
	App         appArg   `embed:""`
	Assignments []string `arg:"" optional:"" sep:"none" name:"KEY=VALUE" help:"Settings to change, as in idle=1m persist=data. Each means what deploy's flag of that name does."`
	Format      jsonFlag `embed:""`
}

func (v *settingsVerb) Run(ctx context.Context, api *client.Client) error {
	config, keys, err := parseSettings(v.Assignments)
	if err != nil {
		return err
	} else if len(keys) > 0 && v.Format.JSON {
		return errors.New("--json is for showing the settings: leave it out to change one")
	}
	p := project{config: config, persist: listFolders(nil, config.Persist), scratch: listFolders(nil, config.Scratch)}
	change, err := p.change()
	if err != nil {
		return err
	}
	begun, err := api.Begin(ctx, v.App.Name)
	if err != nil {
		return err
	}
	change.Began, change.Outset = begun.Began, begun.Outset
	releases, err := api.Releases(ctx, v.App.Name)
	if err != nil {
		return err
	} else if len(releases) == 0 {
		return errors.New("the app has no release yet: run `tidewell deploy` first")
	}
	current := releases[len(releases)-1]
	if len(keys) == 0 {
		return printSettings(v.Format, current)
	}
	if config.Persist != nil || config.Scratch != nil {
		if current.Static != "" {
			return errSiteWritesNothing
		}
		folders := writable{find: inRelease(current), ownRoot: current.OwnRoot}
		if err := folders.choose(p, current, &change); err != nil {
			return err
		}
	}
	change.Note = "settings " + strings.Join(keys, ", ")
	nameChangedSettings(current, change)
	if err = release(ctx, api, v.App.Name, change); err != nil && strings.Contains(err.Error(), "add the folder") { // as a node of an earlier release says
		return fmt.Errorf("%w; until the nodes are upgraded, only a deploy can add it", err)
	}
	return err
}

// parseSettings reads assignments as the flags of deploy, and returns their keys too.
func parseSettings(assignments []string) (config procfile.Config, keys []string, _ error) {
	var flags []string
	known := procfile.SettingsOf(app.Release{})
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		key = strings.ReplaceAll(key, "-", "_")
		if _, isKnown := known[key]; !isKnown {
			return config, nil, fmt.Errorf("unknown setting %.40q: use %s. Variables are for `tidewell env set`, and how the app is built is for `tidewell deploy`",
				key, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		} else if !hasValue || value == "" && key != "health_path" {
			return config, nil, fmt.Errorf("%s has no value: write %[1]s=VALUE, or none to empty a list", key)
		}
		flags, keys = append(flags, "--"+strings.ReplaceAll(key, "_", "-")+"="+value), append(keys, key)
	}
	if _, err := kong.Must(&config).Parse(flags); err != nil {
		return config, nil, errors.New(strings.TrimPrefix(err.Error(), "--"))
	}
	slices.Sort(keys)
	return config, slices.Compact(keys), nil
}

// inRelease returns a writable.find for files that only the nodes have.
func inRelease(r app.Release) func(string) (string, error) {
	return func(name string) (string, error) {
		if r.OwnRoot {
			return inSandbox(path.Join("/", r.WorkDir), name), nil
		}
		return inSandbox(app.CodeDir, name), nil
	}
}

func printSettings(format jsonFlag, r app.Release) error {
	settings := procfile.SettingsOf(r)
	if format.JSON {
		return printJSON(settings)
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		fmt.Printf("%s = %s\n", key, printable(settings.Text(key)))
	}
	return nil
}

// nameChangedSettings keeps a deploy's tidewell.toml from silently undoing `tidewell settings`, and a list from silently losing an item.
func nameChangedSettings(current app.Release, change client.Change) {
	next, err := change.Apply(current)
	if current.Version == 0 || err != nil { // the node refuses it
		return
	}
	was, now := procfile.SettingsOf(current), procfile.SettingsOf(next)
	for _, key := range slices.Sorted(maps.Keys(now)) {
		if isNamedElsewhere := key == "persist" || key == "scratch"; !isNamedElsewhere && was.Text(key) != now.Text(key) {
			fmt.Fprintln(os.Stderr, printable(fmt.Sprintf("Changing %s from %s to %s.", key, was.Text(key), now.Text(key))))
		}
	}
}
