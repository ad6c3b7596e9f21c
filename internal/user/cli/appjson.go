package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
	"tidewell/internal/stack/bundle"
)

const appJSON = "app.json"

var builtInAddon = regexp.MustCompile(`^heroku-(postgresql|redis)$`)

// setUpByAppJSON adds the variables that app.json gives a new app, and returns its command for the first deploy. As on Heroku, an app that exists takes nothing from it.
func (v *deployVerb) setUpByAppJSON(ctx context.Context, api *client.Client, p project, change *client.Change) (postDeploy string, _ error) {
	uploaded, _ := bundle.Without(bundle.DirFS(v.Folder), p.config.Exclude) // the upload meets the same error
	if _, err := fs.Stat(uploaded, appJSON); v.Folder == "" || err != nil {
		return "", nil //nolint:nilerr // there is none
	}
	if current, _, err := currentRelease(ctx, api, v.App.Name); err != nil || current.Version > 0 {
		return "", err
	}
	manifest, err := readOptional(v.Folder, appJSON, procfile.ParseAppJSON)
	if err != nil { // it may be the app's own file
		fmt.Fprintln(os.Stderr, "Not reading", err)
		return "", nil
	}
	if err := takeVariables(manifest.Env, change); err != nil {
		return "", err
	}
	if others := slices.DeleteFunc(manifest.Addons, builtInAddon.MatchString); len(others) > 0 {
		fmt.Fprintf(os.Stderr, "%s asks for %s, but an app gets only PostgreSQL and Redis: set the variables of any other service yourself.\n", appJSON, printable(strings.Join(others, ", ")))
	}
	if manifest.PostDeploy != "" && (v.NoStart || namesOutsideDatabase(*change)) {
		fmt.Fprintf(os.Stderr, "Not running the postdeploy script of %s, as the app does not start now or has a database elsewhere: use `tidewell run` for it.\n", appJSON)
		return "", nil
	}
	change.IsFirst = change.IsFirst || manifest.PostDeploy != ""
	return manifest.PostDeploy, nil
}

// takeVariables fills in those that nothing else sets, and fails if a required one stays unset.
func takeVariables(wanted map[string]procfile.Variable, change *client.Change) error {
	given, taken, secrets, missing := overlaid(change.FileEnv, change.SetEnv), map[string]string{}, map[string]string{}, ""
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		_, isGiven := given[name]
		switch variable := wanted[name]; {
		case slices.Contains(platformVariables, name):
		case variable.IsSecret && given[name] == "":
			secret := make([]byte, 32)
			_, _ = rand.Read(secret) // it never fails
			secrets[name] = fmt.Sprintf("%x", secret)
		case isGiven:
		case variable.IsRequired:
			missing += strings.TrimRight(fmt.Sprintf("\n  -e %s=...  %.200s", name, strings.Join(strings.Fields(variable.Description), " ")), " ")
		case variable.Value != "":
			taken[name] = variable.Value
		}
	}
	off := turnOffDevelopment(taken, nil, appJSON)
	for _, name := range takeDebugFlags(taken, nil) {
		missing += fmt.Sprintf("\n  -e %s=...  It would be on, which can show visitors the app's secrets", name)
	}
	if missing != "" {
		return fmt.Errorf("%s requires these variables. Give each a value, which may be empty, or do without that file by --exclude /%[1]s:%s", appJSON, missing)
	} else if err := (client.Change{FileEnv: taken, SetEnv: secrets}).Check(); err != nil {
		return fmt.Errorf("%s: %w, or do without that file by --exclude /%[1]s", appJSON, err)
	} else if all := overlaid(taken, secrets); len(all) > 0 {
		fmt.Fprintf(os.Stderr, "Setting %s as %s says.\n", strings.Join(slices.Sorted(maps.Keys(all)), ", "), appJSON)
	}
	change.FileEnv = overlaid(overlaid(off, taken), change.FileEnv)
	change.SetEnv = overlaid(secrets, change.SetEnv) // which no blank in a file replaces
	change.IsFirst = len(secrets) > 0
	return nil
}

// addPostDeploy has the first release's migration run the script, so that it runs once, and its failure leaves no app.
// It follows a release line, as on Heroku. It precedes a detected one, which it was not written to meet.
func addPostDeploy(script string, p project, code *client.Code) {
	if script == "" || code.Static != "" {
		return
	}
	fmt.Fprintf(os.Stderr, "This first deploy runs the postdeploy script of %s, unless you give --exclude /%[1]s: %s\n", appJSON, printable(script))
	lines := []string{script}
	if len(code.Migrate) > 0 {
		lines = append(lines, code.Migrate[len(code.Migrate)-1])
	}
	if p.commands.Release != "" {
		slices.Reverse(lines)
	}
	code.Migrate = append(client.Shell(`for line; do /bin/sh -c "$line" || exit; done`), append([]string{"sh"}, lines...)...)
}
