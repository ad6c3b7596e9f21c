package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/group"
)

// maxForkDepth bounds the block files that one volume keeps on the disk.
const maxForkDepth = 8

// forkOrder is what the node that was called makes of a client.ForkRequest, for the fork's home.
type forkOrder struct {
	client.ForkRequest
	Parent app.ID
	// ForOperator says that the fork is not to be its parent's account's.
	ForOperator bool `json:",omitempty"`
}

func (a *API) markForFork(w http.ResponseWriter, call stackCall) error {
	point, err := verb.MarkForFork(call.Context(), a.Stacks, call.id)
	return Answer(w, describePoint(point), err)
}

// createFork makes a blank stack on the parent's nodes.
func (a *API) createFork(call *stackCall) error {
	var order forkOrder
	decoder := json.NewDecoder(bytes.NewReader(call.body))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(decoder.Decode(&order.ForkRequest), order.Check()); err != nil {
		return badRequest(err)
	} else if order.At == "" {
		return failure(http.StatusBadRequest, `name a point, as in {"from": "shop", "at": "42"}`)
	}
	ctx, by := call.Context(), callerOf(call.Request)
	if by.limited && !by.grant.Allows(token.Inspect, order.From) {
		return beyondGrant(by.grant)
	}
	parent, err := a.Router.Refresh(ctx, order.From)
	if err == nil {
		err = by.mayUse(parent.App)
	}
	if err != nil {
		return err
	}
	order.Parent, call.account = parent.ID, parent.ID.Account()
	// In the account, the operator's fork would give the customer back what is suspended.
	if by.owner == nil && call.account != "" && a.summaries(ctx, []directory.App{parent.App})[parent.ID].Suspended != 0 {
		order.ForOperator, call.account = true, ""
	}
	if call.body, err = json.Marshal(order); err != nil {
		return err
	}
	return a.createInTurn(call, func(ctx context.Context) ([]peer.ID, error) {
		known := a.summaries(ctx, []directory.App{parent.App})[parent.ID]
		if len(known.Replicas) == 0 {
			return nil, stack.Unavailable(fmt.Errorf("no replica of %s answers", order.From))
		}
		home := max(slices.Index(known.Replicas, known.Owner), 0) // which is never behind
		nodes := slices.Concat(known.Replicas[home:], known.Replicas[:home])
		if len(nodes) < placement.Copies { // a demoted voter may be the only third copy to be had
			members := group.Members{Voters: known.Replicas, Learners: known.Learners}
			if demoted := a.Cluster.Seats.Demoted(members); demoted != 0 { // and not also its successor
				return append(nodes, demoted), nil
			}
			nodes = append(nodes, known.Learners[:min(len(known.Learners), 1)]...)
		}
		return nodes, nil
	})
}

func (a *API) fork(w http.ResponseWriter, call stackCall) error {
	var order forkOrder
	if err := json.Unmarshal(call.body, &order); err != nil {
		return err
	}
	if order.Parent.Account() != call.id.Account() && !order.ForOperator { // only a node of an earlier release asks for that
		a.undoCreate(call.Context(), call.id)
		return failure(http.StatusConflict, "%s belongs to an account: fork it through an upgraded node", order.From)
	}
	origin, first, err := a.beginFork(call, order)
	if _, moved := errors.AsType[*stack.Elsewhere](err); moved {
		return err
	} else if err != nil {
		if !errors.Is(err, verb.ErrNameTaken) {
			a.undoCreate(call.Context(), call.id)
		}
		return explainFor(w, err)
	}
	forked := client.Forked{URL: a.url(call), Origin: describeOrigin(origin), ForOperator: order.ForOperator}
	if first.Static == "" {
		began := time.Now()
		err = verb.Boot(call.Context(), a.Stacks, call.id, stack.ToFork)
		forked.Boot = time.Since(began)
	}
	if _, moved := errors.AsType[*stack.Elsewhere](err); err != nil && !moved {
		forked.BootFailure = explain(explainFor(w, err)).Message
	}
	return Answer(w, forked, nil)
}

