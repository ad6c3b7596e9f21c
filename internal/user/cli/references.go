package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
)

// markReferences fills in change.Refer, from the values that were typed or that configEnv gives. Those of a .env are always text.
func markReferences(ctx context.Context, api *client.Client, name string, configEnv map[string]string, change *client.Change) error {
	values := maps.Clone(configEnv)
	maps.DeleteFunc(values, func(key, value string) bool { return change.FileEnv[key] != value })
	values = overlaid(values, change.SetEnv)
	if maps.DeleteFunc(values, func(_, value string) bool { return !app.HasReference(value) }); len(values) == 0 {
		return nil
	}
	current, _, err := currentRelease(ctx, api, name)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if current.Env[key] == values[key] && current.EnvReferences[key] == "" { // the app may expand it by itself
			fmt.Fprintf(os.Stderr, "%s stays the plain text that it is already: unset it first if it is to become a reference.\n", key)
		} else {
			change.Refer = append(change.Refer, key)
		}
	}
	return err
}

func overlaid(below, above map[string]string) map[string]string {
	all := map[string]string{}
	maps.Copy(all, below)
	maps.Copy(all, above)
	return all
}
