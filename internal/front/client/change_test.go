package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestAReleaseThatALogCouldNotHoldIsRefusedFirst(t *testing.T) {
	code := func(edit func(*Code)) Change {
		c := &Code{Bundle: strings.Repeat("0", 64), Web: []string{"web", strings.Repeat("x", 100<<10)}}
		edit(c)
		return Change{Code: c}
	}
	many, long := make([]string, 140_000), strings.Repeat("x", MaxTextBytes)
	require.NoError(t, code(func(*Code) {}).Check())
	for _, change := range []Change{
		code(func(c *Code) { c.Web = many }), code(func(c *Code) { c.Migrate = many }),
		code(func(c *Code) { c.Workers = []app.Worker{{Name: "w", Argv: many}} }),
		code(func(c *Code) { c.Env = map[string]string{"A": long} }), {Note: long},
	} {
		require.ErrorContains(t, change.Check(), "the limit is")
	}
}

func TestACronPathThatCouldNotBeCalledIsRefused(t *testing.T) {
	require.ErrorContains(t, checkSchedules([]app.Schedule{{Cron: "@daily", Path: "/purge/50%"}}), "%25")
	require.NoError(t, checkSchedules([]app.Schedule{{Cron: "@daily", Path: "/purge/50%25?over=50%"}}))
}

func TestAChangeWithNoAnswerIsNotCalledAFailure(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	api := New(server.URL, "token")
	_, err := api.Deploy(t.Context(), "shop", Change{Rollback: -1}, nil)
	require.ErrorContains(t, err, "may or may not")
	server.Close()
	require.ErrorContains(t, api.Destroy(t.Context(), "shop"), "is it running")
}

func TestAnInputThatCannotBeReadAtAllIsEmpty(t *testing.T) {
	writeOnly, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writeOnly.Close()
	require.NoError(t, sendInput(NewEventWriter(io.Discard), writeOnly))
	require.Error(t, sendInput(NewEventWriter(io.Discard), io.MultiReader(strings.NewReader("part"), writeOnly)))
}

func TestAPathWithAFragmentIsRefused(t *testing.T) {
	path := "/jobs/c#/sync"
	require.ErrorContains(t, Change{Schedules: &[]app.Schedule{{Cron: "@hourly", Path: path}}}.Check(), "%23")
	require.ErrorContains(t, Change{HealthPath: &path}.Check(), "bad health path")
}

func TestACommandThatNoKernelStartsIsRefused(t *testing.T) {
	require.NoError(t, checkArgv(Shell(strings.Repeat("a", 128<<10-1))))
	require.ErrorContains(t, checkArgv(Shell(strings.Repeat("a", 128<<10))), "script")
}
