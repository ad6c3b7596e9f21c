package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
)

type tokensVerb struct {
	Create tokensCreateVerb `cmd:"" help:"Make a token and print it. It is shown only this once."`
	List   tokensListVerb   `cmd:"" help:"Show the tokens and what each allows."`
	Revoke tokensRevokeVerb `cmd:"" help:"End a token, on every node at once."`
}

type accountFlag struct {
	Account string `placeholder:"NAME" help:"The token's account. An account's admin need not give it."`
}

func (f accountFlag) orOwn(api *client.Client) string { return cmp.Or(f.Account, api.OwnAccount()) }

type tokensCreateVerb struct {
	Name    string            `arg:"" help:"A name for the token, such as ci."`
	In      accountFlag       `embed:""`
	Role    string            `placeholder:"read|deploy|admin" help:"What it may do in the account."`
	App     []string          `placeholder:"NAME" help:"An app that it may use. Repeat for more. In an account * stands for any text, and the default is all."`
	Expires procfile.Duration `placeholder:"30d" help:"End an account's token after this long."`
	Metrics bool              `help:"Let it read /metrics."`
}

func (v *tokensCreateVerb) Run(ctx context.Context, api *client.Client) (err error) {
	var secret string
	switch account := v.In.orOwn(api); {
	case account == "" && (v.Role != "" || v.Expires.Duration != 0 || strings.Contains(strings.Join(v.App, ""), "*")):
		return errors.New("only an account's token has a role, patterns or an expiry: add --account NAME")
	case account == "":
		secret, err = api.CreateToken(ctx, token.Grant{Name: v.Name, Apps: append([]string{}, v.App...), Metrics: v.Metrics})
	case v.Metrics:
		return errors.New("the metrics are the whole node's, so no account's token reads them")
	default:
		secret, err = api.CreateAccountToken(ctx, account, client.NewToken{Name: v.Name, Role: token.Role(v.Role), Patterns: v.App, Life: v.Expires.Duration})
	}
	if err == nil {
		_, err = fmt.Println(secret)
	}
	return err
}

type tokensListVerb struct {
	In     accountFlag `embed:""`
	Format jsonFlag    `embed:""`
}

func (v *tokensListVerb) Run(ctx context.Context, api *client.Client) (err error) {
	var grants client.Page[token.Grant]
	if account := v.In.orOwn(api); account != "" {
		grants, err = api.AccountTokens(ctx, account)
	} else {
		grants, err = api.Tokens(ctx)
	}
	if err != nil {
		return err
	}
	defer warnOfGaps(grants.Lacks)
	return printList(v.Format, grants.Items, []string{"NAME", "APPS", "METRICS", "CREATED", "ROLE", "EXPIRES"}, func(g token.Grant) []string {
		apps, expires := strings.Join(g.Apps, ","), "never"
		if g.Account != "" {
			apps = cmp.Or(strings.Join(g.Patterns, ","), "*")
		}
		if !g.Expires.IsZero() {
			expires = g.Expires.UTC().Format(time.DateTime)
		}
		return []string{g.Name, apps, strconv.FormatBool(g.Metrics), g.Created.UTC().Format(time.DateTime), cmp.Or(string(g.Role), "-"), expires}
	})
}

type tokensRevokeVerb struct {
	Name string      `arg:"" help:"The token's name."`
	In   accountFlag `embed:""`
}

func (v *tokensRevokeVerb) Run(ctx context.Context, api *client.Client) (err error) {
	if account := cmp.Or(v.In.Account, token.AccountNameOf(v.Name), api.OwnAccount()); account != "" {
		err = api.RevokeAccountToken(ctx, account, strings.TrimPrefix(v.Name, token.NameIn(account, "")))
	} else {
		err = api.RevokeToken(ctx, v.Name)
	}
	if err == nil {
		fmt.Printf("the token %s is revoked\n", v.Name)
	}
	return err
}
