package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/wait"
)

const (
	restoresAtOnce = 8
	// roomPause lets nodes clear away the restores that had no room, cut the others' logs, and report their disks.
	roomPause = 10 * time.Second
)

type restoreClusterVerb struct {
	From    string `placeholder:"URL" help:"The archive, as the nodes reach it. Default: their own --archive."`
	Lineage string `placeholder:"NAME" help:"Which cluster's apps, if several have written there."`
	App     string `placeholder:"NAME" help:"Restore this app alone, even if it was destroyed. An ID chooses among apps of one name."`
	As      string `placeholder:"NAME" help:"Give that app another name, and none of its domains."`
	Point   uint64 `placeholder:"NUMBER" help:"Restore that app at this point, and not at its newest."`
	List    bool   `help:"Show what the archive holds, and restore nothing."`
}

func (v *restoreClusterVerb) Validate() error {
	if v.As != "" && v.App == "" {
		return errors.New("--as needs --app")
	} else if v.Point != 0 && v.App == "" {
		return errors.New("--point needs --app")
	}
	return nil
}

func (v *restoreClusterVerb) Run(ctx context.Context, api *client.Client) error {
	source := client.ArchiveSource{From: v.From, Lineage: v.Lineage, App: v.App, OwnToo: v.List}
	listing, err := api.ListArchive(ctx, source)
	if err != nil {
		return err
	} else if v.List {
		return printHeld(listing.Held)
	} else if v.Point != 0 && len(listing.Held) == 0 { // an earlier release would restore the newest
		return errors.New("no point of that app is listed: --point needs every node to run this release")
	}
	for _, held := range listing.Held {
		if held.PassedOver && v.Point == 0 {
			fmt.Printf("The archive also holds %s (%s), as of %s: `--app %[1]s --point %[4]d --as NAME` restores it\n", printable(string(held.ID)), held.State, held.Time.Format(pointTime), held.Point)
		}
	}
	if len(listing.Apps) == 0 {
		return fmt.Errorf("the lineage %s has nothing to restore", listing.Lineage)
	}
	source.Lineage = listing.Lineage
	failed := v.restoreAll(ctx, api, source, listing.Apps)
	if listing.NoRoster != "" {
		err = fmt.Errorf("no domain or token was restored, and apps that were destroyed may be back: %s", listing.NoRoster)
	} else if v.App == "" {
		err = restoreTokens(ctx, api, source, listing.LostTokens)
	}
	if failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d apps were not restored in full; running this again goes on with those", failed, len(listing.Apps)))
	}
	return err
}

// restoreAll gives the apps that have crowded each other out of a disk a second turn, one by one.
func (v *restoreClusterVerb) restoreAll(ctx context.Context, api *client.Client, source client.ArchiveSource, apps []client.ArchivedApp) (failed int) {
	failures := make([]error, len(apps))
	var restores errgroup.Group
	restores.SetLimit(restoresAtOnce)
	for i, archived := range apps {
		restores.Go(func() error { failures[i] = v.restore(ctx, api, source, archived); return nil })
	}
	_ = restores.Wait()
	if len(apps) > 1 && slices.ContainsFunc(failures, lacksRoom) {
		wait.For(ctx, roomPause)
	}
	var cleared time.Time
	for i, err := range failures {
		if lacksRoom(err) && len(apps) > 1 {
			isEarly := time.Now().Before(cleared)
			if err = v.restore(ctx, api, source, apps[i]); lacksRoom(err) && isEarly && wait.For(ctx, roomPause) {
				err = v.restore(ctx, api, source, apps[i])
			}
			if err == nil {
				cleared = time.Now().Add(roomPause)
			}
		}
		if err != nil {
			failed++
			fmt.Fprintf(os.Stderr, "%s: %s\n", apps[i].ID.Name(), printable(err.Error()))
		}
	}
	return failed
}

func lacksRoom(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == http.StatusInsufficientStorage
}

func (v *restoreClusterVerb) restore(ctx context.Context, api *client.Client, source client.ArchiveSource, archived client.ArchivedApp) error {
	name := cmp.Or(v.As, archived.ID.Name())
	if archived.Survives {
		fmt.Println(name, "is still here, and was left as it is")
	} else if archived.AwaitsDomains && v.As == "" && v.Point == 0 {
		fmt.Println(name, "was restored earlier")
	} else if point, err := api.Unarchive(ctx, name, client.Unarchive{ArchiveSource: source, ID: archived.ID, Point: v.Point}); err != nil {
		return err
	} else if point.ID == 0 {
		fmt.Println(name, "was restored earlier")
	} else {
		fmt.Printf("%s is back, as of %s\n", name, point.Time.Format(pointTime))
	}
	if v.As != "" {
		return nil
	}
	failures := make([]error, len(archived.Domains))
	var adds errgroup.Group // each takes a second
	adds.SetLimit(restoresAtOnce)
	for i, host := range archived.Domains {
		adds.Go(func() error { failures[i] = api.For(archived.ID.Account()).AddDomain(ctx, name, host); return nil })
	}
	_ = adds.Wait()
	return errors.Join(failures...)
}

func restoreTokens(ctx context.Context, api *client.Client, source client.ArchiveSource, lost []string) error {
	outcome, err := api.UnarchiveTokens(ctx, source)
	for _, name := range outcome.Revoked {
		fmt.Println("The token", name, "stays revoked")
	}
	for _, name := range outcome.Restored {
		if slices.Contains(lost, name) {
			fmt.Println("The token", name, "works again: its cluster had lost it, and nobody had revoked it")
		}
	}
	if len(outcome.Displaced) > 0 {
		fmt.Fprintf(os.Stderr, "The accounts %v and their tokens were left out: other accounts have those names here\n", outcome.Displaced)
	}
	if len(outcome.Waiting) > 0 {
		return fmt.Errorf("the tokens %v wait for apps that have no release yet; running this again goes on with those", outcome.Waiting)
	}
	return err
}

func printHeld(points []client.ArchivedPoint) error {
	rows := [][]string{{"APP", "POINT", "TIME", "STATE"}}
	for _, held := range points {
		rows = append(rows, []string{string(held.ID), fmt.Sprint(held.Point), held.Time.Format(pointTime), held.State})
	}
	return printTable(rows)
}
