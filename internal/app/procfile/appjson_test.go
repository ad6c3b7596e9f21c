package procfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const herokuManifest = "\ufeff" + `{"addons": ["heroku-redis:mini", {"plan": "sendgrid", "as": "MAIL"}], "scripts": {"postdeploy": {"command": "seed"}}, "env": {
	"PLAIN": "a", "NUMBER": {"value": 10000000}, "KEY": {"generator": "secret", "required": false}, "ASKED": {"description": "d"}, "BLANK": {"value": ""}, "MAYBE": {"required": false}}}`

func TestAppJSONIsReadInEachOfItsForms(t *testing.T) {
	parsed, err := ParseAppJSON([]byte(herokuManifest))
	require.NoError(t, err)
	require.Equal(t, AppJSON{PostDeploy: "seed", Addons: []Addon{{"heroku-redis", ""}, {"sendgrid", "MAIL"}}, Env: map[string]Variable{
		"PLAIN": {Value: "a"}, "NUMBER": {Value: "10000000"}, "KEY": {IsSecret: true}, "ASKED": {Description: "d", IsRequired: true}, "BLANK": {IsRequired: true}, "MAYBE": {},
	}}, parsed)

	for _, other := range []string{`{"expo": {"env": {"A": {}}}}`, `[1]`, `{"env": "production", "scripts": ["a.js"]}`} {
		parsed, err = ParseAppJSON([]byte(other))
		require.NoError(t, err)
		require.Equal(t, AppJSON{Env: map[string]Variable{}}, parsed)
	}
}

func FuzzParseAppJSON(f *testing.F) {
	f.Add([]byte(herokuManifest))
	f.Add([]byte("{\n,"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, _ := ParseAppJSON(data)
		for _, variable := range parsed.Env {
			require.False(t, variable.IsRequired && variable.Value != "")
		}
	})
}
