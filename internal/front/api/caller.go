package api

import (
	"net/http"
	"slices"

	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
)

// showCaller tells a control panel what to offer. Each call is still checked when it is made.
func (a *API) showCaller(w http.ResponseWriter, r *http.Request) error {
	by := callerOf(r)
	if !by.limited && by.owner != nil {
		return failure(http.StatusForbidden, "this call describes a token, so it cannot be made on behalf of an account")
	}
	shown := client.Caller{Token: by.grant.Name, Account: by.grant.Account.Name(), Role: by.grant.Role, Calls: []string{}}
	if by.limited {
		owner, err := a.accounts().Get(r.Context(), by.grant.Account)
		if err != nil {
			return err
		}
		shown.Suspended = owner.Suspended
	}
	for pattern, needs := range a.routes {
		if !by.limited || by.grant.AllowsForSome(needs) && (!shown.Suspended || outlastsSuspension(needs)) {
			shown.Calls = append(shown.Calls, CallName(pattern))
		}
	}
	slices.Sort(shown.Calls)
	return Answer(w, shown, nil)
}

func outlastsSuspension(needs token.Action) bool { return needs == token.View || needs == token.Browse }
