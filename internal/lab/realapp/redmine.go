package realapp

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
)

// redmine has one public project with many issues.
func redmine(seed items) *App {
	const issues, perPage = 1000, 25
	header := jsonHeader("X-Redmine-API-Key", seed.secret())
	fill := func(ctx context.Context, app Access) error {
		_, err := app.SQL(ctx, `INSERT INTO settings (name, value) VALUES ('rest_api_enabled', '1');
			UPDATE users SET must_change_passwd = false;
			INSERT INTO tokens (user_id, action, value, created_on) VALUES (1, 'api', '`+seed.secret()+`', now())`)
		if err == nil {
			project := `{"project": {"name": "Tides", "identifier": "tides", "description": "` + seed.text(0) + `"}}`
			err = app.Send(ctx, Request{Method: http.MethodPost, Path: "/projects.json", Body: project, Header: header})
		}
		if err == nil {
			_, err = app.SQL(ctx, `INSERT INTO issues (id, root_id, lft, rgt, project_id, tracker_id, status_id, priority_id, author_id, subject, description, created_on, updated_on)
				SELECT id, id, 1, 2, (SELECT min(id) FROM projects), 1 + id % 3, 1, 2, 1, title, body, now(), now() FROM `+seed.table(issues)+`;
				SELECT setval('issues_id_seq', max(id)) FROM issues; ANALYZE issues`)
		}
		return err
	}
	return &App{
		Env: map[string]string{"SECRET_KEY_BASE": seed.secret(), "RAILS_ENV": "production"}, Fill: fill, Table: "issues", Column: "subject",
		Routes: []func(*rand.Rand) Request{
			func(dice *rand.Rand) Request {
				id := 1 + dice.IntN(issues)
				return Request{Route: "issue", Path: fmt.Sprint("/issues/", id), Shows: []string{seed.title(id), seed.text(id)}}
			},
			func(*rand.Rand) Request {
				return commit("new issue", "/issues.json", `{"issue": {"project_id": "tides", "subject": "%s"}}`, header)
			},
			func(dice *rand.Rand) Request {
				page := dice.IntN(issues / perPage)
				return Request{Route: "issues", Path: fmt.Sprint("/projects/tides/issues?sort=id&page=", page+1), Shows: span(page*perPage+1, perPage, seed.title)}
			},
			func(*rand.Rand) Request {
				return Request{Route: "project", Path: "/projects/tides", Shows: []string{seed.text(0)}}
			},
			func(dice *rand.Rand) Request {
				id := 1 + dice.IntN(issues)
				return Request{Route: "search", Path: "/search?titles_only=1&q=" + seed.mark(id), Shows: []string{fmt.Sprintf(`href="/issues/%d"`, id)}}
			},
			func(dice *rand.Rand) Request {
				skipped := dice.IntN(issues - perPage)
				return Request{Route: "issues as JSON", Path: fmt.Sprint("/issues.json?sort=id&offset=", skipped), Header: header, Shows: span(skipped+1, perPage, seed.text)}
			},
		},
	}
}
