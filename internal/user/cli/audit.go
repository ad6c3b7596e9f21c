package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
	"tidewell/internal/stack/usage"
)

type auditVerb struct {
	App     string   `placeholder:"NAME" help:"Only the calls about apps of this name, destroyed ones too."`
	Account string   `placeholder:"NAME" help:"Only the calls about this account and its apps. Default: the token's own."`
	Token   string   `placeholder:"NAME" help:"Only the calls with this token."`
	Since   moment   `placeholder:"TIME" help:"Start at this time, or this long ago."`
	Until   moment   `placeholder:"TIME" help:"End before this time."`
	Limit   int      `short:"n" default:"1000" help:"Show only this many of the newest. 0 shows all."`
	Format  jsonFlag `embed:""`
}

func (v *auditVerb) Run(ctx context.Context, api *client.Client) error {
	if v.Limit < 0 {
		return errors.New("--limit must be 0 or more")
	}
	q := client.AuditQuery{Account: cmp.Or(v.Account, api.OwnAccount()), App: v.App, Window: usage.Window{Since: v.Since.Time, Until: v.Until.Time}, Limit: v.Limit}
	if q.Token, _, _ = strings.Cut(v.Token, "."); q.Account != "" && q.Token != "" && q.Token != audit.Operator && !strings.Contains(q.Token, "/") {
		q.Token = token.NameIn(q.Account, q.Token)
	}
	found, err := api.Audit(ctx, q)
	if err != nil {
		return err
	}
	defer warnOfGaps(found.Lacks)
	if len(found.Items) == v.Limit && v.Limit > 0 {
		defer fmt.Fprintf(os.Stderr, "these are the newest %d: --limit 0 shows all\n", v.Limit)
	}
	slices.Reverse(found.Items)
	return printList(v.Format, found.Items, []string{"TIME", "TOKEN", "ADDRESS", "ACCOUNT", "APP", "CALL", "DETAILS"}, func(l audit.Line) []string {
		var details []string
		for _, name := range slices.Sorted(maps.Keys(l.Details)) {
			details = append(details, name+"="+l.Details[name])
		}
		return []string{l.Time.Format(logTime), l.Token, cmp.Or(l.Address, "-"), cmp.Or(l.Account, "-"), cmp.Or(l.App, "-"), l.Call, strings.Join(details, " ")}
	})
}
