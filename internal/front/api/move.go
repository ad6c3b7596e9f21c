package api

import (
	"net/http"
	"slices"
	"strings"

	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

func (a *API) move(w http.ResponseWriter, call stackCall) error {
	name, replicas := call.URL.Query().Get("node"), a.Stacks.Replicas(call.id)
	if len(replicas) == 0 {
		return stack.ErrUnknown
	}
	names := a.names(replicas)
	i := slices.Index(names, name)
	if i < 0 {
		return failure(http.StatusBadRequest, "%q holds no replica of %s; choose among %s", name, call.id.Name(), strings.Join(names, ", "))
	}
	return Answer(w, struct{}{}, verb.Move(call.Context(), a.Stacks, call.id, replicas[i]))
}
