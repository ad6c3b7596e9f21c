package token

import "slices"

// Action is what a call of the API needs its token to allow. Nobody is allowed the zero Action.
type Action int

// The actions. Each from View to Destroy is about the one app that the call names.
const (
	// View shows no secret and no row.
	View Action = iota + 1
	// Inspect may show either, as variables, logs and backups do.
	Inspect
	// Console runs the caller's own commands or queries.
	Console
	Change
	Destroy
	// Upload stores files for a deploy.
	Upload
	// Monitor reads a node's metrics.
	Monitor
	// Operate is for the cluster's own token alone.
	Operate
	endOfActions
)

// IsKnown reports whether a is one of the actions.
func (a Action) IsKnown() bool { return a >= View && a < endOfActions }

// IsAboutApp reports whether a call with this action must name an app.
func (a Action) IsAboutApp() bool { return a >= View && a <= Destroy }

// Allows takes the name of the call's app, if it has one. Whether that app is the token's is another question.
func (g Grant) Allows(action Action, name string) bool {
	switch {
	case action.IsAboutApp():
		return slices.Contains(g.Apps, name)
	case action == Upload:
		return len(g.Apps) > 0
	}
	return action == Monitor && g.Metrics
}
