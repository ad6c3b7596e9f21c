package detect

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

const builders = `(?:vite|astro|rsbuild|vue-cli-service)`

var (
	modeFlag    = regexp.MustCompile(`\b` + builders + `\s(?:.*\s)?(?:--mode|-m)[ =]+["']?([\w.-]+|\$\w+|\$\{[\w:.-]+\})`)
	builderCall = regexp.MustCompile(`\b` + builders + `\s+build\b`)
	// anyMode may be meant for the builder, or for another tool.
	anyMode = regexp.MustCompile(`(?i)(?:\bmode|\s-m)["']?(?:\s*[=:,]\s*|\s+)["']?(?:\$\{\w+:-)?([\w.-]+|\$)`)
	// scriptCall has the script and its arguments, and scriptsCall the names of several.
	scriptCall  = regexp.MustCompile(`\b(?:npm|pnpm|yarn|bun|node --run|npm_execpath\}?"?)(?:\s+(?:--loglevel\s+\w+|-\S+|run|run-script))*\s+([\w:.-]+)(.*)`)
	scriptsCall = regexp.MustCompile(`\b(?:run-[sp]|npm-run-all2?)\s(.*)`)
)

// commandsOf returns the simple commands of a line, and of the scripts that it runs.
func (p packageJSON) commandsOf(line string) []string {
	split := func(line string) []string {
		return strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune("&|;\n", r) })
	}
	commands, seen := split(line), map[string]bool{}
	follow := func(name, arguments string) {
		if script := p.script(name); script != "" && !seen[name] {
			commands, seen[name] = append(commands, split(script+arguments)...), true
		}
	}
	for i := 0; i < len(commands); i++ {
		if call := scriptsCall.FindStringSubmatch(commands[i]); call != nil {
			for name := range strings.FieldsSeq(call[1]) {
				follow(strings.Trim(name, `"'`), "")
			}
		} else if call := scriptCall.FindStringSubmatch(commands[i]); call != nil {
			follow(call[1], call[2])
		}
	}
	return commands
}

// modeOf returns the mode that a line gives the builder, which may name a variable. If the builder's call is out of sight, it returns those that a wrapper may pass on.
func (f *folder) modeOf(p packageJSON, line string) (mode string, possible []string) {
	commands := p.commandsOf(line)
	for _, command := range commands {
		if match := modeFlag.FindStringSubmatch(command); match != nil {
			return match[1], nil
		}
	}
	if slices.ContainsFunc(commands, builderCall.MatchString) {
		return "", nil
	}
	for _, command := range commands {
		possible = append(possible, f.modesOfWrapper(command)...)
	}
	return "", slices.DeleteFunc(possible, func(mode string) bool { return mode == "production" || f.first(".env."+mode) == "" })
}

func (f *folder) modesOfWrapper(command string) (modes []string) {
	words, wrapper := strings.Fields(command), ""
	for _, word := range words {
		wrapper += f.code(path.Clean(word))
	}
	if !matches(`(?i)\b`+builders, wrapper) {
		return nil
	}
	for _, match := range anyMode.FindAllStringSubmatch(command+"\n"+wrapper, -1) {
		if modes = append(modes, match[1]); match[1] == "$" { // which any argument may fill
			modes = append(modes, words...)
		}
	}
	return modes
}
