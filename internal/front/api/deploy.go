package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

func readChange(call stackCall) (change client.Change, err error) {
	decoder := json.NewDecoder(bytes.NewReader(call.body))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&change); err == nil {
		err = change.Check()
	}
	if err != nil {
		return change, badRequest(err)
	}
	change.IsFirst, change.IsDetected = call.URL.Query().Get("first") == "true", call.URL.Query().Get("detected") == "true"
	err = readOrder(call, &change)
	return change, err
}

// pickNodes returns those of a new app, with its home first.
type pickNodes func(context.Context) ([]peer.ID, error)

// createIfNew claims the name and makes the stack's log.
// It finishes the work of a node that died between the two, or as it undid them.
func (a *API) createIfNew(call *stackCall, pick pickNodes) (err error) {
	// A client that gives up must not leave a name with no log behind it.
	ctx, cancel := outlastingClient(call.Context())
	defer cancel()
	name, by := call.PathValue("name"), callerOf(call.Request)
	entry, err := a.Cluster.Directory.Lookup(ctx, name)
	defer func() {
		if errors.Is(err, group.ErrGone) && by.mayUse(entry) == nil && a.checkLost(ctx, entry, by) == nil {
			err = errors.Join(err, a.freeNameOfDeleted(ctx, entry))
		}
	}()
	if errors.Is(err, directory.ErrNotFound) {
		if err := a.CheckNewHost(a.Router.Host(name)); err != nil {
			return failure(http.StatusBadRequest, "%v", err)
		}
		if call.account != "" && !call.restores {
			if err := a.accounts().CheckRoom(ctx, call.account); err != nil {
				return err
			}
		}
		entry = directory.App{ID: call.account.NewApp(name)}
		entry.Replicas, err = pick(ctx)
		if entry.Tenure = by.grant.Tenures[name]; err == nil && !by.limited {
			entry.Tenure, err = a.Cluster.Directory.NextTenure(ctx, name)
		}
		if err == nil {
			entry, err = a.Cluster.Directory.Claim(ctx, entry)
		}
	} else if err == nil {
		if unbegun, err := a.isUnbegun(ctx, entry); !unbegun {
			return err
		}
	}
	if err == nil {
		err = by.mayUse(entry)
	}
	if err == nil {
		err = a.Stacks.Create(ctx, entry.ID, entry.Replicas)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	call.named, call.created = a.Router.Note(entry), true
	if a.awaitReplica(ctx, entry.ID, entry.Replicas[0]) {
		call.home = entry.Replicas[0]
	}
	return nil
}

func (a *API) isUnbegun(ctx context.Context, entry directory.App) (bool, error) {
	if entry.MovedAt != 0 || a.summaries(ctx, []directory.App{entry})[entry.ID].Epoch != 0 {
		return false, nil
	}
	return a.Cluster.Groups.Unbegun(ctx, directory.GroupID(entry.ID), entry.Replicas)
}

// explainUnknown tells a caller, such as a repeated deploy, that a name with no log behind it is no app yet, or no longer.
func (a *API) explainUnknown(r *http.Request, unknown error) error {
	if entry, err := a.Cluster.Directory.Lookup(r.Context(), r.PathValue("name")); err == nil {
		if a.isDeleted(r, entry) {
			return failure(http.StatusNotFound, "the data of %s is deleted, but not its name: `tidewell destroy` finishes that", entry.ID.Name())
		} else if unbegun, _ := a.isUnbegun(r.Context(), entry); unbegun {
			return failure(http.StatusNotFound, "the making of %s was cut short: deploy it again", entry.ID.Name())
		}
	}
	return unknown
}

// awaitReplica gives a node a moment to make its replica. Create needs only a quorum, so
// without this a preferred home that is a little slow would lose the app to the next.
func (a *API) awaitReplica(ctx context.Context, id app.ID, node peer.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, summariesTimeout)
	defer cancel()
	for {
		held, err := peer.Call[map[app.ID]summary](ctx, a.peers, node, summariesCall, []app.ID{id})
		if err != nil || len(held) > 0 || !wait.For(ctx, 5*time.Millisecond) {
			return len(held) > 0
		}
	}
}

func (a *API) deploy(w http.ResponseWriter, call stackCall) error {
	change, err := readChange(call)
	if err != nil {
		return err
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		out, begun, first := events.Stderr(), false, false
		began, letGo := time.Now(), func() {}
		defer func() { letGo() }()
		announce := func(next app.Release) error {
			if time.Since(began) > bundle.Grace/2 { // the other replicas may have stopped waiting for the record
				if err := a.Bundles.Replicate(call.Context(), next.Bundle, a.Stacks.Replicas(call.id)); err != nil {
					return err
				}
			}
			// A write succeeds on a link that was cut a moment ago.
			if err := a.peers.Ping(call.Context(), a.peers.FirstHop(call.entry)); err != nil {
				return fmt.Errorf("lost the node that was called, so the release was not recorded: %w", err)
			}
			return events.Announce(client.Recording{CreatedUnix: next.Created.Unix(), Nonce: next.Nonce, IfRecorded: client.End{Version: next.Version, URL: a.url(call)}})
		}
		var planned app.Release // with what a lower level leaves out
		deploy := func() (app.Release, error) {
			return verb.Deploy(call.Context(), a.Stacks, call.id, func(current app.Release) (app.Release, error) {
				begun, first = true, current.Version == 0
				if first {
					if err := a.checkNotHalfFilled(call.Context(), call.id); err != nil {
						return current, err
					}
				} else if change.Home != "" {
					fmt.Fprintln(out, "Ignoring --node: it places only a new app.")
				}
				next, err := a.nextRelease(call, change, current, out)
				planned, letGo = next, a.Bundles.Hold(next.Bundle)
				return next, err
			}, verb.DeployOptions{NoStart: change.NoStart, Migrate: change.Code != nil, IsDetected: change.IsDetected, MarkAfter: a.Archiver != nil, Out: out, Recording: announce})
		}
		// A claim gives up early, for a held request's sake. A deploy can wait for slow disks.
		giveUp := time.Now().Add(findTimeout)
		release, err := deploy()
		for errors.Is(err, stack.ErrUnavailable) && !begun && time.Now().Before(giveUp) && wait.For(call.Context(), 200*time.Millisecond) {
			release, err = deploy()
		}
		if err != nil && begun {
			err = explainFor(w, err) // and so final, whatever caused it
		} else {
			err = askToWait(change, err)
		}
		if err != nil && first {
			a.undoCreate(call.Context(), call.id)
		}
		if err == nil {
			explainAwake(planned, release, out)
		}
		return client.End{Version: release.Version, URL: a.url(call)}, err
	})
}

