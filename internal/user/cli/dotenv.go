package cli

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/client"
	"tidewell/internal/user/detect"
	"tidewell/internal/user/procfile"
)

// readDotenv reads envFile if one is named, and else the folder's .env, unless git tracks it: such a one is for development.
func readDotenv(ctx context.Context, folder, envFile string) (map[string]string, error) {
	path := cmp.Or(envFile, filepath.Join(folder, ".env"))
	if envFile == "" {
		if info, err := os.Stat(path); folder == "" || os.IsNotExist(err) || err == nil && info.IsDir() { // a common name for a Python virtualenv
			return nil, nil
		}
		if tracked, err := isTracked(ctx, folder, ".env"); err != nil {
			return nil, fmt.Errorf("ask git whether it tracks %s: %w; give --env-file %[1]s to read it, or --env-file %[3]s not to", path, err, os.DevNull)
		} else if tracked {
			fmt.Fprintf(os.Stderr, "Not reading .env, since git tracks it: give --env-file %s if it is meant for this app.\n", path)
			return nil, nil
		}
	}
	env, err := readFile(path, procfile.ParseEnv)
	if names := procfile.Unexpanded(env); len(names) > 0 {
		fmt.Fprintf(os.Stderr, "Not expanding the $ in %s: write out in %s what it stands for, unless the app does that.\n", strings.Join(names, ", "), path)
	}
	// A .env is usually written for the developer's own machine.
	for _, name := range []string{"PORT", "DATABASE_URL", "REDIS_URL"} {
		if _, set := env[name]; set {
			fmt.Fprintf(os.Stderr, "Ignoring %s in %s: the platform sets it, unless -e does.\n", name, cmp.Or(envFile, ".env"))
			delete(env, name)
		}
	}
	return env, err
}

// yieldToProduction drops what .env sets where the app's tools would prefer .env.production or the like, since to them a real variable beats every file.
func yieldToProduction(folder string, p project, found detect.App, current app.Release, change *client.Change) {
	name := ".env." + cmp.Or(expanded(found.Mode, current, *change), "production")
	uploaded, _ := bundle.Without(bundle.DirFS(folder), p.config.Exclude) // the upload meets the same error
	if _, err := fs.Stat(uploaded, name); err != nil || len(p.dotenv) == 0 {
		return
	}
	production, err := readFile(filepath.Join(folder, name), procfile.ParseEnv)
	if err != nil {
		fmt.Fprintf(os.Stderr, "The variables of .env go before those of %v\n", err)
	}
	change.FileEnv = maps.Clone(change.FileEnv)
	for _, key := range slices.Sorted(maps.Keys(production)) {
		if value, isSet := p.dotenv[key]; !isSet || value == production[key] {
			continue
		} else if !toolsRead(found, key) {
			fmt.Fprintf(os.Stderr, "Taking %s from .env: give --env-file %s if that one is meant.\n", key, filepath.Join(folder, name))
			continue
		}
		fmt.Fprintf(os.Stderr, "Ignoring %s in .env, since %s has it.\n", key, name)
		delete(change.FileEnv, key)
		if value, isSet := p.configEnv[key]; isSet {
			change.FileEnv[key] = value
		} else if _, isGiven := change.SetEnv[key]; current.EnvFromFile[key] && !isGiven { // kept from an earlier deploy
			change.UnsetEnv = append(change.UnsetEnv, key)
		}
	}
}

// expanded fills in the variables that a build will have.
func expanded(text string, current app.Release, change client.Change) string {
	return os.Expand(text, func(reference string) string {
		name, fallback, _ := strings.Cut(reference, ":-")
		if slices.Contains(change.Overruled(current), name) {
			return cmp.Or(current.Env[name], fallback)
		}
		return cmp.Or(change.SetEnv[name], change.FileEnv[name], current.Env[name], fallback)
	})
}

// checkModes refuses a variable of .env that would get a wrong value in a mode that the build may be in.
func checkModes(folder string, p project, found detect.App, current app.Release, change client.Change) error {
	uploaded, _ := bundle.Without(bundle.DirFS(folder), p.config.Exclude) // the upload meets the same error
	for _, mode := range found.PossibleModes {
		name := ".env." + mode
		if _, err := fs.Stat(uploaded, name); err != nil {
			continue
		}
		ofMode, _ := readFile(filepath.Join(folder, name), procfile.ParseEnv) // which only the builder need understand
		for _, key := range slices.Sorted(maps.Keys(p.dotenv)) {
			_, isGiven := change.SetEnv[key]
			fromFile, isKnown := current.EnvFromFile[key]
			isKept := isKnown && !fromFile
			got, wanted := ofMode[key], p.dotenv[key]
			if value, isSent := change.FileEnv[key]; isSent {
				got = value
			}
			if value, isSet := ofMode[key]; isSet {
				wanted = value
			}
			if got != wanted && toolsRead(found, key) && !isGiven && !isKept {
				return fmt.Errorf("%s depends on whether the build reads %s, which its scripts do not tell: choose its value with -e %[1]s=VALUE, or its file with --env-file", key, name)
			}
		}
	}
	return nil
}

func toolsRead(found detect.App, key string) bool {
	return slices.ContainsFunc(found.ProductionNames, func(prefix string) bool { return found.Static != "" || strings.HasPrefix(key, prefix) })
}

// isTracked needs git only within a work tree.
func isTracked(ctx context.Context, folder, name string) (bool, error) {
	dir, err := filepath.Abs(folder)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for below := ""; err == nil && dir != below; dir, below = filepath.Dir(dir), dir {
		if isWorkTree(dir) {
			listed, err := exec.CommandContext(ctx, "git", "-C", folder, "-c", "core.fsmonitor=false", "ls-files", "--", name).Output()
			return len(listed) > 0, err
		}
	}
	return false, err
}

// isWorkTree is false for a repository with no index, which tracks nothing.
func isWorkTree(dir string) bool {
	link, err := os.Stat(filepath.Join(dir, ".git"))
	_, indexErr := os.Stat(filepath.Join(dir, ".git", "index"))
	return indexErr == nil || err == nil && link.Mode().IsRegular()
}
