package main

import (
	"tidewell/internal/app"
	"tidewell/internal/front/api"
	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
)

// call describes a route. Its path, name and rights come from package api.
type call struct {
	summary string
	// query has keys of parameters, with spaces between.
	query string
	// body and answer are values of their types, or a kind.
	body, answer any
}

// kind is a body or an answer that is not plain JSON.
type kind int

const (
	events   kind = iota // or with Accept: application/json, a client.Outcome
	upgraded             // to a two-way stream
	archive
	metrics
)

// either is an answer whose shape the query chooses.
type either [2]any

// done is the answer of a call that has nothing to tell.
type done struct{}

// newToken has the fields of a token.Grant that a caller sets.
type newToken struct {
	Name    string   `json:"name"`
	Apps    []string `json:"apps"`
	Metrics bool     `json:"metrics"`
}

type failure struct {
	Error string `json:"error"`
	// Output is set for a call that had begun to print.
	Output string `json:"output,omitempty"`
}

const paging, window = "prefix after limit ", "since until "

// calls has each route by its name.
var calls = map[string]call{
	"read-metrics":        {summary: "This node's metrics, for Prometheus.", answer: metrics},
	"list-nodes":          {summary: "List the nodes.", query: paging + "state zone vitals", answer: client.Page[client.Node]{}},
	"check-up":            {summary: "Say whether the nodes with these IDs could be stopped now.", query: "brief", body: []string{}, answer: client.Checkup{}},
	"drain":               {summary: "Move everything off a node.", answer: events},
	"undo-drain":          {summary: "Let a drained node take replicas again.", answer: done{}},
	"prepare-reboot":      {summary: "Save a node's apps so that they keep their caches through a reboot.", query: "stop", answer: events},
	"undo-prepare-reboot": {summary: "Tell a node that no reboot is coming.", answer: done{}},
	"remove-node":         {summary: "Give up a node that is lost for good.", answer: done{}},
	"list-stranded":       {summary: "List what has lost its quorum or its name.", answer: []client.Stranded{}},
	"recover":             {summary: "Bring that back from its last copy.", query: "only from", answer: events},
	"list-kept-copies":    {summary: "List the copies that were kept after a disk went back in time.", query: "tails", answer: []client.Fork{}},
	"open-kept-copy":      {summary: "Make such a copy an app.", query: "as", answer: done{}},
	"delete-kept-copy":    {summary: "Delete such a copy.", answer: done{}},
	"list-archive":        {summary: "List what an archive holds.", body: client.ArchiveSource{}, answer: client.ArchiveListing{}},
	"restore-tokens":      {summary: "Bring back an archive's accounts and tokens.", body: client.ArchiveSource{}, answer: token.Imported{}},
	"upload":              {summary: "Store an app's files on this node, for a build or a deploy through the same one.", body: archive, answer: done{}},
	"list-tokens":         {summary: "List all limited tokens: as a page with partial, and else as an array.", query: "partial", answer: either{[]token.Grant{}, client.Page[token.Grant]{}}},
	"create-token":        {summary: "Make a token for some of the operator's apps, or for metrics. The answer is the token, which is not shown again.", body: newToken{}, answer: ""},
	"revoke-token":        {summary: "Revoke a token.", answer: done{}},
	"rank-apps":           {summary: "List the apps that have used the most.", query: window + "by=measure limit", answer: client.Page[client.AppUsage]{}},
	"list-wakes":          {summary: "List recent wakes, the newest first.", query: "app", answer: []api.NodeWake{}},
	"show-caller":         {summary: "Say whose the token is, and which calls it allows now, by their operationId.", answer: client.Caller{}},
	"read-audit":          {summary: "Read the whole cluster's audit, the newest line first.", query: window + "app token after limit", answer: client.Page[audit.Line]{}},

	"list-accounts":        {summary: "List the accounts.", query: paging, answer: client.Page[client.Account]{}},
	"create-account":       {summary: "Make an account, with no app and no token.", body: client.NewAccount{}, answer: client.Account{}},
	"show-account":         {summary: "Describe an account.", answer: client.Account{}},
	"change-account":       {summary: "Set ceilings, which each app meets at its next release.", body: client.AccountChange{}, answer: client.Account{}},
	"suspend-account":      {summary: "Suspend an account and its apps.", answer: client.Account{}},
	"resume-account":       {summary: "Resume an account and its apps.", answer: client.Account{}},
	"list-account-apps":    {summary: "List an account's apps.", query: paging + "state node", answer: client.Page[client.App]{}},
	"read-account-usage":   {summary: "Add up what an account's apps have used, destroyed ones too.", query: window + "by=step", answer: client.AccountUsage{}},
	"read-account-audit":   {summary: "Read an account's audit, the newest line first.", query: window + "app token after limit", answer: client.Page[audit.Line]{}},
	"list-account-tokens":  {summary: "List an account's tokens.", answer: client.Page[token.Grant]{}},
	"create-account-token": {summary: "Make a token with the role read, deploy or admin. The answer is the token, which is not shown again.", body: client.NewToken{}, answer: ""},
	"revoke-account-token": {summary: "Revoke an account's token.", answer: done{}},

	"list-apps":      {summary: "List the apps that the token covers.", query: paging + "state node partial", answer: client.Page[client.App]{}},
	"show-app":       {summary: "Describe an app, without waking it.", answer: client.Status{}},
	"destroy":        {summary: "Delete an app, its data and its domains.", answer: done{}},
	"destroy-lost":   {summary: "Destroy an app that has lost its quorum.", answer: done{}},
	"read-logs":      {summary: "Read an app's last lines of output. Needs Accept: application/json.", query: "lines", answer: []client.LogLine{}},
	"read-requests":  {summary: "Read an app's last requests. Needs Accept: application/json.", query: "lines status since slow", answer: []client.RequestLine{}},
	"read-usage":     {summary: "Say what an app has used.", query: window + "by=step", answer: client.Usage{}},
	"list-app-wakes": {summary: "List an app's wakes that its nodes remember, the newest first.", answer: []api.NodeWake{}},
	"build":          {summary: "Build an upload on this node. The answer's bundle is for a deploy.", body: client.Build{}, answer: events},
	"list-domains":   {summary: "List an app's domains.", answer: []string{}},
	"add-domain":     {summary: "Give an app a domain.", answer: done{}},
	"remove-domain":  {summary: "Take a domain from an app.", answer: done{}},
	"sleep":          {summary: "Put an app to sleep now.", answer: done{}},
	"suspend":        {summary: "Suspend an app.", answer: client.Suspension{}},
	"resume":         {summary: "End an app's own suspension.", answer: client.Suspension{}},
	"move":           {summary: "Make another of an app's replicas its home.", query: "node=home", answer: done{}},
	"read-releases":  {summary: "List an app's releases with their variables, the oldest first.", answer: []app.Release{}},
	"deploy": {
		summary: "Make a release, and with code the app if there is none. An empty body restarts it, and rollback goes back to a version, or with -1 to the one before.",
		query:   "age outset first detected", body: client.Change{}, answer: events,
	},
	"run":                  {summary: "Run a command beside an app.", answer: upgraded},
	"tunnel":               {summary: "Connect to an app's database or cache.", answer: upgraded},
	"back-up-database":     {summary: "Dump an app's database.", answer: upgraded},
	"back-up-data":         {summary: "Pack an app's /data.", answer: upgraded},
	"restore":              {summary: "Replace an app's data from a backup.", answer: upgraded},
	"upgrade-database":     {summary: "Give an app's database a later major version of PostgreSQL.", answer: upgraded},
	"list-points":          {summary: "List the points that an app can be rewound to.", answer: client.History{}},
	"mark":                 {summary: "Make a point with a label.", query: "label", answer: client.Point{}},
	"mark-for-fork":        {summary: "Give a point that has the app's present, for a fork.", answer: client.Point{}},
	"preview-rewind":       {summary: "Say what a rewind would do.", query: "to", answer: client.RewindPreview{}},
	"rewind":               {summary: "Take an app's data, code and variables back to a point.", body: client.Rewind{}, answer: events},
	"fork":                 {summary: "Make this app as a copy of another, at a point.", body: client.ForkRequest{}, answer: client.Forked{}},
	"restore-from-archive": {summary: "Make this app from an archived one.", body: client.Unarchive{}, answer: client.Point{}},
}

