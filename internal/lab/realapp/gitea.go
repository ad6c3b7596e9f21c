package realapp

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
)

// gitea has one repository in /data, with files, commits and issues. Most of its pages run git.
func gitea(seed items) *App {
	const commits, filesPerCommit, issues, perPage = 4, 10, 60, 20
	const repository = "/ada/tides"
	header := jsonHeader("X-WEBAUTH-USER", "ada")
	file := func(id int) string { return seed.mark(id) + ".md" }
	fill := func(ctx context.Context, app Access) (err error) {
		post := func(path, body string, args ...any) {
			if err == nil {
				err = app.Send(ctx, Request{Method: http.MethodPost, Path: "/api/v1" + path, Body: fmt.Sprintf(body, args...), Header: header})
			}
		}
		post("/user/repos", `{"name": "tides", "auto_init": true, "readme": "Default", "description": "%s"}`, seed.title(0))
		for i := range commits {
			files := span(i*filesPerCommit+1, filesPerCommit, func(id int) string {
				return fmt.Sprintf(`{"operation": "create", "path": "%s", "content": "%s"}`, file(id), base64.StdEncoding.EncodeToString([]byte(seed.text(id))))
			})
			post("/repos"+repository+"/contents", `{"message": "%s", "files": [%s]}`, seed.title(-1-i), strings.Join(files, ", "))
		}
		for id := 1; id <= issues; id++ {
			post("/repos"+repository+"/issues", `{"title": "%s", "body": "%s"}`, seed.title(id), seed.text(id))
		}
		return err
	}
	get := func(route, path string, shows ...string) Request {
		return Request{Route: route, Path: repository + path, Header: header, Shows: shows}
	}
	return &App{
		Env: map[string]string{}, Fill: fill, Table: "issue", Column: "name",
		Routes: []func(*rand.Rand) Request{
			func(dice *rand.Rand) Request {
				id := 1 + dice.IntN(issues)
				return get("issue", fmt.Sprint("/issues/", id), seed.title(id), seed.text(id))
			},
			func(*rand.Rand) Request {
				return commit("new issue", "/api/v1/repos"+repository+"/issues", `{"title": "%s"}`, header)
			},
			func(*rand.Rand) Request { return get("repository", "", span(1, commits*filesPerCommit, file)...) },
			func(dice *rand.Rand) Request {
				id := 1 + dice.IntN(commits*filesPerCommit)
				return get("file", "/src/branch/main/"+file(id), seed.text(id))
			},
			func(dice *rand.Rand) Request {
				page := dice.IntN(issues / perPage)
				return get("issues", fmt.Sprint("/issues?sort=oldest&page=", page+1), fmt.Sprintf(`%s/issues/%d"`, repository, page*perPage+perPage/2))
			},
			func(*rand.Rand) Request {
				return get("commits", "/commits/branch/main", span(-commits, commits, seed.title)...)
			},
		},
	}
}
