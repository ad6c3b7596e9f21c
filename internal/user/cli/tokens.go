package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/front/token"
	"tidewell/internal/user/client"
)

type tokensVerb struct {
	Create tokensCreateVerb `cmd:"" help:"Make a token and print it. It is shown only this once."`
	List   tokensListVerb   `cmd:"" help:"Show the tokens and what each allows."`
	Revoke tokensRevokeVerb `cmd:"" help:"End a token, on every node at once."`
}

type tokensCreateVerb struct {
	Name    string   `arg:"" help:"A name for the token, such as ci."`
	App     []string `placeholder:"NAME" help:"An app that it may deploy and use. Repeat for more."`
	Metrics bool     `help:"Let it read /metrics."`
}

func (v *tokensCreateVerb) Run(ctx context.Context, api *client.Client) error {
	secret, err := api.CreateToken(ctx, token.Grant{Name: v.Name, Apps: append([]string{}, v.App...), Metrics: v.Metrics})
	if err == nil {
		_, err = fmt.Println(secret)
	}
	return err
}

type tokensListVerb struct {
	Format jsonFlag `embed:""`
}

func (v *tokensListVerb) Run(ctx context.Context, api *client.Client) error {
	grants, err := api.Tokens(ctx)
	if err != nil {
		return err
	}
	defer warnOfGaps(grants.Lacks)
	return printList(v.Format, grants.Items, []string{"NAME", "APPS", "METRICS", "CREATED"}, func(g token.Grant) []string {
		return []string{g.Name, strings.Join(g.Apps, ","), strconv.FormatBool(g.Metrics), g.Created.UTC().Format(time.DateTime)}
	})
}

type tokensRevokeVerb struct {
	Name string `arg:"" help:"The token's name."`
}

func (v *tokensRevokeVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.RevokeToken(ctx, v.Name); err != nil {
		return err
	}
	fmt.Printf("the token %s is revoked\n", v.Name)
	return nil
}
