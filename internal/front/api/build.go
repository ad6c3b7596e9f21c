package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/build"
	"tidewell/internal/build/plan"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/peer"
	"tidewell/internal/stack/bundle"
)

const (
	// buildsPerToken keeps a limited token from taking all of a node's turns.
	buildsPerToken = 1
	// leastSharedUploadBytes is the size from which an upload is stored as its changes to the last release.
	leastSharedUploadBytes = 16 << 20
)

// build runs on the node that is called, which has the upload. It makes no app, and wakes none.
func (a *API) build(w http.ResponseWriter, r *http.Request) error {
	var asked client.Build
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&asked); err != nil {
		return badRequest(err)
	} else if err := cmp.Or(asked.Change.Check(), asked.Plan.Check()); err != nil {
		return badRequest(err)
	}
	by := callerOf(r)
	if code := asked.Change.Code; code == nil || !a.hasUploaded(by, code.Bundle) || !a.hasBundle(code.Bundle) {
		return failure(http.StatusNotFound, "these files were not uploaded with this token to this node within the hour: upload them again")
	}
	entry, releases, err := a.appToBuild(r)
	if err != nil {
		return err
	}
	var current app.Release
	held := a.uploadedBy(by.withTeam()).Digests()
	for _, current = range releases {
		held = append(held, current.Bundle)
	}
	name := r.PathValue("name")
	if by.limited && by.account() == "" && current.Version == 0 {
		if current.Ceiling, err = a.Cluster.Directory.Ceiling(r.Context(), name, entry.Tenure); err != nil {
			return err
		}
	}
	job := build.Job{App: name, Owner: cacheOwner(entry.ID, by), Plan: asked.Plan, HeldBytes: a.Bundles.SizeOfAll(held)}
	job.OwnerOfFiles = func(built string) string { return firstCacheOwner(name, built, by) }
	job.Earlier = current.Bundle
	if job.Release, err = asked.Change.Apply(current); err != nil {
		return badRequest(err)
	} else if by.account() != "" {
		err = a.underAccountCeilings(r.Context(), by.account(), &job.Release, asked.Change)
	} else {
		err = applyCeiling(&job.Release, current, asked.Change, by.limited)
	}
	if err != nil {
		return err
	}
	return streamed(w, func(events *client.EventWriter) (end client.End, err error) {
		ctx := r.Context()
		if by.limited {
			done, err := a.builds.await(ctx, by.withTeam(), buildsPerToken)
			if err != nil {
				return end, err
			}
			defer done()
		}
		job.Output, job.After = events.Stderr(), a.lenderAmong(ctx, current, entry.Replicas)
		if end.Bundle, err = a.runBuild(ctx, job); err == nil && by.limited {
			a.noteUpload(by, end.Bundle)
		}
		return end, err
	})
}

// cacheOwner names the cache of an app's builds by one token.
func cacheOwner(id app.ID, by caller) string {
	if id == "" {
		return ""
	}
	return fmt.Sprintf("%s+%x", id, sha256.Sum256([]byte(string(id)+" "+by.token)))
}

// firstCacheOwner names the cache of a build that came before its app. Only a release with that build's very files finds it.
func firstCacheOwner(name, built string, by caller) string {
	return fmt.Sprintf("%s.first+%x", name, sha256.Sum256([]byte(built+" "+by.token)))
}

// IsCacheOwnerGone reports whether the directory confirms that the app of a build's cache is. No build finds a cache of an earlier release.
func IsCacheOwnerGone(ctx context.Context, d *directory.Directory, owner string) bool {
	id, _, isCurrent := strings.Cut(owner, "+")
	if !isCurrent {
		return true
	}
	entry, err := d.Lookup(ctx, app.ID(id).Name())
	return errors.Is(err, directory.ErrNotFound) || err == nil && string(entry.ID) != id && !strings.HasSuffix(id, ".first")
}