// nextRelease works out the release, and puts its files on a majority of the replicas.
func (a *API) nextRelease(call stackCall, change client.Change, base app.Release, out io.Writer) (next app.Release, err error) {
	current := base
	kept, err := a.bundlesOf(call.id)
	if err != nil {
		return next, err
	}
	if call.unproven && !slices.Contains(kept, change.Code.Bundle) {
		return next, failure(http.StatusForbidden, "these files are neither this app's, nor were they uploaded with this token to this node within the hour: upload them again")
	}
	releases, err := verb.Releases(call.Context(), a.Stacks, call.id)
	if err != nil {
		return next, err
	} else if err := checkNotOvertaken(change, releases, time.Now()); err != nil {
		return next, err
	}
	if change.Rollback != 0 {
		if base, err = a.earlierRelease(call.id, change.Rollback, base.Version); err != nil {
			return next, err
		}
		change.Note = fmt.Sprintf("rollback to v%d", base.Version)
		base.History = current.History // or going back could drop the way forward
		base = base.WithOff(current.Off...)
		if change.KeepEnv {
			base.Env, base.EnvFromFile, base.EnvReferences = current.Env, current.EnvFromFile, current.EnvReferences
		}
		nameRolledBack(current.Env, base.Env, out)
	}
	if names := change.Overruled(base); len(names) > 0 {
		fmt.Fprintf(out, "Keeping the app's values of %s, since a file changes only what a file has set. Give -e KEY=VALUE once to take the file's.\n", strings.Join(names, ", "))
	}
	if next, err = change.Apply(base); err != nil {
		return next, badRequest(err)
	}
	if err := checkUndoesNothing(change, releases, next, time.Now()); err != nil {
		return next, err
	}
	stampOrder(&next, change, current)
	if err := a.boundRelease(call, &next, current, change); err != nil {
		return next, err
	}
	if change.NoStart && change.Code != nil && len(next.Migrate) > 0 {
		return next, failure(http.StatusBadRequest, "--no-start would skip the Procfile's release line: deploy without one or the other")
	}
	ctx, replicas := call.Context(), a.Stacks.Replicas(call.id)
	if _, err := a.Bundles.Ensure(ctx, next.Bundle, append([]peer.ID{call.entry}, replicas...)); err != nil {
		return next, err
	}
	// For a rollback, base is the earlier release, which comes back as it was.
	if err := checkVariables(base, next, func(r app.Release) (host.Dropper, error) { return a.shellThatDropsNames(call, r) }, out); err != nil {
		return next, err
	}
	if change.Code != nil {
		if next.Bundle, err = a.filesOf(call, change.Code, current, next, kept, out); err != nil {
			return next, err
		}
		if change.Outset.Version != current.Version && a.Bundles.Borrows(next.Bundle) { // it may have the times of a release before the current one
			if next.Bundle, err = a.Bundles.DatedAfter(ctx, next.Bundle, a.lenderAmong(ctx, current, replicas), a.heldBytes(call.id, kept)); err != nil {
				return next, err
			}
		}
		next.Borrows = a.Bundles.Borrows(next.Bundle)
	} else if change.Persist != nil || change.Scratch != nil {
		if err := a.addMissingFolders(call, &next, kept); err != nil {
			return next, err
		}
	}
	if next.Schedulers, err = a.findSchedulers(ctx, call.id, next); err != nil {
		return next, err
	}
	if err := a.settleFolders(&next, current, change, out); err != nil {
		return next, err
	}
	return next, a.replicate(ctx, call.id, next.Bundle, kept, replicas)
}

func (a *API) earlierRelease(id app.ID, version, current int) (app.Release, error) {
	state, err := a.Stacks.Peek(id)
	if err != nil {
		return app.Release{}, err
	}
	if version < 0 {
		version = current - 1
	}
	earlier, found := state.FindRelease(version)
	if !found {
		return app.Release{}, failure(http.StatusNotFound, "there is no release v%d to go back to: `tidewell releases %s` lists those that are kept", version, id.Name())
	}
	return earlier, nil
}

func (a *API) releases(w http.ResponseWriter, call stackCall) error {
	releases, err := verb.Releases(call.Context(), a.Stacks, call.id)
	if len(releases) > 0 {
		w.Header().Set(client.OutsetHeader, client.Outset{Version: releases[len(releases)-1].Version, UnixMS: time.Now().UnixMilli()}.String())
	}
	return Answer(w, append([]app.Release{}, releases...), err)
}
