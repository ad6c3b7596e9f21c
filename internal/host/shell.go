package host

import (
	"context"
	"path"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// printEnviron needs no program but the shell. The inner one reads what the outer passed on.
const printEnviron = `exec "$0" -c 'IFS= read -r all </proc/self/environ; echo "$all"'`

var (
	shells = strings.Fields("sh ash bash dash ksh mksh zsh")
	// launchers run the command that follows them.
	launchers = strings.Fields("busybox catatonit docker-init dumb-init env gosu nice nohup setsid su-exec tini tini-static")
	// scriptRunners hand the app's command to /bin/sh.
	scriptRunners = strings.Fields("npm npx pnpm yarn")
)

// ShellThatDropsNames returns a shell that starts a container image's server or worker, and passes on
// no variable with a dot in its name, as dash does not and bash does. It returns "" if it finds none.
func (h *Host) ShellThatDropsNames(ctx context.Context, id app.ID, release app.Release, imageRoot string) (string, error) {
	uid, done := h.uids.lease(id)
	defer done()
	box, err := h.sandboxes.Take()
	if err != nil {
		return "", err
	}
	defer box.Close()
	server := h.opts.Programs.Command(release, release.Web)
	tenant := sandbox.Tenant{UID: uid, User: server.User, Limits: server.Limits, ImageRoot: imageRoot}
	cell, err := box.Claim(tenant)
	if err != nil {
		return "", err
	}
	found := shellSearch{cell: cell, server: server}
	found.follow(ctx, release.Web)
	for _, worker := range release.Workers {
		found.follow(ctx, []string{"/bin/sh"}) // which supervises it
		found.follow(ctx, worker.Argv)
	}
	cell.Close()
	for _, shell := range found.shells {
		if keeps, err := h.keepsDottedNames(ctx, box, tenant, shell); err != nil || !keeps {
			return shell, err
		}
	}
	return "", context.Cause(ctx)
}

func (h *Host) keepsDottedNames(ctx context.Context, box *sandbox.Box, tenant sandbox.Tenant, shell string) (bool, error) {
	const name = "dotted.name"
	cell, err := box.Claim(tenant)
	if err != nil {
		return false, err
	}
	defer cell.Close()
	probe := h.opts.Programs.Command(app.Release{OwnRoot: true, Env: map[string]string{name: "1"}}, []string{shell, "-c", printEnviron, shell})
	cmd, err := command(cell, probe, tenant.UID, nil)
	if err != nil {
		return false, err
	}
	var output headBuffer
	_, err = runToEnd(ctx, cell, cmd, nil, &output, nil)
	return strings.Contains(output.String(), name), err
}

// shellSearch collects the shells that lie between a command and the program that it ends in.
type shellSearch struct {
	cell   *sandbox.Cell
	server service.Service
	shells []string
}

// follow reads a command up to the first program that is no shell, shell script or launcher. What comes after is that one's data.
func (s *shellSearch) follow(ctx context.Context, argv []string) {
	isShellInput := false // a shell that is given a script ignores its #! line
	for word := range strings.FieldsSeq(strings.Join(argv, " ")) {
		if ctx.Err() != nil {
			return
		} else if strings.HasPrefix(word, "-") {
			isShellInput = isShellInput && (strings.HasPrefix(word, "--") || !strings.Contains(word, "c"))
			continue
		} else if isShellInput {
			isShellInput = false
			continue
		}
		switch name := path.Base(word); {
		case slices.Contains(shells, name):
			isShellInput = s.add(word)
		case slices.Contains(scriptRunners, name):
			s.add("/bin/sh")
			return
		case slices.Contains(launchers, name):
		default:
			if _, interpreter, found := s.find(word); found && !slices.ContainsFunc(interpreter, s.add) {
				return
			}
		}
	}
}

// add reports whether word names one of the image's shells.
func (s *shellSearch) add(word string) bool {
	if !slices.Contains(shells, path.Base(word)) {
		return false
	}
	shell, _, found := s.find(word)
	if found && !slices.Contains(s.shells, shell) {
		s.shells = append(s.shells, shell)
	}
	return found
}

func (s *shellSearch) find(word string) (program string, interpreter []string, found bool) {
	program, err := s.cell.LookPath(word, s.server.Dir, s.server.Path())
	if err == nil {
		interpreter, err = s.cell.Interpreter(program)
	}
	return program, interpreter, err == nil
}
