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
	"tidewell/internal/host"
)

const (
	shellProbeTimeout = 30 * time.Second
	lineShell         = "/bin/sh"
)

// shellName is one that every shell passes on.
var shellName = regexp.MustCompile(`^[A-Za-z_]\w*$`)

// shellFinder returns the shell that would drop other names on their way to a container image's app.
type shellFinder func(app.Release) (host.Dropper, error)

// checkVariables refuses a release whose server is sure to lose a variable. One that it may lose is only named.
// So is one that the current release loses already, so that the app can be restarted and deployed as before.
func checkVariables(current, next app.Release, find shellFinder, out io.Writer) error {
	dropper, dropped, err := droppedNames(next, find)
	if len(dropped) == 0 {
		return err
	}
	_, before, _ := droppedNames(current, find) // its files may be lost, which must not keep a deploy out
	shell := dropper.Shell
	for _, name := range dropped {
		value, isUsers := next.Env[name]
		switch isNew := !slices.Contains(before, name); {
		case !dropper.IsSure:
			fmt.Fprintf(out, "If %s starts the app, it may drop the variable %s: check that the app gets it, or use underscores.\n", shell, name)
			continue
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

func droppedNames(r app.Release, find shellFinder) (dropper host.Dropper, names []string, err error) {
	names = slices.AppendSeq(slices.Collect(maps.Keys(r.Env)), maps.Keys(r.ImageEnv))
	names = slices.DeleteFunc(names, shellName.MatchString)
	if len(names) > 0 && r.OwnRoot {
		dropper, err = find(r)
	} else if hasLine(r) {
		dropper = host.Dropper{Shell: lineShell, IsSure: true} // the node's, which may be dash
	}
	if dropper.Shell == "" || err != nil {
		return host.Dropper{}, nil, err
	}
	slices.Sort(names)
	return dropper, slices.Compact(names), nil
}

func hasLine(r app.Release) bool { return len(r.Workers) > 0 || slices.Contains(r.Web, lineShell) }

// linesSet reports whether the server's and every worker's command set a variable by themselves.
func linesSet(r app.Release, name string) bool {
	sets := func(argv []string) bool { return strings.Contains(strings.Join(argv, " "), name+"=") }
	return sets(r.Web) && !slices.ContainsFunc(r.Workers, func(w app.Worker) bool { return !sets(w.Argv) })
}

func (a *API) shellThatDropsNames(call stackCall, r app.Release) (host.Dropper, error) {
	root, err := a.Bundles.Ensure(call.Context(), r.Bundle, a.Stacks.Replicas(call.id))
	if err != nil {
		return host.Dropper{}, err
	}
	ctx, cancel := context.WithTimeout(call.Context(), shellProbeTimeout)
	defer cancel()
	dropper, err := a.Host.ShellThatDropsNames(ctx, call.id, r, root)
	if err != nil {
		return host.Dropper{}, failure(http.StatusUnprocessableEntity, "run the image's shell: %v; the app was not changed", err)
	}
	return dropper, nil
}

// nameRolledBack tells which variables a rollback changes, but not their values.
func nameRolledBack(current, earlier map[string]string, out io.Writer) {
	if names := changedNames(current, earlier); len(names) > 0 {
		fmt.Fprintf(out, "Changing these variables back, which --keep-env would not: %s.\n", strings.Join(names, ", "))
	}
}

func changedNames(current, earlier map[string]string) (names []string) {
	for name, value := range earlier {
		if present, isSet := current[name]; !isSet || present != value {
			names = append(names, name)
		}
	}
	for name := range current {
		if _, wasSet := earlier[name]; !wasSet {
			names = append(names, name+" (removed)")
		}
	}
	slices.Sort(names)
	return names
}
