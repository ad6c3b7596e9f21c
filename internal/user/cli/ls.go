package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"tidewell/internal/front/client"
)

type lsVerb struct {
	Query  client.AppQuery `embed:""`
	Format jsonFlag        `embed:""`
}

func (v *lsVerb) Run(ctx context.Context, api *client.Client) error {
	found, err := api.SurveyApps(ctx, v.Query)
	if err != nil {
		return err
	}
	defer warnOfGaps(found.Lacks)
	apps, outdated := found.Items, 0
	err = printList(v.Format, apps, []string{"NAME", "STATE", "RELEASE", "OWNER", "REPLICAS", "SIZE", "LAST-USE"}, func(a client.App) []string {
		notes := warnings(a)
		if failure := cmp.Or(a.Error, a.Failure); failure != "" {
			notes = slices.Insert(notes, 0, failure)
		}
		if a.Account != "" && a.Account != cmp.Or(v.Query.Account, api.OwnAccount()) {
			notes = append(notes, "account "+a.Account)
		}
		if a.Outdated {
			outdated, notes = outdated+1, append(notes, "outdated")
		}
		return []string{a.Name, string(a.State), "v" + strconv.Itoa(a.Version), a.Owner, strings.Join(a.Replicas, ","),
			strings.ReplaceAll(showBytes(a.DiskBytes), " ", ""), showAge(a.LastUsed), strings.Join(notes, "; ")}
	})
	if outdated > 0 {
		fmt.Fprintf(os.Stderr, "%d of %d wait to be renewed after an update of their node\n", outdated, len(apps))
	}
	return err
}

func warnOfGaps(lacks string) {
	if lacks != "" {
		fmt.Fprintf(os.Stderr, "this list is partial: %s; see `tidewell nodes`\n", lacks)
	}
}

func warnings(a client.App) (all []string) {
	if suspended := a.Suspension.String(); suspended != "" {
		all = append(all, suspended)
	}
	if a.HomeSilent {
		all = append(all, "its home does not answer, so this may be old")
	}
	for _, fork := range a.Forks {
		all = append(all, fork.Warning())
	}
	return append(all, a.Full...)
}
