package faults

import (
	_ "embed"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

//go:embed testdata/small_tally.py
var smallTallySource string

// everyVerb has each verb that changes something, as it is given to a scene.
var everyVerb = map[string]string{
	"first deploy":   "deploy other $FOLDER --node $HOME -e LABEL=new",
	"deploy":         "deploy tally $FOLDER -e LABEL=third",
	"durable cache":  "deploy tally $FOLDER -e LABEL=third --redis durable",
	"env":            "env set tally LABEL=third",
	"rollback":       "rollback tally v1",
	"restart":        "restart tally",
	"sleep":          "sleep tally",
	"turn":           "turn off tally outbound",
	"domains add":    "domains add tally new.example",
	"domains remove": "domains remove tally old.example",
	"destroy":        "destroy tally --yes",
	"mark":           "mark tally now",
	"rewind":         "rewind tally --to then --yes",
	"fork":           "fork tally other --at then",
	"backup":         "backup tally $UNUSED",
	"restore":        "restore tally $BACKUP --yes",
	"db upgrade":     "db upgrade tally --to " + laterMajor,
	"move":           "move tally $OTHER",
	"tokens create":  "tokens create new --app tally",
	"tokens revoke":  "tokens revoke old",
}

// victim is what a cut kills.
type victim string

const (
	theNode   victim = "node"
	theClient victim = "client"
)

func TestAQuickVerbCanBeCutAtEachStepAndRepeated(t *testing.T) {
	t.Parallel()
	cutAtEachStep(t, 1, everyVerb["mark"], theNode)
}

// cutAtEachStep cuts a verb at its node's first sync of a log, then at the second, and so on to its end. Each time all
// must be as before the verb or as after an uncut one, and a repeat must leave the latter.
func cutAtEachStep(t *testing.T, nodes int, verb string, killed victim) {
	c := harness.Start(t, harness.Options{Nodes: nodes, Faults: true})
	if verb == everyVerb["db upgrade"] {
		installLaterPostgres(t, c, c.Nodes...)
	}
	folder := harness.Folder(t, map[string]string{"Procfile": "web: exec /usr/bin/python3 app.py", "app.py": smallTallySource})
	s := &scene{Cluster: c, t: t, verb: verb, folder: folder}
	s.set()
	before := s.look()
	c.Tidewell(s.args()...)
	after := s.look()
	comesOrGoes := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return (before[host] == absent) == (after[host] == absent) })
	for step := 0; ; step += stride(verb, step) {
		s.set()
		if !s.cut(step, killed) {
			require.Positive(t, step, "the verb was never cut")
			return
		}
		t.Logf("cut at step %d", step)
		if killed == theNode { // a client's successor comes at once, while the node may still be at work
			for what, seen := range s.look(comesOrGoes...) {
				require.Contains(t, []string{before[what], after[what]}, seen, what)
			}
		}
		said := s.repeat()
		require.Equal(t, after, s.look(), "the repeat said: %s", said)
		if after["tally"] != absent {
			newTenant(t, c, "tally").write(c.Live())
		}
	}
}

// stride thins out the steps of an upgrade, most of which only fill its new cluster. upgrade_test.go cuts it around its commit.
func stride(verb string, step int) int {
	if verb == everyVerb["db upgrade"] {
		return 1 + step/4
	}
	return 1
}

// scene is an app with two releases, two writes, a mark between those, a domain and a token.
type scene struct {
	*harness.Cluster
	t                    *testing.T
	verb, folder, backup string
}

const absent = "absent"

var hosts = []string{"tally", "other", "old.example", "new.example"}

func (s *scene) set() {
	home := s.Nodes[0]
	api := s.API(home)
	apps, err := api.Apps(s.Context(), client.AppQuery{})
	require.NoError(s.t, err)
	for _, each := range apps {
		s.Tidewell("destroy", each.Name, "--yes")
	}
	for _, name := range s.tokens() {
		s.Tidewell("tokens", "revoke", name)
	}
	a := deployTenant(s.t, s.Cluster, "tally", home)
	s.Tidewell("mark", a.name, "then")
	if strings.Contains(s.verb, "$BACKUP") {
		s.backup = harness.TempDir(s.t) + "/backup"
		s.Tidewell("backup", a.name, s.backup)
	}
	s.Tidewell("env", "set", a.name, "LABEL=second")
	a.write(home)
	s.Tidewell("domains", "add", a.name, "old.example")
	s.Tidewell("tokens", "create", "old", "--metrics")
}

