package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
)

// setUp returns what a deploy prints of an app.json, and then its error.
func setUp(t *testing.T, manifest string, change *client.Change) string {
	parsed, err := procfile.ParseAppJSON([]byte(manifest))
	require.NoError(t, err)
	screen, err := os.Create(t.TempDir() + "/screen")
	require.NoError(t, err)
	defer screen.Close()
	defer func(was *os.File) { os.Stderr = was }(os.Stderr)
	os.Stderr = screen
	takeAddons(parsed.Addons, change)
	if err := takeVariables(parsed.Env, change); err != nil {
		_, _ = screen.WriteString("error: " + err.Error())
	}
	printed, err := os.ReadFile(screen.Name())
	require.NoError(t, err)
	return string(printed)
}

func TestNoSampleGoesLiveUnseenAndNoneAsASecret(t *testing.T) {
	change := client.Change{}
	assert.Contains(t, setUp(t, `{"env": {"DOOR": {"value": "sesame"}}}`, &change), `DOOR="sesame"`)
	assert.Equal(t, map[string]string{"DOOR": "sesame"}, change.FileEnv)
	for name, entry := range map[string]string{
		"ADMIN_PASSWORD": `"changeme"`, "MASTER_KEY": `{"value": "a", "required": false}`, "DOOR": `{"value": "a", "description": "Keep it secret"}`,
		"OWNER": `{"value": "", "required": true}`, "SITE": `{"value": " "}`, "MAIL": `{}`,
	} {
		manifest := `{"env": {"` + name + `": ` + entry + `}}`
		assert.Regexp(t, `(?s)^error: .*-e `+name, setUp(t, manifest, &client.Change{}))
		assert.Regexp(t, `(?s)^error: .*-e `+name, setUp(t, manifest, &client.Change{FileEnv: map[string]string{name: ""}}), "a blank in .env")
		assert.Empty(t, setUp(t, manifest, &client.Change{SetEnv: map[string]string{name: ""}}))
		assert.Empty(t, setUp(t, manifest, &client.Change{FileEnv: map[string]string{name: "own"}}))
	}
}

func TestAnAddonsNameLeadsToTheStacksServerUnlessTwoWouldShareIt(t *testing.T) {
	const queue = `{"plan": "heroku-redis:mini", "as": "QUEUE"}`
	change := client.Change{}
	setUp(t, `{"addons": [`+queue+`], "env": {"QUEUE_URL": {}}}`, &change)
	assert.Equal(t, map[string]string{"QUEUE_URL": "${REDIS_URL}"}, change.FileEnv)
	assert.Equal(t, []string{"QUEUE_URL"}, change.Refer)

	change = client.Change{}
	assert.Contains(t, setUp(t, `{"addons": ["heroku-redis", `+queue+`]}`, &change), "heroku-redis as QUEUE_URL")
	assert.Empty(t, change.FileEnv)
}
