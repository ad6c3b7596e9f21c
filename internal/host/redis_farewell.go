package host

import (
	"errors"
	"fmt"
	"os"

	"tidewell/internal/host/sandbox"
)

// farewell is the file that a program writes as it leaves. The node makes the draft under the name that only
// the main process uses, so a snapshot which a child began earlier, and which has older values, cannot pass for it.
type farewell struct {
	scratch *os.Root
	draft   *os.File
	err     error
}

func (p *process) prepareFarewell() (f farewell) {
	if f.scratch, f.err = p.cell.OpenDir(sandbox.TempDir); f.err != nil {
		return f
	}
	name := fmt.Sprintf(p.DataDraft, p.cell.Init.MainPID())
	if f.draft, f.err = f.scratch.OpenFile(name, os.O_RDONLY|os.O_CREATE, 0o600); f.err == nil {
		f.err = f.draft.Chown(p.in.uid, p.in.uid)
	}
	return f
}

// takeFarewell hands over the draft of a program that has ended, if that has given it its final name.
func (p *process) takeFarewell() (file *os.File, _ error) {
	f := &p.farewell
	defer f.close()
	if p.cell.Init.ExitCode() != 0 {
		return nil, errors.New(p.fate())
	} else if f.err != nil {
		return nil, f.err
	}
	final, err := f.scratch.Lstat(p.DataFile)
	draft, draftErr := f.draft.Stat()
	if err != nil || draftErr != nil || !os.SameFile(final, draft) {
		return nil, errors.New("it left without saving")
	}
	file, f.draft = f.draft, nil
	return file, nil
}

func (f *farewell) close() {
	_ = f.draft.Close()
	if f.scratch != nil {
		_ = f.scratch.Close()
	}
}
