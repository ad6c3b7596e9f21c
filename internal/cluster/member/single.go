package member

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewell/internal/store/statefile"
)

// A node whose --join names no other cannot tell an empty disk from its first start. So once it has a member
// it leaves a note beside its key file, which is what it has outside its folder.

// notePath differs by key and address. It is empty if the node needs no note, or has no place for one.
func (l *List) notePath() string {
	if l.listsOthers() || l.cfg.KeyFile == "" || l.cfg.KeyInDir {
		return ""
	}
	digest := hmac.New(sha256.New, l.cfg.Key)
	digest.Write([]byte("has members " + l.cfg.Advertise))
	return fmt.Sprintf("%s.has-members-%x", l.cfg.KeyFile, digest.Sum(nil)[:4])
}

func (l *List) noteMembers() {
	path := l.notePath()
	if _, err := os.Stat(path); path == "" || err == nil {
		return
	}
	if err := errors.Join(os.WriteFile(path, nil, 0o600), statefile.SyncDir(filepath.Dir(path))); err != nil {
		l.cfg.Logger.Warn("cannot note that this node has members; add other nodes to its --join", "error", err)
	}
}

// checkNeverHadMembers fails unless an empty disk means a first start.
func (l *List) checkNeverHadMembers() error {
	path := l.notePath()
	if _, err := os.Stat(path); path == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("this node has had members: give a running node's address to --join, or delete %s to found a new cluster", path)
}
