package api

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
)

const (
	shellProbeTimeout = 30 * time.Second
	lineShell         = "/bin/sh"
)

// shellName is one that every shell passes on.
var shellName = regexp.MustCompile(`^[A-Za-z_]\w*$`)

// shellFinder returns the shell that would drop other names on their way to a container image's app, or "".
type shellFinder func(app.Release) (string, error)

// checkVariables refuses a release whose server would lose a variable. One that the current
// release loses already is only named, so that the app can be restarted and deployed as before.
func checkVariables(current, next app.Release, find shellFinder, out io.Writer) error {
	shell, dropped, err := droppedNames(next, find)
	if len(dropped) == 0 {
		return err
	}
	_, before, _ := droppedNames(current, find) // its files may be lost, which must not keep a deploy out
	for _, name := range dropped {
		value, isUsers := next.Env[name]
		switch isNew := !slices.Contains(before, name); {
		case isUsers && (isNew || current.Env[name] != value):
			return failure(http.StatusBadRequest,
				"%s, which starts the app, would drop the variable %s: use underscores, or put `env %[2]s=VALUE` right before the server's program in place of setting it", shell, name)
		case !isUsers && linesSet(next, name): // what else a line runs is not known
			fmt.Fprintf(out, "%s drops the variable %s. A line's `env %[2]s=VALUE` reaches only the program that follows it, and not through npm or a script.\n", shell, name)
			continue
		case isNew && hasLine(next): // with no line, the image's own script drops it, as under any runtime
			return failure(http.StatusBadRequest,
				"%s, which starts the app, would drop the image's variable %s: take it out of the image, or give a Procfile with `env %[2]s=VALUE` right before each line's own program", shell, name)
		}
		fmt.Fprintf(out, "%s, which starts the app, drops the variable %s.\n", shell, name)
	}
	return nil
}

func droppedNames(r app.Release, find shellFinder) (shell string, names []string, err error) {
	names = slices.AppendSeq(slices.Collect(maps.Keys(r.Env)), maps.Keys(r.ImageEnv))
	names = slices.DeleteFunc(names, shellName.MatchString)
	if len(names) > 0 && r.OwnRoot {
		shell, err = find(r)
	} else if hasLine(r) {
		shell = lineShell // the node's, which may be dash
	}
	if shell == "" || err != nil {
		return "", nil, err
	}
	slices.Sort(names)
	return shell, slices.Compact(names), nil
}

func hasLine(r app.Release) bool { return len(r.Workers) > 0 || slices.Contains(r.Web, lineShell) }

// linesSet reports whether the server's and every worker's command set a variable by themselves.
func linesSet(r app.Release, name string) bool {
	sets := func(argv []string) bool { return strings.Contains(strings.Join(argv, " "), name+"=") }
	return sets(r.Web) && !slices.ContainsFunc(r.Workers, func(w app.Worker) bool { return !sets(w.Argv) })
}

func (a *API) shellThatDropsNames(call stackCall, r app.Release) (string, error) {
	root, err := a.Bundles.Ensure(call.Context(), r.Bundle, a.Stacks.Replicas(call.id))
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(call.Context(), shellProbeTimeout)
	defer cancel()
	shell, err := a.Host.ShellThatDropsNames(ctx, call.id, r, root)
	if err != nil {
		return "", failure(http.StatusUnprocessableEntity, "run the image's shell: %v; the app was not changed", err)
	}
	return shell, nil
}
