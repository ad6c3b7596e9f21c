package procfile_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"tidewell/internal/app/procfile"
)

// savedForms returns a file as different editors save it.
func savedForms(clean string) map[string][]byte {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(clean))
	return map[string][]byte{
		"clean":           []byte(clean),
		"crlf":            []byte(strings.ReplaceAll(clean, "\n", "\r\n")),
		"bom":             []byte("\ufeff" + clean),
		"utf-16":          utf16,
		"no last newline": []byte(strings.TrimSpace(clean)),
		"comments":        []byte("# note: this\n\n  \n" + clean + "\n  # end"),
	}
}

func TestProcfile(t *testing.T) {
	want := procfile.Procfile{Web: `node "a b.js" --port $PORT`, Release: "./migrate é", Others: []procfile.Process{{Name: "worker", Command: "./work -q"}}}
	for form, data := range savedForms("web:   node \"a b.js\" --port $PORT \nrelease : './migrate é' # first\nWorker: ./work -q\n") {
		got, err := procfile.Parse(data)
		require.NoError(t, err, form)
		require.Equal(t, want, got, form)
	}
	for text, complaint := range map[string]string{
		"":                   `no "web" line`,
		"web node server.js": "line 1",
		"web: a\nw: b\nW: c": `line 3: a second "w"`,
		"web: a\n\nweb: b":   `line 3: a second "web"`,
		"web:":               "no command",
		"web: caf\xe9":       "UTF-8",
	} {
		_, err := procfile.Parse([]byte(text))
		require.ErrorContains(t, err, complaint)
	}
}

func TestEnv(t *testing.T) {
	want := map[string]string{
		"A": "pa$SWORD", "B": `say "hi"`, "C": `a\n # b`, "D": "two\nlines", "E": "", "F": "x#y", "G": "a = b", "H": "",
		"I": "{\"a\": \"b's\\n\",\n # c}",
	}
	clean := "A=pa$SWORD\nexport B=\"say \\\"hi\\\"\" # note\nC='a\\n # b'\nD=\"two\nlines\"\nE=\nF=x#y # one # two\n  G = a = b \nH= # none\n" +
		"I=`{\"a\": \"b's\\n\",\n # c}` # note\n"
	for form, data := range savedForms(clean) {
		got, err := procfile.ParseEnv(data)
		require.NoError(t, err, form)
		require.Equal(t, want, got, form)
	}
	for _, text := range []string{"A=1\nhunter2", "A=1\nB=\"hunter2\nC=3", "A=1\nB='a'hunter2", "A=1\nB=`hunter2"} {
		_, err := procfile.ParseEnv([]byte(text))
		require.ErrorContains(t, err, "line 2")
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestWhatOtherReadersWouldExpandIsNamed(t *testing.T) {
	env := map[string]string{"A": "${APP_NAME}", "B": "http://$HOST/", "C": "$(cat key)", "HOST": "pa$SWORD", "HASH": "$2b$10$abc"}
	require.Equal(t, []string{"A", "B", "C"}, procfile.Unexpanded(env))
}

func TestConfig(t *testing.T) {
	for form, data := range savedForms("idle = \"90s\"\nmemory = '1.5G'\ncpus = 2\n[env]\nA = \"b\"\n") {
		got, err := procfile.ParseConfig(data)
		require.NoError(t, err, form)
		require.Equal(t, 90*time.Second, got.Idle.Duration, form)
		require.Equal(t, int64(3<<29), got.Memory.Bytes, form)
		require.Equal(t, 2.0, *got.CPUs, form)
		require.Equal(t, map[string]string{"A": "b"}, got.Env, form)
	}
	for text, complaint := range map[string]string{
		"\nmemmory = \"1G\"": `line 2: unknown key "memmory"`, "idle = 5m": "line 1", "idle = 5": "bad time", "memory = 512": "bad size",
	} {
		_, err := procfile.ParseConfig([]byte(text))
		require.ErrorContains(t, err, complaint)
	}
}

func FuzzFiles(f *testing.F) {
	for _, seed := range []string{"web: a\nrelease: b", "A=\"b\\n\"\nexport C='d' # e", "idle = \"5m\"\n[env]\nA = 'b'"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := procfile.Parse(data); err == nil {
			require.NotEmpty(t, file.Web)
		}
		_, _ = procfile.ParseConfig(data)
		if env, err := procfile.ParseEnv(data); err == nil {
			again, err := procfile.ParseEnv([]byte(procfile.FormatEnv(env)))
			require.NoError(t, err)
			require.Equal(t, env, again)
		}
	})
}
