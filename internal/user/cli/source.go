package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// gitURL matches what git takes for a remote: a scheme, or user@host:path.
var gitURL = regexp.MustCompile(`^((https?|ssh|git|file)://|[\w.-]+@[\w.-]+:)`)

// checkOut returns the folder to deploy: source itself, or a clone that done removes. A URL may end in #FOLDER.
func checkOut(ctx context.Context, source, ref string) (folder string, done func(), err error) {
	isURL := gitURL.MatchString(source)
	if !isURL && ref == "" {
		return source, func() {}, nil
	}
	var within string
	if isURL {
		source, within, _ = strings.Cut(source, "#")
	} else if within, err = git(ctx, source, "rev-parse", "--show-prefix"); err != nil {
		return "", nil, fmt.Errorf("--ref needs a git repository: %w", err)
	} else if ref, err = git(ctx, source, "rev-parse", "--verify", "--end-of-options", ref+"^{commit}"); err != nil {
		return "", nil, fmt.Errorf("find that --ref: %w", err)
	} else if source, err = git(ctx, source, "rev-parse", "--show-toplevel"); err != nil {
		return "", nil, err
	}
	clone, err := os.MkdirTemp("", "tidewell-clone")
	if err != nil {
		return "", nil, err
	}
	done = func() { _ = os.RemoveAll(clone) }
	fmt.Fprintln(os.Stderr, "Cloning the repository")
	origin := source
	if !isURL {
		origin = originOf(ctx, source)
	}
	if err := cloneAt(ctx, source, origin, ref, clone); err != nil {
		done()
		return "", nil, err
	}
	if within = strings.Trim(within, "/"); within != "" {
		if err := checkWithin(clone, within); err != nil {
			done()
			return "", nil, fmt.Errorf("the repository has no folder %q: %w", within, err)
		}
	}
	return filepath.Join(clone, within), done, nil
}

// originOf returns where a repository was cloned from, or else its own folder.
func originOf(ctx context.Context, repository string) string {
	origin, err := git(ctx, repository, "ls-remote", "--get-url")
	if err != nil {
		return repository
	} else if !strings.Contains(origin, ":") && !filepath.IsAbs(origin) {
		return filepath.Join(repository, origin)
	}
	return origin
}

// checkWithin keeps .. and a repository's links from naming the client's own files.
func checkWithin(clone, folder string) error {
	root, err := os.OpenRoot(clone)
	if err != nil {
		return err
	}
	defer root.Close()
	_, err = root.Stat(filepath.Clean(folder))
	return err
}

// cloneAt keeps the line ends that were committed, whatever the client's git would make of them.
func cloneAt(ctx context.Context, source, origin, ref, into string) error {
	if strings.HasPrefix(ref, "-") {
		return fmt.Errorf("bad --ref %q: give a branch, a tag or a commit", ref)
	}
	if _, err := git(ctx, ".", "clone", "--quiet", "--no-checkout", "--origin=origin", "--filter=blob:none", "--config", "core.autocrlf=false", "--", source, into); err != nil {
		return err
	}
	if branch, isBranch := strings.CutPrefix(ref, "refs/heads/"); isBranch {
		ref = "refs/remotes/origin/" + branch
	}
	checkout := []string{"checkout", "--quiet", "--force"}
	if ref != "" {
		checkout = append(checkout, ref, "--")
	}
	if _, err := git(ctx, into, checkout...); err != nil {
		return fmt.Errorf("%w: --ref takes a branch, a tag or a commit", err)
	}
	if _, err := git(ctx, into, "remote", "set-url", "--", "origin", origin); err != nil { // from which a submodule's relative URL counts
		return err
	}
	_, err := git(ctx, into, "submodule", "update", "--quiet", "--init", "--recursive")
	return err
}

// commitOf names the commit of a folder whose files git tracks, or returns "".
func commitOf(ctx context.Context, folder string) string {
	commit, err := git(ctx, folder, "rev-parse", "--short=12", "HEAD")
	if tracked, _ := git(ctx, folder, "ls-tree", "--name-only", "HEAD"); err != nil || tracked == "" {
		return ""
	}
	if changes, err := git(ctx, folder, "--no-optional-locks", "status", "--porcelain", "."); err != nil || changes != "" {
		return commit + " with changes"
	}
	return commit
}

// namesRepository matches what a hook's environment has, and would turn a checkout on the user's own files.
var namesRepository = regexp.MustCompile(`^GIT_(DIR|WORK_TREE|INDEX_FILE|COMMON_DIR|OBJECT_DIRECTORY|PREFIX)=`)

func git(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "git", append([]string{"-C", dir, "-c", "core.fsmonitor=false"}, args...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), namesRepository.MatchString)
	printed, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("git %s: %s", args[0], strings.TrimSpace(string(exit.Stderr)))
	}
	return strings.TrimSpace(string(printed)), err
}
