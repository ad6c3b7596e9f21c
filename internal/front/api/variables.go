package api

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
)

const shellProbeTimeout = 30 * time.Second

// checkVariables refuses a release whose server would lose a variable. One that the current
// release loses already is only named, so that the app can be restarted and deployed as before.
func checkVariables(current, next app.Release, shellKeeps func(app.Release) (bool, error), out io.Writer) error {
	dropped, err := droppedNames(next, shellKeeps)
	if len(dropped) == 0 {
		return err
	}
	before, _ := droppedNames(current, shellKeeps) // its files may be lost, which must not keep a deploy out
	for _, name := range dropped {
		if !slices.Contains(before, name) || current.Env[name] != next.Env[name] {
			return failure(http.StatusBadRequest,
				"/bin/sh, which starts the app, would drop the variable %s: use underscores, or start the line with `env %[1]s=VALUE` in place of setting it", name)
		}
		fmt.Fprintf(out, "/bin/sh, which starts the app, drops the variable %s.\n", name)
	}
	return nil
}

// droppedNames lists the user's variables that would not get past the shell. A folder's is the node's, which may be dash.
func droppedNames(r app.Release, shellKeeps func(app.Release) (bool, error)) ([]string, error) {
	dotted := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Env)), func(name string) bool { return !strings.Contains(name, ".") })
	if len(dotted) == 0 || len(r.Workers) == 0 && !slices.Contains(r.Web, "/bin/sh") {
		return nil, nil
	} else if !r.OwnRoot {
		return dotted, nil
	}
	if keeps, err := shellKeeps(r); keeps || err != nil {
		return nil, err
	}
	return dotted, nil
}

func (a *API) shellKeepsDottedNames(call stackCall, r app.Release) (bool, error) {
	root, err := a.Bundles.Ensure(call.Context(), r.Bundle, a.Stacks.Replicas(call.id))
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(call.Context(), shellProbeTimeout)
	defer cancel()
	keeps, err := a.Host.ShellKeepsDottedNames(ctx, call.id, root)
	if err != nil {
		return false, failure(http.StatusUnprocessableEntity, "run the image's /bin/sh: %v; the app was not changed", err)
	}
	return keeps, nil
}
