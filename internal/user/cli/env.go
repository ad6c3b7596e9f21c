package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
)

type envVerb struct {
	List  envListVerb  `cmd:"" help:"Show the variables, with their values."`
	Set   envSetVerb   `cmd:"" help:"Set variables, as a new release."`
	Unset envUnsetVerb `cmd:"" help:"Remove variables, as a new release."`
}

type envListVerb struct {
	App    appArg   `embed:""`
	Format jsonFlag `embed:""`
}

func (v *envListVerb) Run(ctx context.Context, api *client.Client) error {
	releases, err := api.Releases(ctx, v.App.Name)
	if err != nil {
		return err
	}
	env := map[string]string{}
	if len(releases) > 0 {
		current := releases[len(releases)-1]
		if maps.Copy(env, current.Env); len(current.EnvReferences) > 0 {
			fmt.Fprintf(os.Stderr, "These follow DATABASE_URL or REDIS_URL, and are shown as the app gets them: %s.\n", strings.Join(slices.Sorted(maps.Keys(current.EnvReferences)), ", "))
		}
	}
	if v.Format.JSON {
		return printJSON(env)
	}
	text := procfile.FormatEnv(env)
	if term.IsTerminal(int(os.Stdout.Fd())) { // a file must read back as it was
		text = printable(text)
	}
	_, err = fmt.Print(text)
	return err
}

type envSetVerb struct {
	App         appArg   `embed:""`
	Assignments []string `arg:"" sep:"none" name:"KEY=VALUE" help:"The variables to set. In a value, $${DATABASE_URL} and $${REDIS_URL} stand for the app's."`
}

func (v *envSetVerb) Run(ctx context.Context, api *client.Client) error {
	env, err := parseAssignments(v.Assignments)
	if err != nil {
		return err
	}
	change, err := api.Begin(ctx, v.App.Name)
	if err != nil {
		return err
	}
	change.Note, change.SetEnv = "set "+strings.Join(slices.Sorted(maps.Keys(env)), ", "), env
	if err := markReferences(ctx, api, v.App.Name, nil, &change); err != nil {
		return err
	}
	return release(ctx, api, v.App.Name, change)
}

type envUnsetVerb struct {
	App  appArg   `embed:""`
	Keys []string `arg:"" name:"KEY" help:"The variables to remove."`
}

func (v *envUnsetVerb) Run(ctx context.Context, api *client.Client) error {
	return release(ctx, api, v.App.Name, client.Change{Note: "unset " + strings.Join(v.Keys, ", "), UnsetEnv: v.Keys})
}
