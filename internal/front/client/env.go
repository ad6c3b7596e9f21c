package client

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

// Overruled returns the names in FileEnv whose other values in base stand, since no file is known to have given them.
func (c Change) Overruled(base app.Release) (names []string) {
	for name, value := range c.FileEnv {
		_, isReplaced := c.SetEnv[name]
		typed, refers := base.EnvReferences[name]
		present, isSet := base.Env[name]
		isSame := cmp.Or(typed, present) == value && refers == slices.Contains(c.Refer, name) // a .env's ${DATABASE_URL} is text
		if isSet && !isSame && !base.EnvFromFile[name] && !isReplaced {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// applyEnv replaces r's Env, EnvFromFile and EnvReferences.
func (c Change) applyEnv(r *app.Release) error {
	base := *r
	env, fromFile, references := map[string]string{}, map[string]bool{}, map[string]string{}
	maps.Copy(env, base.Env)
	maps.Copy(references, base.EnvReferences)
	set := func(name, value string, isFromFile bool) {
		env[name], fromFile[name] = value, isFromFile
		if slices.Contains(c.Refer, name) {
			references[name] = value
		} else {
			delete(references, name)
		}
	}
	taken := maps.Clone(c.FileEnv)
	for _, name := range c.Overruled(base) {
		delete(taken, name)
	}
	for name, value := range taken {
		set(name, value, true)
	}
	maps.Copy(fromFile, base.EnvFromFile) // a file that only repeats a value which was set by hand does not get it back
	for name, value := range c.SetEnv {
		files, isInFile := c.FileEnv[name]
		set(name, value, isInFile && files == value)
	}
	for _, name := range c.UnsetEnv {
		if _, set := base.Env[name]; !set {
			return fmt.Errorf("%s is not set: see `tidewell env list`", name)
		}
		delete(env, name)
		delete(fromFile, name)
		delete(references, name)
	}
	if err := resolve(env, references, service.Addresses(base)); err != nil {
		return err
	}
	if port := env["PORT"]; port != "" && port != base.Env["PORT"] {
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("bad PORT %.40q: give a number up to 65535, or leave it out", port)
		}
	}
	size := 0
	for name, value := range env {
		size += len(name) + len(value) + len("=\x00")
	}
	for name, typed := range references { // a value may be shorter than its references
		size += max(0, len(typed)-len(env[name]))
	}
	if size > MaxEnvBytes {
		return fmt.Errorf("the environment would take %d bytes and the limit is %d: keep large values in files", size, MaxEnvBytes)
	}
	if r.Env, r.EnvFromFile, r.EnvReferences = env, fromFile, references; len(references) == 0 {
		r.EnvReferences = nil
	}
	return nil
}

// resolve puts the values of the references in env. They follow an address that the user has replaced, which may itself refer to the stack's own.
func resolve(env, references, own map[string]string) error {
	addresses := maps.Clone(own)
	for name := range own {
		if typed, refers := references[name]; refers {
			env[name] = app.Resolve(typed, own)
		}
		if value, isSet := env[name]; isSet {
			addresses[name] = value
		}
	}
	longest, mostBytes := max(len(addresses["DATABASE_URL"]), len(addresses["REDIS_URL"])), 0
	for name, typed := range references {
		if _, isAddress := own[name]; isAddress {
			continue
		} else if mostBytes += longest * strings.Count(typed, "${"); mostBytes > maxResolvedBytes {
			return fmt.Errorf("the references would take more than the %d bytes that all variables may", MaxEnvBytes)
		}
		env[name] = app.Resolve(typed, addresses)
	}
	return nil
}

// maxResolvedBytes stops many references to a long value before they take the node's memory.
const maxResolvedBytes = 16 * MaxEnvBytes

// ShellVariables are those that /bin/sh sets as it starts.
var ShellVariables = []string{"PWD", "IFS", "PPID", "OPTIND"}

func checkEnv(env map[string]string) error {
	for name, value := range env {
		switch {
		case !variableName.MatchString(name):
			return fmt.Errorf("bad variable name %q: use letters, digits and underscores, and no digit first", name)
		case slices.Contains(ShellVariables, name):
			return fmt.Errorf("the shell sets %s, so the app would not get your value: choose another name", name)
		case !isText(value):
			return fmt.Errorf("the value of %s is not UTF-8 text: encode it, in base64 for example", name)
		}
	}
	return nil
}
