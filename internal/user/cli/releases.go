package cli

import (
	"context"
	"strconv"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
)

type releasesVerb struct {
	App    appArg   `embed:""`
	Format jsonFlag `embed:""`
}

func (v *releasesVerb) Run(ctx context.Context, api *client.Client) error {
	releases, err := api.Releases(ctx, v.App.Name)
	if err != nil {
		return err
	}
	for i := range releases {
		releases[i].Env, releases[i].EnvFromFile, releases[i].EnvReferences = nil, nil, nil // secrets show only when asked for, by env list
	}
	return printList(v.Format, releases, []string{"RELEASE", "CREATED", "FILES", "NOTE"}, func(r app.Release) []string {
		return []string{"v" + strconv.Itoa(r.Version), r.Created.UTC().Format(time.RFC3339), r.Bundle[:min(12, len(r.Bundle))], r.Note}
	})
}
