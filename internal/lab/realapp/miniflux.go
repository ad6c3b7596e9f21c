package realapp

import (
	"context"
	"fmt"
	"math/rand/v2"
)

// miniflux has feeds that are full and disabled, so it fetches nothing.
func miniflux(seed items) *App {
	const feeds, entries, perPage = 20, 4000, 100
	header := jsonHeader("X-Auth-Token", seed.secret())
	fill := func(ctx context.Context, app Access) error {
		if err := app.Send(ctx, Request{Path: "/healthcheck"}); err != nil { // its start makes the tables
			return err
		}
		_, err := app.SQL(ctx, `INSERT INTO api_keys (user_id, token, description) VALUES (1, '`+seed.secret()+`', 'bench');
			INSERT INTO feeds (id, user_id, category_id, title, feed_url, site_url, disabled)
				SELECT id, 1, 1, title, 'https://feeds.invalid/' || id, 'https://feeds.invalid', true FROM `+seed.table(feeds)+`;
			INSERT INTO entries (id, user_id, feed_id, hash, published_at, changed_at, title, url, author, content, document_vectors)
				SELECT id, 1, 1 + id % `+fmt.Sprint(feeds)+`, id, now(), now(), title, 'https://feeds.invalid/entry/' || id, '', '<p>' || body || '</p>',
				to_tsvector(title || ' ' || body) FROM `+seed.table(entries)+`; ANALYZE entries`)
		return err
	}
	get := func(route, path string, shows ...string) Request {
		return Request{Route: route, Path: path, Header: header, Shows: shows}
	}
	return &App{
		Env:  map[string]string{"RUN_MIGRATIONS": "1", "CREATE_ADMIN": "1", "ADMIN_USERNAME": "admin", "ADMIN_PASSWORD": seed.secret()},
		Fill: fill, Table: "categories", Column: "title",
		Routes: []func(*rand.Rand) Request{
			func(dice *rand.Rand) Request {
				id := 1 + dice.IntN(entries)
				return get("entry", fmt.Sprint("/v1/entries/", id), seed.title(id), seed.text(id))
			},
			func(*rand.Rand) Request { return commit("new category", "/v1/categories", `{"title": "%s"}`, header) },
			func(dice *rand.Rand) Request {
				skipped := dice.IntN(entries - perPage)
				return get("entries", fmt.Sprintf("/v1/entries?order=id&direction=asc&limit=%d&offset=%d", perPage, skipped), span(skipped+1, perPage, seed.text)...)
			},
			func(*rand.Rand) Request { return get("feeds", "/v1/feeds", span(1, feeds, seed.title)...) },
			func(dice *rand.Rand) Request {
				id := 1 + dice.IntN(entries)
				return get("search", "/v1/entries?search="+seed.mark(id), `"total":1,`, seed.text(id))
			},
			func(*rand.Rand) Request {
				return Request{Route: "sign-in page", Path: "/", Shows: []string{`name="password"`}}
			},
		},
	}
}