// needed has the fields that a body cannot do without, by its schema. All others may be left out.
var needed = map[string][]string{
	"NewAccount": {"name"}, "NewToken": {"name", "role"}, "NewOperatorToken": {"name"}, "Code": {"bundle"}, "Build": {"change", "plan"},
	"Rewind": {"to"}, "ForkRequest": {"from", "at"}, "Unarchive": {"id"},
}

type parameter struct {
	about, jsonType string
	isRequired      bool
}

// parameters has a name with several meanings under NAME=MEANING.
var parameters = map[string]parameter{
	"name":    {about: "The app's name."},
	"account": {about: "The account's name."},
	"host":    {about: "The domain."},
	"fork":    {about: "The copy's ID."},
	"part":    {about: "db or cache."},
	"digest":  {about: "The body's SHA-256, in hex."},
	"node":    {about: "A node's name."},
	"token":   {about: "A token's name."},
	"app":     {about: "An app's name."},

	"prefix":     {about: "Only names that start with this."},
	"after":      {about: "The next of the page before."},
	"limit":      {about: "At most this many, up to 1000.", jsonType: "integer"},
	"partial":    {about: "Do with the shards that answer, and name the rest in lacks.", jsonType: "boolean"},
	"state":      {about: "Only those in this state."},
	"zone":       {about: "Only those in this zone."},
	"brief":      {about: "Leave out the obstacles and partners, for which each node has to ask others.", jsonType: "boolean"},
	"vitals":     {about: "Also ask each node for its version, disk and memory.", jsonType: "boolean"},
	"since":      {about: "The start, such as 2027-01-31T12:00:00Z."},
	"until":      {about: "The end, which is left out."},
	"by=step":    {about: "The length of a period: hour, day or month."},
	"by=measure": {about: "cpu, memory, awake, wakes, requests, errors or disk."},
	"lines":      {about: "How many, up to 100000.", jsonType: "integer", isRequired: true},
	"status":     {about: "A code such as 404, or a class such as 5xx."},
	"slow":       {about: "Only those that took this long, such as 500ms."},
	"node=home":  {about: "The new home's name.", isRequired: true},
	"first":      {about: "With true, the deploy is refused if the app has a release already."},
	"age":        {about: "The time since the deploy began, such as 90s. It then gets 429 while another runs, and is refused if it would undo one that began later."},
	"outset":     {about: "The header Tidewell-Outset that came with the app's releases as the deploy began. It is more exact than age."},
	"detected":   {about: "With true, the migration can connect only to the app's own servers."},
	"label":      {about: "The point's label.", isRequired: true},
	"to":         {about: "A point's number or label, a time, or an age.", isRequired: true},
	"as":         {about: "The new app's name.", isRequired: true},
	"tails":      {about: "Also list single commits that were kept.", jsonType: "boolean"},
	"only":       {about: "One app or shard, in place of all."},
	"from":       {about: "The node whose history wins, if there are rivals."},
	"stop":       {about: "If present, stop the apps in place of saving them."},
}
