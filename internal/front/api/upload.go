package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/statefile"
)

// uploadsPerToken bounds the memory that a limited token's uploads take. Further ones wait.
const uploadsPerToken = 2

func (a *API) uploadedBy(c caller) bundle.Receipts { return a.Bundles.ReceiptsOf("token " + c.token) }

// noteUpload counts a bundle against the room of the whole account, so that more tokens get no more.
func (a *API) noteUpload(by caller, digest string) {
	if a.uploadedBy(by).Add(digest); by.grant.Account != "" {
		a.uploadedBy(by.withTeam()).Add(digest)
	}
}

func (a *API) triedBy(id app.ID) bundle.Receipts { return a.Bundles.ReceiptsOf("app " + string(id)) }

// hasUploaded reports whether the caller has shown that it has a bundle's files. A digest is no secret.
func (a *API) hasUploaded(c caller, digest string) bool {
	return !c.limited || slices.Contains(a.uploadedBy(c).Digests(), digest)
}

// upload stores a bundle on this node, from where the deploy that follows fetches it.
func (a *API) upload(w http.ResponseWriter, r *http.Request) error {
	digest, by := r.PathValue("digest"), callerOf(r)
	if err := bundle.CheckDigest(digest); err != nil {
		return badRequest(err)
	}
	if r.ContentLength > bundle.MaxArchiveBytes {
		return failure(http.StatusRequestEntityTooLarge, "the upload is %d MiB and the limit is %d: leave files out with .tidewellignore",
			r.ContentLength>>20, bundle.MaxArchiveBytes>>20)
	}
	if !a.hasUploaded(by, digest) || !a.hasBundle(digest) {
		if err := a.receive(w, r, digest, by); err != nil {
			return err
		}
	}
	if by.limited {
		a.noteUpload(by, digest)
	}
	return Answer(w, struct{}{}, nil)
}

func (a *API) hasBundle(digest string) bool {
	_, ok := a.Bundles.Dir(digest)
	return ok
}

func (a *API) receive(w http.ResponseWriter, r *http.Request, digest string, by caller) error {
	if by.limited {
		done, err := a.uploads.await(r.Context(), by.withTeam(), uploadsPerToken)
		if err != nil {
			return err
		}
		defer done()
	}
	body := impatientReader{r.Body, http.NewResponseController(w)}
	_, err := a.Bundles.Receive(r.Context(), body, digest, a.Bundles.SizeOfAll(a.uploadedBy(by.withTeam()).Digests()))
	if errors.Is(err, bundle.ErrNoRoom) {
		return failure(http.StatusInsufficientStorage, "%v; an upload stays on the node that is called, here %s, so call another, deploy fewer files, or ask the operator for room",
			err, a.Cluster.Members.Self().Name)
	}
	return err
}

// impatientReader gives up on a client that sends nothing for inputPatience.
type impatientReader struct {
	body    io.Reader
	control *http.ResponseController
}

func (i impatientReader) Read(p []byte) (int, error) {
	_ = i.control.SetReadDeadline(time.Now().Add(inputPatience))
	n, err := i.body.Read(p)
	if err == nil || errors.Is(err, io.EOF) { // otherwise the server would wait for the rest
		_ = i.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

// bundlesOf returns the bundles of the app's kept releases.
func (a *API) bundlesOf(id app.ID) (digests []string, _ error) {
	state, err := a.Stacks.Peek(id)
	for _, release := range state.Releases {
		digests = append(digests, release.Bundle)
	}
	return digests, err
}

// heldBytes returns what an app's bundles take: those of its kept releases, and of its recent deploys.
func (a *API) heldBytes(id app.ID, kept []string) int64 {
	return a.Bundles.SizeOfAll(append(a.triedBy(id).Digests(), kept...))
}

// replicate puts a bundle on a majority of the replicas. A new one must leave room on each, beside
// the bundles that the app holds already. A disk that is full anyway has no say, and one that is outvoted is left out.
func (a *API) replicate(ctx context.Context, id app.ID, digest string, kept []string, replicas []peer.ID) error {
	if !slices.Contains(kept, digest) {
		a.triedBy(id).Add(digest)
		size, heldBytes := a.Bundles.Size(digest), a.heldBytes(id, kept)
		for _, node := range replicas {
			free := a.Cluster.DiskFree(node)
			if free < statefile.LeastLeftBytes || a.Cluster.IsDown(node) {
				continue
			} else if node != a.peers.Self() {
				free -= size
			}
			if crowds := statefile.Crowds(heldBytes, max(free, statefile.LeastLeftBytes)); crowds && a.Stacks.IsOutvoted(id, node) {
				replicas = slices.DeleteFunc(slices.Clone(replicas), func(other peer.ID) bool { return other == node })
			} else if crowds {
				return fmt.Errorf("%w: they take %d MiB on %s, and the app's releases %d in all", bundle.ErrNoRoom, size>>20, a.Cluster.Members.Name(node), heldBytes>>20)
			}
		}
	}
	return a.Bundles.Replicate(ctx, digest, replicas)
}
