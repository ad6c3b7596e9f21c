package detect

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	modeFlag = regexp.MustCompile(`\b(?:vite|astro|rsbuild|vue-cli-service)\s(?:[^&|;]*\s)?(?:--mode|-m)[ =]+["']?([\w.-]+)`)
	// anyMode may be meant for the builder, or for another tool.
	anyMode = regexp.MustCompile(`(?i)(?:\bmode|\s-m)["']?[ =:,]+["']?(?:\$\{\w+:-)?([\w.-]*)`)
)

// modeOf returns the mode that a command gives the builder, itself or through the scripts that it names. If there is none, it returns those that a wrapper may pass on.
func (f *folder) modeOf(p packageJSON, command string) (mode string, possible []string) {
	commands := []string{command}
	for i := 0; i < len(commands); i++ {
		if match := modeFlag.FindStringSubmatch(commands[i]); match != nil {
			return match[1], nil
		}
		for _, word := range strings.Fields(commands[i]) {
			if script := p.script(word); !slices.Contains(commands, script) {
				commands = append(commands, script)
			}
		}
	}
	text := strings.Join(commands, "\n")
	words := regexp.MustCompile(`[\w./:-]+`).FindAllString(text, -1)
	for _, word := range words {
		text += "\n" + f.code(path.Clean(word))
	}
	for _, match := range anyMode.FindAllStringSubmatch(text, -1) {
		if possible = append(possible, match[1]); match[1] == "" { // a variable, which any argument may fill
			possible = append(possible, words...)
		}
	}
	return "", slices.DeleteFunc(possible, func(mode string) bool { return mode == "production" || f.first(".env."+mode) == "" })
}
