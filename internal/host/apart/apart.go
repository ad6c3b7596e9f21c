// Package apart does work on a volume's files in a process of its own. A node must not open a file that it serves:
// Go polls each new file without giving up its processor, and a collection then stops the server that would answer.
// So main must call reexec.Init.
package apart

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/moby/sys/reexec"
)

// firstKnownStatus is the exit status of the first error that keeps its identity.
const firstKnownStatus = 3

// Work is a kind of work, for jobs of plain values.
type Work[Job any] struct {
	name  string
	known []error
}

// Register is for a package's variable. Run returns the known errors as they are, and others as their text.
func Register[Job any](name string, do func(job Job, out io.Writer) error, known ...error) Work[Job] {
	reexec.Register(name, func() {
		var job Job
		err := json.NewDecoder(os.Stdin).Decode(&job)
		if err == nil {
			err = do(job, os.Stdout)
		}
		if at := slices.IndexFunc(known, func(k error) bool { return errors.Is(err, k) }); at >= 0 {
			os.Exit(firstKnownStatus + at)
		} else if err != nil {
			fmt.Fprint(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	})
	return Work[Job]{name, known}
}

// Run does a job in a process that has the files as its descriptors from 3.
func (w Work[Job]) Run(ctx context.Context, job Job, out io.Writer, files ...*os.File) error {
	input, err := json.Marshal(job)
	if err != nil {
		return err
	}
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, reexec.Self())
	cmd.Args = []string{w.name}
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = bytes.NewReader(input), out, &complaint, files
	if err = cmd.Run(); err == nil {
		return nil
	} else if at := cmd.ProcessState.ExitCode() - firstKnownStatus; at >= 0 && at < len(w.known) {
		return w.known[at]
	}
	return cmp.Or(context.Cause(ctx), errors.New(cmp.Or(strings.TrimSpace(complaint.String()), err.Error())))
}
