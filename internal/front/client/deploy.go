package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/wait"
)

const (
	firstBusyGap = 250 * time.Millisecond
	maxBusyGap   = 8 * time.Second
	busyPatience = 10 * time.Minute
	// swampedPatience counts from the node's last answer to this client.
	swampedPatience = time.Minute
	// fatePatience outlasts a takeover.
	fatePatience = 15 * time.Second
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
// While the cluster is too busy to begin, it waits and asks again.
func (c *Client) Deploy(ctx context.Context, name string, change Change, out io.Writer) (End, error) {
	if err := change.Check(); err != nil {
		return End{}, err
	}
	var end End
	err := c.whileBusy(ctx, out, func() (err error) {
		end, err = c.watch(ctx, http.MethodPost, appPath(name, "/releases"+change.query()), change, out)
		return err
	})
	if lost, ok := errors.AsType[*streamLost](err); ok && lost.recording != nil {
		return c.learnFate(ctx, name, lost)
	}
	return end, err
}

// query has what an earlier node is to ignore.
func (c Change) query() string {
	query := c.orderQuery()
	if c.IsFirst {
		query.Set("first", "true")
	}
	if c.IsDetected {
		query.Set("detected", "true")
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}

// whileBusy repeats a call for as long as it is refused before it has begun. A swamped node may
// not even take the connection, which from one that has never answered more likely means a wrong address.
func (c *Client) whileBusy(ctx context.Context, out io.Writer, call func() error) error {
	began := time.Now()
	for gap := firstBusyGap; ; gap = min(2*gap, maxBusyGap) {
		err := call()
		refusal, _ := errors.AsType[*Error](err)
		failure, _ := errors.AsType[*net.OpError](err)
		isRefused := refusal != nil && refusal.Status == http.StatusTooManyRequests && time.Since(began) < busyPatience
		isSwamped := failure != nil && failure.Op == "dial" && failure.Timeout() && time.Since(time.Unix(c.answeredUnix.Load(), 0)) < swampedPatience
		if !isRefused && !isSwamped {
			return err
		}
		if gap == firstBusyGap && out != nil {
			fmt.Fprintln(out, busyNotice(refusal))
		}
		if !wait.For(ctx, gap/2+rand.N(gap)) {
			return err
		}
	}
}

// AppIsBusy begins the refusal of a change that is to wait for another.
const AppIsBusy = "another deploy of this app is running, or a restore"

func busyNotice(refusal *Error) string {
	if refusal != nil && strings.HasPrefix(refusal.Error(), AppIsBusy) {
		return "Waiting for another deploy of this app, or a restore, to end."
	}
	return "The cluster is busy; waiting for a turn."
}

// learnFate looks for a release that was being recorded when its node was lost.
func (c *Client) learnFate(ctx context.Context, name string, lost *streamLost) (End, error) {
	r := lost.recording
	ctx, cancel := context.WithTimeout(ctx, fatePatience)
	defer cancel()
	isOurs := app.Stamp{Version: r.IfRecorded.Version, CreatedUnix: r.CreatedUnix, Nonce: r.Nonce}.IsOf
	for ok := true; ok; ok = wait.For(ctx, firstBusyGap) {
		releases, err := c.Releases(ctx, name)
		if slices.ContainsFunc(releases, isOurs) {
			return r.IfRecorded, nil
		} else if _, answered := errors.AsType[*Error](err); err != nil && !answered {
			break // the node that was called has gone too
		}
	}
	return End{}, fmt.Errorf("%s as v%d was recorded, which may or may not have taken effect: `tidewell releases %s` tells which: %w", lost.what(), r.IfRecorded.Version, name, lost.cause)
}

// Releases lists the app's releases, oldest first.
func (c *Client) Releases(ctx context.Context, name string) ([]app.Release, error) {
	return call[[]app.Release](ctx, c, http.MethodGet, appPath(name, "/releases"), nil)
}

// Progress is told how many bytes of the total have been sent.
type Progress func(sentBytes, totalBytes int64)

// UploadFolder packs dir as bundle.Pack does, and uploads it. Progress may be nil.
func (c *Client) UploadFolder(ctx context.Context, dir string, exclude []string, progress Progress, folders ...string) (digest string, err error) {
	return c.Upload(ctx, func(w io.Writer) error { return bundle.Pack(w, dir, exclude, folders...) }, progress)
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
	return digest, c.whileBusy(ctx, nil, func() error {
		body := &progressReader{from: io.NewSectionReader(archive, 0, size), total: size, report: progress}
		req, err := c.newRequest(ctx, http.MethodPut, "/bundles/"+digest, body)
		if err != nil {
			return err
		}
		// A node that has the bundle, or refuses it, answers without asking for the body.
		req.ContentLength = size
		req.Header.Set("Expect", "100-continue")
		_, err = decode[struct{}](c.do(req))
		return err
	})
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
