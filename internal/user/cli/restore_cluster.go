package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/user/client"
)

const restoresAtOnce = 8

type restoreClusterVerb struct {
	From    string `placeholder:"URL" help:"The archive, as the nodes reach it. Default: their own --archive."`
	Lineage string `placeholder:"NAME" help:"Which cluster's apps, if several have written there."`
	App     string `placeholder:"NAME" help:"Restore this app alone, even if it was destroyed."`
	As      string `placeholder:"NAME" help:"Give that app another name, and none of its domains."`
}

func (v *restoreClusterVerb) Validate() error {
	if v.As != "" && v.App == "" {
		return errors.New("--as needs --app")
	}
	return nil
}

func (v *restoreClusterVerb) Run(ctx context.Context, api *client.Client) error {
	source := client.ArchiveSource{From: v.From, Lineage: v.Lineage, App: v.App}
	listing, err := api.ListArchive(ctx, source)
	if err != nil {
		return err
	} else if len(listing.Apps) == 0 {
		return fmt.Errorf("the lineage %s has nothing to restore", listing.Lineage)
	}
	source.Lineage = listing.Lineage
	var failed atomic.Int64
	var restores errgroup.Group
	restores.SetLimit(restoresAtOnce)
	for _, archived := range listing.Apps {
		restores.Go(func() error {
			if err := v.restore(ctx, api, source, archived); err != nil {
				failed.Add(1)
				fmt.Fprintf(os.Stderr, "%s: %s\n", archived.ID.Name(), printable(err.Error()))
			}
			return nil
		})
	}
	_ = restores.Wait()
	if listing.NoRoster != "" {
		err = fmt.Errorf("no domain or token was restored, and apps that were destroyed may be back: %s", listing.NoRoster)
	} else if v.App == "" {
		err = api.UnarchiveTokens(ctx, source)
	}
	if failed.Load() > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d apps were not restored in full; running this again goes on with those", failed.Load(), len(listing.Apps)))
	}
	return err
}

func (v *restoreClusterVerb) restore(ctx context.Context, api *client.Client, source client.ArchiveSource, archived client.ArchivedApp) error {
	name := cmp.Or(v.As, archived.ID.Name())
	point, err := api.Unarchive(ctx, name, client.Unarchive{ArchiveSource: source, ID: archived.ID})
	if err != nil {
		return err
	} else if point.ID == 0 {
		fmt.Println(name, "was restored earlier")
	} else {
		fmt.Printf("%s is back, as of %s\n", name, point.Time.Format(pointTime))
	}
	for _, host := range archived.Domains {
		if v.As == "" {
			err = errors.Join(err, api.AddDomain(ctx, name, host))
		}
	}
	return err
}
