package detect

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/build/plan"
)

// namedSite builds first only if there is a command for that.
func (f *folder) namedSite(present []language, version string, given Given) (App, error) {
	site := path.Clean(filepath.ToSlash(given.Static))
	if !filepath.IsLocal(site) {
		return App{}, errors.New("the static site's folder must be within the app's")
	}
	found := App{Summary: "a static site in " + site}
	if len(present) > 0 {
		found = f.planFor(present[0], version, given)
	} else if given.Build != "" {
		found.Plan.Steps = []plan.Step{{Title: buildTitle, Command: given.Build}}
	}
	if slices.ContainsFunc(found.Plan.Steps, func(s plan.Step) bool { return s.Title == buildTitle }) {
		found.Site = site
		found.Web, found.Release, found.Static, found.Plan.Publish = "", "", cmp.Or(found.Static, app.StaticPages), []string{site}
		return found, nil
	} else if f.first(path.Join(site, "index.html"), path.Join(site, app.OlderIndex)) == "" {
		return App{}, fmt.Errorf(`%s has no index.html: name the site's folder, or add a line such as build = "make site" to tidewell.toml`, filepath.Join(f.dir, site))
	}
	return f.plainSite(site), nil
}

// plainSite is cut out on the node, so that the user's patterns mean what they say from the top.
func (f *folder) plainSite(dir string) App {
	if dir == "." {
		return App{Summary: "a static site", Static: app.StaticPages, Site: dir}
	}
	found := App{Summary: "a static site in " + dir, Static: app.StaticPages, Site: dir, Plan: plan.Plan{Publish: []string{dir}}}
	if top, _, _ := strings.Cut(dir, "/"); !f.linksOutOf(top) {
		found.Exclude = []string{"/*", "!/" + regexp.QuoteMeta(top)}
	}
	return found
}

// linksOutOf reports whether a link in a folder at the top leads to the rest of the app's.
func (f *folder) linksOutOf(top string) (found bool) {
	leadsOut := func(name string) bool {
		target, err := fs.ReadLink(f.FS, name)
		behind := path.Join(path.Dir(name), target)
		return err == nil && filepath.IsLocal(behind) && !app.Within(behind, top)
	}
	_ = fs.WalkDir(f.FS, top, func(name string, _ fs.DirEntry, _ error) error {
		found = found || leadsOut(name)
		return nil
	})
	return found
}

func (f *folder) siteFolder() string {
	for _, dir := range []string{".", "public", "dist", "build", "_site", "site", "www", "html", "docs"} {
		if f.first(path.Join(dir, "index.html")) != "" && (dir != "docs" || f.first("Dockerfile", "Containerfile") == "") {
			return dir
		}
	}
	return ""
}

// RemoveOnceBuilt adds a last step that keeps files out of the release.
func (a *App) RemoveOnceBuilt(names []string) {
	command := "rm -f --"
	for _, name := range names {
		command += " " + Quoted(name)
	}
	if len(names) > 0 {
		a.Plan.Steps = append(a.Plan.Steps, plan.Step{Title: "Leave out", Command: command})
	}
}
