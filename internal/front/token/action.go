package token

import (
	"path"
	"slices"
)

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
	// Browse shows an account, and lists its apps.
	Browse
	// Administer shows or changes an account's tokens.
	Administer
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

// Role is what an account's token may do with the apps that it covers.
type Role string

// The roles.
const (
	Reader   Role = "read"
	Deployer Role = "deploy"
	Admin    Role = "admin"
)

var actionsOf = map[Role][]Action{
	Reader:   {Browse, View},
	Deployer: {Browse, View, Inspect, Console, Change, Upload},
	Admin:    {Browse, View, Inspect, Console, Change, Upload, Destroy, Administer},
}

// Allows takes the name of the call's app, if it has one. Whether that app is the token's is another question.
func (g Grant) Allows(action Action, name string) bool {
	switch {
	case g.Account != "" && !slices.Contains(actionsOf[g.Role], action):
		return false
	case action.IsAboutApp():
		return name != "" && g.Covers(name)
	case g.Account != "":
		return action != Administer || len(g.Patterns) == 0 // it could make a token without them
	case action == Upload:
		return len(g.Apps) > 0
	}
	return action == Monitor && g.Metrics
}

// AllowsForSome is Allows for an account's token, given an app that it covers.
func (g Grant) AllowsForSome(action Action) bool {
	if action.IsAboutApp() {
		g.Patterns = nil
	}
	return g.Allows(action, "any")
}

// Covers reports whether an app's name is among the token's.
func (g Grant) Covers(name string) bool {
	if g.Account == "" {
		return slices.Contains(g.Apps, name)
	}
	return len(g.Patterns) == 0 || slices.ContainsFunc(g.Patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, name) // Check lets no bad one in
		return matches
	})
}
