package host

import (
	"cmp"
	"context"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// printEnviron needs no program but the shell. The inner one reads what the outer passed on.
const printEnviron = `exec "$0" -c 'IFS= read -r all </proc/self/environ; echo "$all"'`

var (
	shells = strings.Fields("sh ash bash dash ksh mksh zsh")
	// launchers run the command that follows them. One that is missing here turns a sure answer into a doubt.
	launchers = strings.Fields("catatonit docker-init dumb-init env gosu nice nohup setpriv setsid su-exec timeout tini tini-static")
	// scriptRunners hand the app's command to /bin/sh, unless they are set up otherwise.
	scriptRunners = strings.Fields("npm npx pnpm yarn")
	commandWord   = regexp.MustCompile(`[^\s;&|()'"]+`)
)

// A Dropper is a shell that passes on no variable with a dot in its name, as dash does not and bash does.
type Dropper struct {
	Shell string // "" if there is none
	// IsSure means that it starts the app, and was seen to drop such a name. Otherwise either is in doubt.
	IsSure bool
}

// ShellThatDropsNames looks for a Dropper in the commands of a container image's server and workers.
func (h *Host) ShellThatDropsNames(ctx context.Context, id app.ID, release app.Release, imageRoot string) (Dropper, error) {
	uid, done := h.uids.lease(id)
	defer done()
	box, err := h.sandboxes.Take()
	if err != nil {
		return Dropper{}, err
	}
	defer box.Close()
	server := h.opts.Programs.Command(release, release.Web)
	tenant := sandbox.Tenant{UID: uid, User: server.User, Limits: server.Limits, ImageRoot: imageRoot}
	cell, err := box.Claim(tenant)
	if err != nil {
		return Dropper{}, err
	}
	found := shellSearch{cell: cell, server: server}
	found.read(ctx, release.Web)
	for _, worker := range release.Workers {
		found.read(ctx, []string{"/bin/sh"}) // which supervises it
		found.read(ctx, worker.Argv)
	}
	cell.Close()
	var doubted Dropper
	for _, shell := range found.named {
		passed, err := h.passedOnBy(ctx, box, tenant, release, shell)
		switch {
		case err != nil:
			return Dropper{}, err
		case strings.Contains(passed, dottedName):
		case strings.Contains(passed, plainName) && slices.Contains(found.starting, shell):
			return Dropper{Shell: shell, IsSure: true}, nil
		default:
			doubted.Shell = cmp.Or(doubted.Shell, shell)
		}
	}
	return doubted, context.Cause(ctx)
}

// A shell is asked about both names. Only one that passes the plain name has answered.
const dottedName, plainName = "dotted.name", "plain_name"

// passedOnBy returns the environment that a shell gives its programs, or "" if it does not run.
// Of the app's variables it gets just the one that finds its libraries, since others make it run scripts.
func (h *Host) passedOnBy(ctx context.Context, box *sandbox.Box, tenant sandbox.Tenant, release app.Release, shell string) (string, error) {
	const libraries = "LD_LIBRARY_PATH"
	cell, err := box.Claim(tenant)
	if err != nil {
		return "", err
	}
	defer cell.Close()
	env := map[string]string{dottedName: "1", plainName: "1", libraries: release.Variable(libraries)}
	probe := h.opts.Programs.Command(app.Release{OwnRoot: true, Env: env}, []string{shell, "-c", printEnviron, shell})
	cmd, err := command(cell, probe, tenant.UID, nil)
	if err != nil {
		return "", err
	}
	var output guest.Head
	if _, err := runToEnd(ctx, cell, cmd, nil, &output, nil); err != nil {
		return "", context.Cause(ctx)
	}
	return output.String(), nil
}

// shellSearch collects the shells of an image's commands.
type shellSearch struct {
	cell   *sandbox.Cell
	server service.Service
	// starting run a command's first program. named has those too, and any that a later word may or may not start.
	starting, named []string
}

func (s *shellSearch) read(ctx context.Context, argv []string) {
	add := func(list *[]string, shell string) {
		if shell != "" && !slices.Contains(*list, shell) {
			*list = append(*list, shell)
		}
	}
	first := s.shellOf(s.firstProgram(argv))
	add(&s.starting, first)
	add(&s.named, first)
	for _, word := range commandWord.FindAllString(strings.Join(argv, " "), -1) {
		if ctx.Err() != nil {
			return
		} else if slices.Contains(scriptRunners, path.Base(word)) {
			word = "/bin/sh"
		}
		add(&s.named, s.shellOf(word))
	}
}

// firstProgram skips launchers and their arguments, which are the words that name no program.
func (s *shellSearch) firstProgram(argv []string) string {
	for i, word := range argv {
		if _, _, found := s.find(word); (found || i == 0 || path.IsAbs(word)) && !slices.Contains(launchers, path.Base(word)) {
			return word
		}
	}
	return ""
}

// shellOf returns the shell that word names, by itself or in its #! line, or "".
func (s *shellSearch) shellOf(word string) string {
	program, interpreter, found := s.find(word)
	if found && !slices.Contains(shells, path.Base(program)) {
		program, _, found = s.find(s.firstProgram(interpreter))
	}
	if !found || !slices.Contains(shells, path.Base(program)) {
		return ""
	}
	return program
}

func (s *shellSearch) find(word string) (program string, interpreter []string, found bool) {
	program, err := s.cell.LookPath(word, s.server.Dir, s.server.Path())
	if err == nil {
		interpreter, err = s.cell.Interpreter(program)
	}
	return program, interpreter, err == nil
}
