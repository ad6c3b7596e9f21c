package roll

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// keptFor keeps next month's roll from skipping the nodes of one that was given up. To restart a node twice does no harm.
const keptFor = 24 * time.Hour

// Beside the IDs of the nodes that are done, the file has these words.
const sawReboot, sawNewPlatform = "reboots", "changes-platform"

// Progress is how far a roll has come. It is a file with a word on each line, which one run holds at a time.
type Progress struct {
	file  *os.File
	words map[string]bool
}

// OpenProgress finds that of the roll with this command and choice of nodes, in dir.
func OpenProgress(dir string, plan Plan, command []string, afresh bool) (_ *Progress, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("keep the roll's progress: %w", err)
	}
	name := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", plan.Zone, plan.Prefix, command)))
	file, err := os.OpenFile(filepath.Join(dir, name[:16]), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("keep the roll's progress: %w", err)
	}
	p := &Progress{file, map[string]bool{}}
	if err := p.load(afresh); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Progress) load(afresh bool) error {
	if err := unix.Flock(int(p.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("this roll is running already")
	} else if err != nil {
		return fmt.Errorf("lock %s: %w", p.file.Name(), err)
	}
	if info, err := p.file.Stat(); err != nil {
		return err
	} else if afresh || time.Since(info.ModTime()) > keptFor {
		return p.file.Truncate(0)
	}
	text, err := io.ReadAll(p.file)
	for word := range strings.FieldsSeq(string(text)) {
		p.words[word] = true
	}
	return err
}

func (p *Progress) has(word string) bool { return p.words[word] }

func (p *Progress) add(words ...string) error {
	for _, word := range words {
		p.words[word] = true
	}
	_, err := fmt.Fprintln(p.file, strings.Join(words, "\n"))
	return err
}

func (p *Progress) finish() error { return os.Remove(p.file.Name()) }

// Close lets another run have it.
func (p *Progress) Close() error { return p.file.Close() }
