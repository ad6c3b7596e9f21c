package detect

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
)

var (
	// pageName matches pages, styles, images and fonts. A script is none of them, since it may be a server's.
	pageName = regexp.MustCompile(`(?i)\.(html?|css|png|jpe?g|gif|webp|avif|svg|ico|bmp|woff2?|ttf|otf|eot)$`)
	// runsOnServers matches the files that a browser has no use for, and a web server would run.
	runsOnServers = regexp.MustCompile(`(?i)\.(php\d?|phtml|f?cgi|jsp|aspx?|ashx|cshtml|cfm)$|(^|/)cgi-bin/`)
)

// CheckGuessedSite refuses a site that nobody has named, unless all that it would publish are pages, styles, images and fonts.
func (a App) CheckGuessedSite(dir string, exclude []string) error {
	f := &folder{FS: bundle.DirFS(dir), dir: dir, exclude: exclude}
	for _, output := range a.Outputs() {
		if other := f.firstPublished(output, func(name string) bool { return !IsPage(name) }); other != "" {
			return f.siteOrServer(fmt.Sprintf("%s would keep %q in the site, unless you give --exclude /%s", a.builder.name, other, output), output)
		}
	}
	if !a.isGuessed {
		return nil
	}
	other := f.firstPublished(a.Site, func(name string) bool {
		behind, err := filepath.EvalSymlinks(filepath.Join(dir, name))
		return !pageName.MatchString(name) || err == nil && !pageName.MatchString(behind)
	})
	if other != "" {
		return f.siteOrServer(fmt.Sprintf("%q is no page, style, image or font", other), a.Site)
	}
	return nil
}

// firstPublished returns the first file under top that visitors could read and that fits, or "".
func (f *folder) firstPublished(top string, fits func(name string) bool) (found string) {
	_ = fs.WalkDir(f.uploaded().FS, top, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !app.IsHiddenInSite(name) && fits(name) { // what cannot be read cannot be uploaded
			found = name
			return fs.SkipAll
		}
		return nil
	})
	return found
}

// checkCopiedFolders looks at the folders that builders copy into their output unread.
func (f *folder) checkCopiedFolders(output string) error {
	for _, top := range []string{"public", "static"} {
		if name := f.firstPublished(top, runsOnServers.MatchString); name != "" {
			return cmp.Or(f.checkIsBuildable(), f.siteOrServer(fmt.Sprintf("the site's build would publish the source of %q", name), output))
		}
	}
	return nil
}

// siteOrServer gives the line for either.
func (f *folder) siteOrServer(doubt, site string) error {
	procfile, _ := filepath.Abs(filepath.Join(f.dir, "Procfile"))
	return fmt.Errorf(`%s is missing, and %s: create it with a line such as "web: node server.js", `+
		`or add static = %q to tidewell.toml to let everyone read all of that folder`, procfile, doubt, path.Clean(site))
}
