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
	"tidewell/internal/user/detect"
)

const appJSON = "app.json"

// builtInAddons has the variable of each service that a stack has.
var builtInAddons = map[string]string{"heroku-postgresql": "DATABASE_URL", "heroku-redis": "REDIS_URL"}

// What these match is not even tried with a published value. All other values are shown.
var (
	secretName        = regexp.MustCompile(`(?i)passw|secret|token|credential|(^|_)(pass|pwd|pw|pin|salt|auth)(_|$)|(key|keys|pass|phrase)(_|$)`)
	secretDescription = regexp.MustCompile(`(?i)\b(secret|password|passphrase)`)
)

// setUpByAppJSON adds the variables that app.json gives a new app, and returns its postdeploy script. As on Heroku, an app that exists takes nothing from it.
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
	takeAddons(manifest.Addons, change)
	return manifest.PostDeploy, takeVariables(manifest.Env, change)
}

// takeAddons gives the stack's own servers the names that the file has for them. Two of one kind cannot share a server, where each may empty the other.
func takeAddons(addons []procfile.Addon, change *client.Change) {
	var lacking []string
	given, counts := overlaid(change.FileEnv, change.SetEnv), map[string]int{}
	for _, addon := range addons {
		counts[addon.Service]++
	}
	for _, addon := range addons {
		own, name := builtInAddons[addon.Service], strings.ToUpper(addon.As)+"_URL"
		reference := map[string]string{name: "${" + own + "}"}
		switch _, isGiven := given[name]; {
		case own == "":
			lacking = append(lacking, addon.Service)
		case addon.As == "" || name == own || isGiven:
		case counts[addon.Service] > 1 || slices.Contains(platformVariables, name) || (client.Change{FileEnv: reference}).Check() != nil:
			lacking = append(lacking, addon.Service+" as "+name)
		default:
			fmt.Fprintf(os.Stderr, "Setting %s=%s, as %s names its %s so.\n", name, reference[name], appJSON, addon.Service)
			change.FileEnv, change.Refer = overlaid(change.FileEnv, reference), append(change.Refer, name)
		}
	}
	if len(lacking) > 0 {
		fmt.Fprintf(os.Stderr, "%s asks for %s, but an app gets only one PostgreSQL and one Redis: set the variables of any other service yourself.\n", appJSON, printable(strings.Join(lacking, ", ")))
	}
}

// takeVariables fills in those that nothing else sets, and fails if a required one stays unset, or a secret would be a sample.
func takeVariables(wanted map[string]procfile.Variable, change *client.Change) error {
	given, taken, secrets, missing := overlaid(change.FileEnv, change.SetEnv), map[string]string{}, map[string]string{}, ""
	ask := func(name, why string) {
		missing += strings.TrimRight(fmt.Sprintf("\n  -e %s=...  %.200s", name, strings.Join(strings.Fields(why), " ")), " ")
	}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		_, isTyped := change.SetEnv[name]
		_, isInFile := change.FileEnv[name]
		switch variable := wanted[name]; {
		case slices.Contains(platformVariables, name):
		case variable.IsSecret && given[name] == "":
			secret := make([]byte, 32)
			_, _ = rand.Read(secret) // it never fails
			secrets[name] = fmt.Sprintf("%x", secret)
		case isTyped || strings.TrimSpace(given[name]) != "":
		case variable.IsRequired:
			ask(name, variable.Description)
		case variable.Value != "" && (secretName.MatchString(name) || secretDescription.MatchString(variable.Description)):
			ask(name, fmt.Sprintf("Its sample, %.40q, is known to all who can read the file. %s", variable.Value, variable.Description))
		case variable.Value != "" && !isInFile:
			taken[name] = variable.Value
		}
	}
	off := turnOffDevelopment(taken, nil, appJSON)
	for _, name := range takeDebugFlags(taken, nil) {
		ask(name, "It would be on, which can show visitors the app's secrets")
	}
	if missing != "" {
		return fmt.Errorf("%s requires these variables. Give each a value, which may be empty, or do without that file by --exclude /%[1]s:%s", appJSON, printable(missing))
	} else if err := (client.Change{FileEnv: taken, SetEnv: secrets}).Check(); err != nil {
		return fmt.Errorf("%s: %w, or do without that file by --exclude /%[1]s", appJSON, err)
	}
	for _, name := range slices.Sorted(maps.Keys(taken)) {
		fmt.Fprintf(os.Stderr, "Setting %s=%q, the sample in %s: give -e %[1]s=... for a value of your own.\n", name, taken[name], appJSON)
	}
	if len(secrets) > 0 {
		fmt.Fprintf(os.Stderr, "Setting %s to a random value, as %s says.\n", strings.Join(slices.Sorted(maps.Keys(secrets)), ", "), appJSON)
	}
	change.FileEnv = overlaid(overlaid(off, taken), change.FileEnv)
	change.SetEnv = overlaid(secrets, change.SetEnv) // which no blank in a file replaces
	change.IsFirst = len(secrets) > 0
	return nil
}

// namePostDeploy leaves the script to the app's owner: a push to Heroku does not run it either, and it often fills a database with samples.
func namePostDeploy(script, name string, isDeployed bool) {
	if script == "" {
		return
	} else if !isDeployed {
		fmt.Fprintf(os.Stderr, "The postdeploy script of %s is not run. If the app cannot boot without it, put it in a Procfile's release line: %s\n", appJSON, printable(script))
		return
	}
	fmt.Fprintf(os.Stderr, "Not running the postdeploy script of %s, as it may be meant for review apps. To run it: tidewell run %s -- sh -c %s\n", appJSON, name, printable(detect.Quoted(script)))
}
