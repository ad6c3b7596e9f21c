package cli

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"
)

// scopes are the flags that narrow what a verb acts on. An empty one, as from a script's unset variable, would stand for all.
var scopes = []string{"app", "account"}

func refuseEmptyScopes(parsed *kong.Context) error {
	for _, step := range parsed.Path {
		if step.Flag == nil || !slices.Contains(scopes, step.Flag.Name) {
			continue
		}
		if value := step.Flag.Target; (value.Kind() == reflect.String || value.Kind() == reflect.Slice) && value.Len() == 0 {
			return fmt.Errorf("--%s is empty: give a name, or leave the flag out", step.Flag.Name)
		}
	}
	return nil
}
