package bundle

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
)

// ErrWrongContent means that an archive is not the one that its digest names.
var ErrWrongContent = errors.New("the release's files do not match their digest")

// Inspect reads all that Export wrote, checks it against its digest, and returns the bundles that it borrows from.
func Inspect(archive io.Reader, digest string) (lenders []string, _ error) {
	hash := sha256.New()
	found, parseErr := readLineage(io.TeeReader(archive, hash))
	if _, err := io.Copy(hash, archive); err != nil {
		return nil, err
	} else if hex.EncodeToString(hash.Sum(nil)) != digest {
		return nil, ErrWrongContent
	}
	return found.lenders, parseErr
}
