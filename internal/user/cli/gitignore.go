package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/detect"
)

// leaveOutIgnored keeps what git ignores from a folder that is published as it was written.
func leaveOutIgnored(ctx context.Context, found *detect.App, folder string, exclude []string) error {
	sites := found.Plan.Publish // where a builder writes, there may be files by hand too
	if found.Site != "" {
		sites = []string{found.Site}
	}
	if sites = slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !exists(filepath.Join(folder, site)) }); len(sites) == 0 {
		return nil
	}
	uploaded := func() fs.FS {
		files, _ := bundle.Without(bundle.DirFS(folder), slices.Concat(found.Exclude, exclude)) // the upload meets the same error
		return files
	}
	before, isBuilt := uploaded(), len(found.Plan.Steps) > 0
	ignored, err := ignoredByGit(ctx, behindLinks(folder), before)
	if err != nil {
		return fmt.Errorf("ask git which files of the site it ignores: %w", err)
	}
	var published []string
	for _, site := range sites {
		isAbove := func(name string) bool { return app.Within(site, name) || app.Within(placeIn(folder, site), name) }
		if !slices.ContainsFunc(ignored, isAbove) { // a folder that is ignored whole is a builder's output
			published = reachedFrom(folder, site, published)
		} else if slices.Contains(found.Outputs(), site) {
			found.Exclude = append(found.Exclude, builtEarlier(before, site)...)
		}
	}
	if len(published) == 0 {
		return nil
	}
	var lost []string
	for _, name := range ignored {
		isInput := isBuilt && !slices.ContainsFunc(published, func(top string) bool { return top == "." || app.Within(name, top) || app.Within(top, name) })
		if _, err := fs.Stat(before, name); err == nil && !isInput && !app.IsHiddenInSite(name) {
			found.Exclude, lost = append(found.Exclude, exactly(name)), append(lost, name)
		}
	}
	after := uploaded()
	has := func(files fs.FS, name string) bool { _, err := fs.Stat(files, name); return err == nil }
	if front := path.Join(found.Site, "index.html"); !isBuilt && has(before, front) && !has(after, front) {
		return fmt.Errorf("git ignores %s, so the site would have no front page: add a line such as !/%[1]s to .tidewellignore for what is to be published", front)
	}
	if lost = slices.DeleteFunc(lost, func(name string) bool { return has(after, name) }); len(lost) > 0 {
		fmt.Fprintf(os.Stderr, "Leaving out what git ignores (%d in all): %q. A line such as !/%s in .tidewellignore publishes one.\n", len(lost), lost[:min(len(lost), 10)], lost[0])
	}
	return nil
}

// builtEarlier returns patterns for what an ignored output folder has besides pages, which may have been put there for the builder to fill in.
func builtEarlier(files fs.FS, output string) (patterns []string) {
	_ = fs.WalkDir(files, output, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !detect.IsPage(name) {
			patterns = append(patterns, exactly(name))
		}
		return nil // the upload meets the same error
	})
	return patterns
}

// placeIn returns where within folder a name leads, which is no local path if it leads elsewhere.
func placeIn(folder, name string) string {
	place, _ := filepath.Rel(behindLinks(folder), behindLinks(filepath.Join(folder, name)))
	return filepath.ToSlash(place)
}

// reachedFrom adds the place of top, and of all that its links lead to within folder.
func reachedFrom(folder, top string, reached []string) []string {
	if top = placeIn(folder, top); !filepath.IsLocal(top) || slices.Contains(reached, top) {
		return reached
	}
	reached = append(reached, top)
	_ = fs.WalkDir(os.DirFS(folder), top, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			reached = reachedFrom(folder, name, reached)
		}
		return nil // the upload meets the same error
	})
	return reached
}

// ignoredByGit returns the files and whole folders that git ignores, also within nested repositories.
func ignoredByGit(ctx context.Context, folder string, uploaded fs.FS) (ignored []string, _ error) {
	err := fs.WalkDir(uploaded, ".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || dir != "." && !exists(filepath.Join(folder, dir, ".git")) {
			return nil // the upload meets the same error
		}
		names, err := ignoredBelow(ctx, filepath.Join(folder, dir))
		for _, name := range names {
			ignored = append(ignored, path.Join(dir, name))
		}
		return err
	})
	if errors.Is(err, exec.ErrNotFound) && !hasIgnoreFile(folder) {
		return nil, nil
	}
	return ignored, err
}

// ignoredBelow follows only the folder's own ignore files if it is in no repository, or in one that ignores all of it.
func ignoredBelow(ctx context.Context, dir string) ([]string, error) {
	list := []string{"ls-files", "-z", "--others", "--ignored", "--exclude-standard", "--directory", "--full-name"}
	prefix, err := git(ctx, dir, "rev-parse", "--show-prefix")
	if err != nil && isInRepository(dir) {
		return nil, err
	}
	standsAlone := err != nil
	if prefix != "" {
		_, err := git(ctx, dir, "check-ignore", "--quiet", "../"+filepath.Base(dir))
		standsAlone = err == nil
	}
	if standsAlone {
		empty, err := os.MkdirTemp("", "tidewell-git")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(empty)
		if _, err := git(ctx, empty, "init", "--quiet", "--bare"); err != nil {
			return nil, err
		}
		list, prefix = append([]string{"--git-dir", empty, "--work-tree", "."}, list...), ""
	}
	const tag = "? " // which keeps a name's leading space from being trimmed
	listed, err := git(ctx, dir, append(list, "-t")...)
	var names []string
	for line := range strings.SplitSeq(listed, "\x00") {
		if name := strings.TrimPrefix(line, tag+prefix); name != "" {
			names = append(names, name)
		}
	}
	return names, err
}

func isInRepository(dir string) bool {
	for below := ""; dir != below; dir, below = filepath.Dir(dir), dir {
		if isWorkTree(dir) {
			return true
		}
	}
	return false
}

// hasIgnoreFile tells whether a machine without git can do without it.
func hasIgnoreFile(folder string) (found bool) {
	_ = filepath.WalkDir(folder, func(name string, _ fs.DirEntry, _ error) error {
		found = found || filepath.Base(name) == ".gitignore"
		return nil
	})
	return found || isInRepository(folder)
}

func exists(name string) bool {
	_, err := os.Lstat(name)
	return err == nil
}

// exactly returns the pattern that leaves out one name.
func exactly(name string) string {
	return "/" + strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`, ` `, `\ `).Replace(name)
}