func (a *API) beginFork(call stackCall, order forkOrder) (origin ledger.Origin, first app.Release, _ error) {
	ctx := call.Context()
	if own, _ := a.Stacks.Peek(call.id); !own.IsBlank() { // which is not to be claimed for nothing
		first, _ = own.Release()
		return own.Origin, first, a.resumeFork(call, order, own.State)
	}
	parent, err := a.Stacks.Confirmed(ctx, order.Parent)
	if err != nil {
		return origin, first, err
	} else if parent.Suspended != 0 && (call.limited || call.id.Account() != "") {
		return origin, first, refuseSuspended(order.Parent, parent.Suspended)
	}
	origin = ledger.Origin{Parent: order.Parent, Depth: parent.Origin.Depth + 1}
	if origin.Depth > maxForkDepth {
		return origin, first, failure(http.StatusConflict, "%s is %d forks away from an app that was deployed, which is the limit: use backup and restore", order.From, maxForkDepth)
	}
	point, err := parent.History.Find(app.ParseMoment(order.At, time.Now()))
	if err != nil {
		return origin, first, err
	}
	if err := a.Stacks.CheckRoom(call.id, parent.DBBytes); err != nil { // a database may rewrite its pages unasked
		return origin, first, err
	}
	if origin.At = (ledger.Points{point}); order.TTL > 0 {
		origin.ExpiresUnix = a.Stacks.Clock.Latest().Add(order.TTL).Unix() + 1
	}
	current, _ := parent.Release()
	first, _ = parent.FindRelease(point.Version)
	first.Note = fmt.Sprintf("fork of %s at point %d, with v%d", order.From, point.ID, first.Version)
	if err := a.boundFork(call, &first, current); err != nil {
		return origin, first, err
	}
	defer a.Bundles.Hold(first.Bundle)()
	replicas := a.Stacks.Replicas(call.id)
	if _, err = a.Bundles.Ensure(ctx, first.Bundle, replicas); err == nil {
		err = a.Bundles.Replicate(ctx, first.Bundle, replicas)
	}
	if err != nil {
		return origin, first, err
	}
	return origin, first, verb.Fork(ctx, a.Stacks, call.id, origin, first.WithOff(app.Activities...))
}

// resumeFork finishes a fork that has just failed after its record, if it is what the order would make.
func (a *API) resumeFork(call stackCall, order forkOrder, own ledger.State) error {
	if own.Origin.Parent != order.Parent || !verb.IsUnfinishedFork(own) {
		return verb.ErrNameTaken
	}
	parent, err := a.Stacks.Confirmed(call.Context(), order.Parent)
	if err != nil {
		return err
	}
	asked, err := parent.History.Find(app.ParseMoment(order.At, time.Now()))
	if err != nil {
		return err
	}
	made, first := own.Origin.Point(), own.Releases[0]
	var ttl time.Duration
	if own.Origin.ExpiresUnix != 0 {
		ttl = time.Unix(own.Origin.ExpiresUnix, 0).Sub(first.Created)
	}
	if asked.Data != made.Data || asked.DB != made.DB || asked.Version != made.Version || (ttl == 0) != (order.TTL == 0) || (ttl-order.TTL).Abs() > time.Minute {
		return fmt.Errorf("%w; it is a fork that was cut short, which `--at %d` with its own --ttl finishes", verb.ErrNameTaken, made.ID)
	}
	return verb.FinishFork(call.Context(), a.Stacks, call.id)
}

func describeOrigin(origin ledger.Origin) (described client.Origin) {
	if origin.Parent != "" {
		described = client.Origin{Parent: origin.Parent.Name(), Point: describePoint(origin.Point())}
	}
	if origin.ExpiresUnix != 0 {
		described.Expires = time.Unix(origin.ExpiresUnix, 0).UTC()
	}
	return described
}
