package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"tidewell/internal/front/client"
)

type recoverVerb struct {
	Name    string      `arg:"" optional:"" help:"The app's name, or directory/NUMBER."`
	All     bool        `help:"Recover all that --list shows."`
	List    bool        `help:"Only list what has lost its quorum."`
	From    string      `placeholder:"NODE" help:"Where the copies hold different histories, go on from this node's. The other is kept."`
	Consent consentFlag `embed:""`
	Format  jsonFlag    `embed:""`
}

const recoverWarning = `This goes on from the one copy that is left, and cannot be undone. THE LAST WRITES MAY BE MISSING,
even acknowledged ones. An app boots with an empty cache, and may repeat a scheduled call. The directory
may lack the last changes to domains. The tokens in a recovered shard of it are revoked: make them again.
A shard with no whole copy comes back empty: add its domains again, and make new tokens for its apps.`

func (v *recoverVerb) Validate() error {
	if v.All && v.List || (v.Name != "") == (v.All || v.List) {
		return errors.New("give one of an app's name, --all and --list")
	}
	return nil
}

func (v *recoverVerb) Run(ctx context.Context, api *client.Client) error {
	if v.List {
		stranded, err := api.Stranded(ctx)
		if err != nil {
			return err
		}
		return printList(v.Format, stranded, []string{"NAME", "SURVIVOR", "REMOVE FIRST"}, func(s client.Stranded) []string {
			if s.Nameless {
				s.Survivor = "(whole, but its name is lost)"
			} else if len(s.Rivals) > 0 {
				s.Survivor = "(choose: --from " + strings.Join(s.Rivals, " or ") + ")"
			} else if s.Survivor == "" && strings.HasPrefix(s.Name, "directory/") {
				s.Survivor = "(none: it comes back empty)"
			}
			return []string{s.Name, cmp.Or(s.Survivor, "(damaged)"), strings.Join(s.Awaited, " ")}
		})
	}
	if v.Consent.Yes {
		fmt.Fprintln(os.Stderr, recoverWarning)
	}
	if err := v.Consent.confirm(ctx, cmp.Or(v.Name, "everything"), recoverWarning); err != nil {
		return err
	}
	return api.Recover(ctx, v.Name, v.From, os.Stdout)
}
