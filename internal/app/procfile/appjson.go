package procfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// AppJSON is what Heroku's app.json asks for when an app is made. Other tools' files of that name read as empty.
type AppJSON struct {
	Env map[string]Variable
	// PostDeploy is a command for a new app, and often only for a review app.
	PostDeploy string
	Addons     []Addon
}

// Addon is a service, named without its plan. As, if given, begins the name of its variable.
type Addon struct{ Service, As string }

// Variable is one of AppJSON.Env. One that IsRequired has no value to fall back on.
type Variable struct {
	Description, Value   string
	IsSecret, IsRequired bool
}

// ParseAppJSON reads app.json. Its errors quote no value.
func ParseAppJSON(data []byte) (parsed AppJSON, _ error) {
	text, err := Decode(data)
	if err != nil {
		return parsed, err
	}
	var file any
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&file); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return parsed, fmt.Errorf("line %d is not JSON", 1+strings.Count(text[:min(int(syntax.Offset), len(text))], "\n"))
		}
		return parsed, err
	}
	parsed.PostDeploy = textOf(field(field(file, "scripts"), "postdeploy"), "command")
	addons, _ := field(file, "addons").([]any)
	for _, addon := range addons {
		if name, _, _ := strings.Cut(textOf(addon, "plan"), ":"); name != "" {
			parsed.Addons = append(parsed.Addons, Addon{name, textOf(field(addon, "as"), "")})
		}
	}
	env, _ := field(file, "env").(map[string]any)
	parsed.Env = map[string]Variable{}
	for name, entry := range env {
		variable := Variable{Description: textOf(field(entry, "description"), ""), IsSecret: field(entry, "generator") == "secret"}
		if value := textOf(entry, "value"); strings.TrimSpace(value) != "" {
			variable.Value = value
		}
		variable.IsRequired = variable.Value == "" && textOf(field(entry, "required"), "") != "false"
		parsed.Env[name] = variable
	}
	return parsed, nil
}

func field(table any, key string) any {
	fields, _ := table.(map[string]any)
	return fields[key]
}

// textOf reads what may be given plainly, or under key in a table.
func textOf(value any, key string) string {
	switch value := value.(type) {
	case map[string]any:
		return textOf(value[key], key)
	case string, json.Number, bool:
		return fmt.Sprint(value)
	}
	return ""
}