func (a *API) runBuild(ctx context.Context, job build.Job) (digest string, err error) {
	digest, err = a.Builder.Run(ctx, job)
	if _, failed := errors.AsType[build.Failure](err); failed {
		return "", failure(http.StatusUnprocessableEntity, "%v; the app was not changed", err)
	}
	return digest, err
}

// appToBuild returns the app's entry and releases. One that does not exist yet has only the tenure that a limited token gives it.
func (a *API) appToBuild(r *http.Request) (entry directory.App, releases []app.Release, err error) {
	name, by := r.PathValue("name"), callerOf(r)
	named, err := a.namedApp(r)
	if errors.Is(err, route.ErrNoApp) {
		if by.account() != "" {
			return entry, nil, a.accounts().CheckRoom(r.Context(), by.account())
		}
		return directory.App{Tenure: by.grant.Tenures[name]}, nil, nil
	} else if err != nil {
		return entry, nil, err
	} else if err := cmp.Or(checkOwner(named.ID, by.account()), a.refuseSuspendedAnywhere(r, named)); err != nil {
		return entry, nil, err
	}
	ask, answer := r.Clone(r.Context()), heldAnswer{header: http.Header{}}
	ask.Method, ask.URL.Path = http.MethodGet, "/v1/apps/"+name+"/releases"
	err = a.takeHome(&answer, stackCall{Request: ask, id: named.ID, named: named}, a.releases)
	if err == nil && answer.status != http.StatusOK {
		err = failure(answer.status, "read the app's settings: %s", answer.String())
	}
	if err == nil {
		err = json.Unmarshal(answer.Bytes(), &releases)
	}
	return named.App, releases, err
}

// heldAnswer takes the answer to a call that this node makes for itself.
type heldAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (h *heldAnswer) Header() http.Header    { return h.header }
func (h *heldAnswer) WriteHeader(status int) { h.status = status }

func (a *API) mayBorrow(replicas []peer.ID) bool {
	return !slices.ContainsFunc(replicas, func(id peer.ID) bool { return a.Cluster.Members.LevelOf(id) < format.Five })
}

// lenderAmong returns the bundle of the current release if the next may borrow its files, or else "".
func (a *API) lenderAmong(ctx context.Context, current app.Release, replicas []peer.ID) string {
	if current.Version == 0 || current.OwnRoot || !a.mayBorrow(replicas) {
		return ""
	}
	if _, err := a.Bundles.Ensure(ctx, current.Bundle, replicas); err != nil {
		return "" // a deploy must be able to replace files that are lost
	}
	return current.Bundle
}

// filesOf returns the bundle for a release with new code. It runs the command of Code.Build, which a client may give in place of a call to build.
func (a *API) filesOf(call stackCall, code *client.Code, current, next app.Release, kept []string, out io.Writer) (digest string, err error) {
	ctx, heldBytes := call.Context(), a.heldBytes(call.id, kept)
	isLargeUpload := !next.OwnRoot && !slices.Contains(kept, next.Bundle) && !a.Bundles.Shares(next.Bundle) && a.Bundles.Size(next.Bundle) >= leastSharedUploadBytes
	if len(code.Build) == 0 && !isLargeUpload {
		return next.Bundle, nil
	}
	after := a.lenderAmong(ctx, current, a.Stacks.Replicas(call.id))
	if len(code.Build) > 0 {
		steps := []plan.Step{{Title: plan.BuildTitle, Argv: code.Build}}
		return a.runBuild(ctx, build.Job{App: call.id.Name(), Release: next, Plan: plan.Plan{Steps: steps}, After: after, HeldBytes: heldBytes, Output: out})
	} else if after == "" && (!a.mayBorrow(a.Stacks.Replicas(call.id)) || a.Bundles.PackageBytes(next.Bundle) < leastSharedUploadBytes) { // else it is packed anew to be pooled
		return next.Bundle, nil
	}
	files, err := a.Bundles.OpenFiles(next.Bundle)
	if err != nil {
		return "", err
	}
	defer files.Close()
	return a.Bundles.ReceiveTree(ctx, bundle.Tree{Root: files, After: after}, heldBytes)
}
