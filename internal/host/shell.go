package host

import (
	"context"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// printEnviron needs no program but the shell. The inner one reads what the outer passed on.
const printEnviron = `exec /bin/sh -c 'IFS= read -r all </proc/self/environ; echo "$all"'`

// ShellKeepsDottedNames reports whether an image's /bin/sh passes on a variable with a dot in its name, as bash does and dash does not.
func (h *Host) ShellKeepsDottedNames(ctx context.Context, id app.ID, imageRoot string) (bool, error) {
	const name = "dotted.name"
	uid, release := h.uids.lease(id)
	defer release()
	box, err := h.sandboxes.Take()
	if err != nil {
		return false, err
	}
	defer box.Close()
	probe := h.opts.Programs.Command(app.Release{OwnRoot: true, Env: map[string]string{name: "1"}}, []string{"/bin/sh", "-c", printEnviron})
	cell, err := box.Claim(sandbox.Tenant{UID: uid, User: probe.User, Limits: probe.Limits, ImageRoot: imageRoot})
	if err != nil {
		return false, err
	}
	defer cell.Close()
	cmd, err := command(cell, probe, uid, nil)
	if err != nil {
		return false, err
	}
	var output headBuffer
	_, err = runToEnd(ctx, cell, cmd, nil, &output, nil)
	return strings.Contains(output.String(), name), err
}
