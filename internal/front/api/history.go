package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/host/queues"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/verb"
)

func describePoint(p ledger.Point) client.Point {
	return client.Point{ID: p.ID, Time: p.Time(), Cause: p.Cause, Label: p.Label, Version: p.Version}
}

func (a *API) history(w http.ResponseWriter, call stackCall) error {
	state, err := a.Stacks.Confirmed(call.Context(), call.id)
	release, _ := state.Release()
	room := a.Stacks.HistoryRoom(call.id, state)
	history := client.History{
		Points: []client.Point{}, KeptFor: max(release.KeepsHistoryFor(), 0), Crowding: verb.Crowding(state),
		UsedBytes: state.History.Bytes, RoomBytes: room.Bytes, ShortOfDisk: room.AutomaticBytes < room.Bytes,
	}
	if squeeze := state.History.Squeeze; squeeze.UnixMS != 0 {
		history.Squeezed, history.LostLabel = time.UnixMilli(squeeze.UnixMS).UTC(), squeeze.Label
	}
	for _, p := range state.History.Points {
		history.Points = append(history.Points, describePoint(p))
	}
	return Answer(w, history, err)
}

func (a *API) mark(w http.ResponseWriter, call stackCall) error {
	label := call.URL.Query().Get("label")
	if err := app.CheckLabel(label); err != nil {
		return badRequest(err)
	}
	point, err := verb.Mark(call.Context(), a.Stacks, call.id, app.Marked, label)
	return Answer(w, describePoint(point), err)
}

func (a *API) previewRewind(w http.ResponseWriter, call stackCall) error {
	to := call.URL.Query().Get("to")
	if to == "" {
		return failure(http.StatusBadRequest, "name a point by its label or number, or give a time such as 10m")
	}
	state, err := a.Stacks.Confirmed(call.Context(), call.id)
	if err != nil {
		return err
	}
	point, err := state.History.Find(app.ParseMoment(to, time.Now()))
	if err != nil {
		return err
	}
	preview := client.RewindPreview{Point: describePoint(point), UndoHasCache: state.RewindKeepsCache(), PointHasCache: state.IsWayBackWithCache(point.ID)}
	current, _ := state.Release()
	earlier, _ := state.FindRelease(point.Version)
	preview.Variables = changedNames(current.Env, earlier.Env)
	preview.Counted = queues.Counted
	preview.QueuedJobs, err = verb.CountJobs(call.Context(), a.Stacks, call.id, state)
	if _, moved := errors.AsType[*stack.Elsewhere](err); moved {
		return err
	} else if err != nil { // a broken cache must not keep a rewind out
		preview.Uncounted = explain(explainFor(w, err)).Message
	}
	return Answer(w, preview, nil)
}

func (a *API) rewind(w http.ResponseWriter, call stackCall) error {
	var asked client.Rewind
	if err := json.Unmarshal(call.body, &asked); err != nil || asked.To == 0 {
		return failure(http.StatusBadRequest, `give a point's number, as in {"to": 42}`)
	}
	if err := a.checkShownPoint(call, asked); err != nil {
		return err
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		done, err := verb.Rewind(call.Context(), a.Stacks, call.id, ledger.Rewind{To: asked.To, LoadCache: asked.LoadCache}, func(current app.Release, version int) (app.Release, error) {
			next, err := a.nextRelease(call, client.Change{Rollback: version, KeepEnv: asked.KeepEnv}, current, events.Stderr())
			next.Note = fmt.Sprintf("rewind to point %d, with v%d", asked.To, version)
			return next, err
		})
		if err != nil {
			return client.End{}, err
		}
		if state, _ := a.Stacks.Peek(call.id); len(state.CrowdedOut()) > 0 {
			fmt.Fprint(events.Stderr(), verb.Crowding(state.State))
		}
		end := client.End{Version: done.Release.Version, URL: a.url(call), Undo: done.Undo}
		if done.Release.Static == "" {
			err = verb.Boot(call.Context(), a.Stacks, call.id, stack.ToRewind)
		}
		if _, moved := errors.AsType[*stack.Elsewhere](err); err != nil && !moved {
			end.BootFailure = explain(explainFor(w, err)).Message
		}
		return end, nil
	})
}

func (a *API) checkShownPoint(call stackCall, asked client.Rewind) error {
	if asked.MadeAt.IsZero() {
		return nil
	}
	state, err := a.Stacks.Confirmed(call.Context(), call.id)
	for _, p := range state.History.Points {
		if p.ID == asked.To && !describePoint(p).Time.Equal(asked.MadeAt) {
			return failure(http.StatusConflict, "point %d is not the one that was shown, since another app now has the name %s; nothing was rewound", p.ID, call.id.Name())
		}
	}
	return err
}
