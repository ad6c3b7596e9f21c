package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/detect"
)

// trimSite leaves out what a site must not publish, and refuses a doubtful one. It returns the project's patterns with those that nothing may undo.
func trimSite(ctx context.Context, found *detect.App, folder, envFile string, p project, current app.Release) ([]string, error) {
	exclude := slices.Concat(p.config.Exclude, hideVariables(ctx, found, folder, envFile, p, current))
	if err := leaveOutIgnored(ctx, found, folder, exclude); err != nil {
		return nil, err
	}
	all := slices.Concat(found.Exclude, exclude)
	if len(found.Plan.Publish) == 0 {
		nameLostLinks(folder, all)
	}
	return exclude, found.CheckGuessedSite(folder, all)
}

// hideVariables returns patterns for the files of variables, and names those that a visitor might look for. A build gets the ones that its tools read.
func hideVariables(ctx context.Context, found *detect.App, folder, envFile string, p project, current app.Release) (hidden []string) {
	exclude := p.config.Exclude
	uploaded, _ := bundle.Without(bundle.DirFS(folder), slices.Concat(found.Exclude, exclude)) // the upload meets the same error
	forTools, _ := fs.Glob(uploaded, ".env.*")
	if forTools = behindLinksIn(folder, forTools); len(found.Plan.Steps) == 0 {
		forTools = nil
	}
	found.RemoveOnceBuilt(forTools)
	others := slices.Concat(textsNamedEnv(uploaded), copiesOf(uploaded, p.dotenvText), sourcesOf(uploaded, current), sameInClone(ctx, folder, envFile))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(variableFiles(folder, envFile), behindLinksIn(folder, others)...)))) {
		if !slices.Contains(forTools, name) {
			hidden = append(hidden, exactly(name))
		}
		if _, err := fs.Stat(uploaded, name); err == nil && !app.IsHiddenInSite(name) {
			fmt.Fprintf(os.Stderr, "Leaving %s out of the site, since it may hold variables.\n", name)
		}
	}
	return hidden
}

// copiesOf finds the file that variables were read from by its text, as they may have come through a pipe or from a copy.
func copiesOf(files fs.FS, text []byte) (names []string) {
	if !bytes.Contains(text, []byte("=")) {
		return nil
	}
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		if info, err := fs.Stat(files, name); err == nil && info.Mode().IsRegular() && info.Size() == int64(len(text)) {
			if own, _ := fs.ReadFile(files, name); bytes.Equal(own, text) {
				names = append(names, name)
			}
		}
		return nil
	})
	return names
}

// sourcesOf finds the files that an earlier deploy may have read variables from, by one that the app still has.
func sourcesOf(files fs.FS, current app.Release) (names []string) {
	if len(current.Env) == 0 {
		return nil
	}
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		if info, err := fs.Stat(files, name); err != nil || !info.Mode().IsRegular() || info.Size() > procfile.MaxFileBytes {
			return nil
		}
		text, _ := fs.ReadFile(files, name) // the upload meets the same error
		env, _ := procfile.ParseEnv(text)   // which most files are not
		for key, value := range env {
			if value != "" && current.Env[key] == value {
				names = append(names, name)
			}
		}
		return nil
	})
	return names
}

// sameInClone returns the place that envFile has in its own repository, within that of folder, which may be a clone at another commit.
func sameInClone(ctx context.Context, folder, envFile string) []string {
	file := behindLinks(envFile)
	if envFile == "" || file == "" {
		return nil
	}
	prefix, fileErr := git(ctx, filepath.Dir(file), "rev-parse", "--show-prefix")
	top, folderErr := git(ctx, folder, "rev-parse", "--show-toplevel")
	if fileErr != nil || folderErr != nil {
		return nil
	}
	return []string{filepath.Join(top, prefix, filepath.Base(file))}
}

// variableFiles returns the files that hold the app's variables, whichever links lead to them.
func variableFiles(folder, envFile string) []string {
	names, _ := fs.Glob(os.DirFS(folder), ".env*")
	given, _ := filepath.Abs(envFile)
	return behindLinksIn(folder, append([]string{given, "tidewell.toml"}, names...))
}

// textsNamedEnv passes over folders and binary files, such as textures.
func textsNamedEnv(files fs.FS) (names []string) {
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(name, ".env") && isText(files, name) {
			names = append(names, name)
		}
		return nil
	})
	return names
}

func isText(files fs.FS, name string) bool {
	if info, err := fs.Stat(files, name); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := files.Open(name)
	if err != nil {
		return true
	}
	defer file.Close()
	head, _ := io.ReadAll(io.LimitReader(file, 512))
	return strings.HasPrefix(http.DetectContentType(head), "text/") || assignment.Match(head)
}

// assignment is for text that begins as some binary format does, as BM_KEY=1 does.
var assignment = regexp.MustCompile(`^[\w\s.]+=`)

// behindLinksIn returns the files within folder that the names lead to.
func behindLinksIn(folder string, names []string) (files []string) {
	for _, name := range names {
		if !filepath.IsAbs(name) {
			name = filepath.Join(folder, name)
		}
		if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if file, err := filepath.Rel(behindLinks(folder), behindLinks(name)); err == nil && filepath.IsLocal(file) {
			files = append(files, filepath.ToSlash(file))
		}
	}
	return files
}

// behindLinks is for a name that exists.
func behindLinks(name string) string {
	name, _ = filepath.Abs(name)
	name, _ = filepath.EvalSymlinks(name)
	return name
}

// nameLostLinks is for a site that no build sees.
func nameLostLinks(folder string, exclude []string) {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return // the upload meets the same error
	}
	defer root.Close()
	uploaded, _ := bundle.Without(root.FS(), exclude)
	_ = fs.WalkDir(uploaded, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() != fs.ModeSymlink || app.IsHiddenInSite(name) {
			return nil
		}
		target := placeIn(folder, name)
		if _, err = root.Stat(name); err == nil {
			_, err = fs.Stat(uploaded, target)
		}
		if err != nil || app.IsHiddenInSite(target) {
			fmt.Fprintf(os.Stderr, "Leaving out the link %q: it leads to nothing that is uploaded, or to a hidden file.\n", name)
		}
		return nil
	})
}