func (s *scene) args() []string {
	values := map[string]string{
		"FOLDER": s.folder, "BACKUP": s.backup, "UNUSED": harness.TempDir(s.t) + "/unused",
		"HOME": s.Nodes[0].Name, "OTHER": s.Nodes[len(s.Nodes)-1].Name,
	}
	return strings.Fields(os.Expand(s.verb, func(name string) string { return values[name] }))
}

// cut reports false if the verb ended before the step.
func (s *scene) cut(step int, killed victim) bool {
	node := s.Nodes[0]
	trap := s.Arm(node, "log.sync", fmt.Sprintf("after %d wait", step))
	defer trap.Release()
	cmd, output, ended := s.Command(s.args()...), &strings.Builder{}, make(chan error, 1)
	cmd.Stderr = output
	require.NoError(s.t, cmd.Start())
	go func() { ended <- cmd.Wait() }()
	s.Eventually("the verb ends or reaches the step", func() bool { return len(ended) > 0 || trap.Fired() })
	if !trap.Fired() {
		require.NoError(s.t, <-ended, output)
		return false
	}
	if killed == theNode {
		s.Restart(node)
	} else {
		_ = cmd.Process.Kill()
	}
	s.t.Log("the verb ended with", <-ended)
	return true
}

// repeat runs the verb again, and once more for as long as it asks for that.
func (s *scene) repeat() (said string) {
	s.Eventually("the repeat ends", func() bool {
		output, err := s.Command(s.args()...).CombinedOutput()
		if said = string(output); err == nil || !strings.Contains(said, "try again") {
			return true
		}
		s.t.Log(said)
		time.Sleep(time.Second)
		return false
	})
	return said
}

// look returns all that a user can see of the scene. A host that may be half made or half gone is absent if it refuses.
func (s *scene) look(mayRefuse ...string) map[string]string {
	seen := map[string]string{"tokens": fmt.Sprint(s.tokens())}
	for _, host := range hosts {
		seen[host] = s.served(host, slices.Contains(mayRefuse, host))
	}
	if seen["tally"] == absent {
		return seen
	}
	if s.verb == everyVerb["db upgrade"] {
		seen["major"] = majorOf(s.Cluster, "tally")
	}
	seen["off"] = fmt.Sprint(s.Status("tally").Off)
	history, err := s.API(s.Live()).History(s.Context(), "tally")
	require.NoError(s.t, err)
	for _, point := range history.Points {
		if point.Label != "" {
			seen["mark "+point.Label] = fmt.Sprint(point.Version)
		}
	}
	return seen
}

// isHalfThere reports whether the host's app has no release yet, or its destruction is recorded.
func (s *scene) isHalfThere(host string) bool {
	if strings.Contains(host, ".") {
		host = "tally"
	}
	said, _ := s.Command("run", host, "--", "true").CombinedOutput()
	s.t.Logf("%s refuses, and a command gets: %s", host, said)
	if host == "tally" {
		return halfGone.Match(said)
	}
	return halfMade.Match(said)
}

var (
	halfMade = regexp.MustCompile(`the making of other was cut short|the app has no release yet`)
	halfGone = regexp.MustCompile(`destruction is recorded|the data of tally is deleted`)
)

func (s *scene) served(host string, mayRefuse bool) (seen string) {
	var last string
	s.Eventually(host+" answers", func() bool {
		reply := s.Get(s.Nodes[len(s.Nodes)-1], host, "/read")
		switch {
		case reply.Status == http.StatusOK:
			var got view
			reply.JSON(s.t, &got)
			seen = fmt.Sprint(got.Label, got.Rows, got.Lines)
		case reply.Status == http.StatusNotFound, reply.Status == http.StatusServiceUnavailable && mayRefuse && s.isHalfThere(host):
			seen = absent
		case reply.Body != last:
			last = reply.Body
			s.t.Logf("%s: %d %s", host, reply.Status, reply.Body)
		}
		return seen != ""
	})
	return seen
}

func (s *scene) tokens() (names []string) {
	page, err := s.API(s.Live()).Tokens(s.Context())
	require.NoError(s.t, err)
	for _, grant := range page.Items {
		names = append(names, grant.Name)
	}
	return slices.Sorted(slices.Values(names))
}
