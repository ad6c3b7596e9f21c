package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"

	"tidewell/internal/app"
	"tidewell/internal/bundle"
)

// Shell returns the argv that runs a shell command, or nil for an empty one.
func Shell(command string) []string {
	if command == "" {
		return nil
	}
	return []string{"/bin/sh", "-c", command}
}

// Deploy makes a release, and the app if it is new. It returns once the release
// answers, with its Version and URL. Build and migration output goes to out.
func (c *Client) Deploy(ctx context.Context, name string, change Change, out io.Writer) (End, error) {
	if err := change.Check(); err != nil {
		return End{}, err
	}
	return c.watch(ctx, http.MethodPost, appPath(name, "/releases"), change, out)
}

// Releases lists the app's releases, oldest first.
func (c *Client) Releases(ctx context.Context, name string) ([]app.Release, error) {
	return call[[]app.Release](ctx, c, http.MethodGet, appPath(name, "/releases"), nil)
}

// Progress is told how many bytes of the total have been sent.
type Progress func(sentBytes, totalBytes int64)

// UploadFolder packs dir and uploads it. Progress may be nil.
func (c *Client) UploadFolder(ctx context.Context, dir string, exclude []string, progress Progress) (digest string, err error) {
	return c.Upload(ctx, func(w io.Writer) error { return bundle.Pack(w, dir, exclude) }, progress)
}

// Upload stores the archive that pack writes on the node, unless it has it already.
func (c *Client) Upload(ctx context.Context, pack func(io.Writer) error, progress Progress) (digest string, err error) {
	archive, err := os.CreateTemp("", "tidewell-upload")
	if err != nil {
		return "", fmt.Errorf("pack release: %w", err)
	}
	defer archive.Close()
	_ = os.Remove(archive.Name()) // gone however this process ends
	hash := sha256.New()
	if err := pack(io.MultiWriter(archive, hash)); err != nil {
		return "", err
	}
	size, err := archive.Seek(0, io.SeekCurrent)
	if err != nil {
		return "", fmt.Errorf("pack release: %w", err)
	}
	digest = hex.EncodeToString(hash.Sum(nil))
	body := &progressReader{from: io.NewSectionReader(archive, 0, size), total: size, report: progress}
	req, err := c.newRequest(ctx, http.MethodPut, "/bundles/"+digest, body)
	if err != nil {
		return "", err
	}
	// A node that has the bundle, or refuses it, answers without asking for the body.
	req.ContentLength = size
	req.Header.Set("Expect", "100-continue")
	_, err = decode[struct{}](c.do(req))
	return digest, err
}

type progressReader struct {
	from        io.Reader
	sent, total int64
	report      Progress
}

func (p *progressReader) Read(b []byte) (int, error) {
	n, err := p.from.Read(b)
	if p.sent += int64(n); p.report != nil && n > 0 {
		p.report(p.sent, p.total)
	}
	return n, err
}
