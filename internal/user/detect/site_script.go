package detect

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	separator = regexp.MustCompile(`\s*(?:\d?>&\d|&&|\|\||[;|&\n])\s*`)
	// launcher matches the variables and the programs that only start the command that follows.
	launcher       = regexp.MustCompile(`^(?:(?:\w+=(?:"[^"$\x60]*"|'[^']*'|[^\s$\x60]*)|cross-env|env|npx|(?:npm|pnpm|yarn|bundle) exec)\s+)*(?:(?:\./)?node_modules/\.bin/)?`)
	runsScript     = regexp.MustCompile(`^(?:npm|pnpm|yarn)\s+(?:run(?:-script)?\s+)?([\w:.-]+)(?:\s+--(?:\s|$))?\s*(.*)$`)
	runsScripts    = regexp.MustCompile(`^(?:run-[sp]|npm-run-all2?)\s(.*)$`)
	scriptArgument = regexp.MustCompile(`"([^"\s]+)[^"]*"|'([^'\s]+)[^']*'|(\S+)`)

	// writesNoSite matches the commands that only check or remove.
	writesNoSite = regexp.MustCompile(`^(eslint|oxlint|stylelint|prettier|biome|svelte-check|svelte-kit sync|astro (check|sync)|vitest|jest|rm|rimraf|del-cli|mkdir|true|(vue-)?tsc\s.*--noEmit|echo)(\s[^>$\x60]*)?$`)
	// checksTypes matches the usual check before a build, which may also write.
	checksTypes    = regexp.MustCompile(`^(vue-)?tsc(\s+(-b|--build|--force))*$`)
	settingsOption = regexp.MustCompile(`\s(?:--config|-c)[= ]+["']?([^\s"']+)`)
	// buildsServer matches an option or a setting with which a builder makes a server, or keeps what others have made.
	buildsServer = regexp.MustCompile(`--ssr\b|--target[= ]\S*node|\btarget["']?:\s*["']\S*node|[eE]mptyOutDir["']?(:\s*|[= ])false|--no-(emptyOutDir|clean)`)
)

// commandsOf returns those that a line runs, through the package's scripts. A script that comes twice stands for itself.
func (p packageJSON) commandsOf(line string, seen map[string]bool) (commands []string) {
	follow := func(name, arguments string) {
		if p.script(name) == "" || seen[name] {
			commands = append(commands, strings.TrimSpace(name+" "+arguments))
			return
		}
		seen[name] = true
		commands = append(commands, p.commandsOf(p.script("pre"+name)+"\n"+p.script(name)+" "+arguments+"\n"+p.script("post"+name), seen)...)
	}
	for _, command := range separator.Split(line, -1) {
		command = launcher.ReplaceAllString(strings.TrimSpace(command), "")
		if one := runsScript.FindStringSubmatch(command); one != nil {
			follow(one[1], one[2])
		} else if several := runsScripts.FindStringSubmatch(command); several != nil {
			for _, word := range scriptArgument.FindAllStringSubmatch(several[1], -1) {
				for _, name := range slices.Sorted(maps.Keys(p.Scripts)) {
					if isNamed, _ := path.Match(cmp.Or(word[1], word[2], word[3]), name); isNamed {
						follow(name, "")
					}
				}
			}
		} else if command != "" {
			commands = append(commands, command)
		}
	}
	return commands
}

// checkBuiltAlone refuses to publish a builder's folder unasked if anything else may write there, such as the bundler of a server.
func (f *folder) checkBuiltAlone(found App, given Given) error {
	p, b, line := readPackage(f), found.builder, given.Build
	if line == "" && b.name == jekyll.name {
		return nil
	} else if line == "" && p.buildScript() != "" {
		line = "npm run " + p.buildScript()
	}
	hasBuilt, doubt, settings := false, "", f.glob("vite.config.*[jt]s", "webpack*.*[jt]s", "[^.]*/webpack*.*[jt]s", "webpack/*[jt]s", "[^.]*/webpack/*[jt]s")
	settings = slices.DeleteFunc(settings, func(name string) bool { return strings.HasPrefix(name, "node_modules/") })
	for _, command := range p.commandsOf(line, map[string]bool{}) {
		switch {
		case writesNoSite.MatchString(command), checksTypes.MatchString(command) && !hasBuilt && !b.keepsFiles:
		case matches(`^(`+b.command+`)(\s[^>$\x60]*)?$`, command) && !hasBuilt && !buildsServer.MatchString(command):
			hasBuilt = true
			for _, option := range settingsOption.FindAllStringSubmatch(command, -1) {
				settings = append(settings, path.Clean(option[1]))
			}
		default:
			doubt = cmp.Or(doubt, fmt.Sprintf("the build runs %.80q, which may put more than %s's site in its folder", command, b.name))
		}
	}
	for _, name := range settings {
		if setting := buildsServer.FindString(f.code(name)); setting != "" {
			doubt = cmp.Or(doubt, fmt.Sprintf("%s has %q, so the site's folder may get a server too", name, setting))
		}
	}
	if doubt != "" {
		return f.siteOrServer(doubt, found.Plan.Publish[0])
	}
	return nil
}

// Outputs returns the folders in which a known builder would leave uploaded files, and so publish them. It copies public by design.
func (a App) Outputs() []string {
	if !a.builder.keepsFiles || a.Site != "" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.Plan.Publish), func(dir string) bool { return dir == "public" })
}

// IsPage reports whether a file is a page, a style, an image or a font.
func IsPage(name string) bool { return pageName.MatchString(name) }
