package cli

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// developmentSwitches are the variables by which runtimes and frameworks show their insides to visitors.
var developmentSwitches = []struct {
	name *regexp.Regexp
	isOn func(value string) bool
	off  string
}{
	{regexp.MustCompile(`^((NODE|BABEL|RAILS|RACK|APP|SINATRA|HANAMI|JEKYLL|FLASK|DJANGO|FASTAPI|PYTHON|GO|ELEVENTY)_ENV|ENVIRONMENT|ENV)$`), development.MatchString, "production"},
	{regexp.MustCompile(`^GIN_MODE$`), development.MatchString, "release"},
	{regexp.MustCompile(`^(FLASK|QUART)_DEBUG$`), isNotFalse, "0"},
	{regexp.MustCompile(`^PYTHONDEVMODE$`), func(value string) bool { return value != "" }, ""},
}

// debugFlag and modeName match the switches that each app reads in its own way. To one any text is true, and to another all but "False".
var (
	debugFlag = regexp.MustCompile(`(^|_)(DEBUG|DEBUGGING|DEV|DEVMODE|DEVELOPMENT)(_|$)`)
	// plainDebug is one that nobody means to turn on by a file.
	plainDebug = regexp.MustCompile(`^((APP|DJANGO|SANIC|FASTAPI)_)?DEBUG$`)
	modeName   = regexp.MustCompile(`(^|_)(ENV|ENVIRONMENT|MODE|STAGE|PROFILE|PROFILES_ACTIVE)$`)
	debugMode  = regexp.MustCompile(`(?i)^(dev|develop|development|debug)$`)
)

// truth also matches what a shell would have expanded, which as text is not false.
var truth = regexp.MustCompile(`(?i)^(1|t|true|y|yes|on)$|^\$`)

// isOwnSwitchOn is false for a switch that turnOffDevelopment knows.
func isOwnSwitchOn(name, value string) bool {
	for _, s := range developmentSwitches {
		if s.name.MatchString(name) {
			return false
		}
	}
	return debugFlag.MatchString(name) && truth.MatchString(value) || modeName.MatchString(name) && debugMode.MatchString(value)
}

var development = regexp.MustCompile(`(?i)^(|dev|develop|development|local|debug|test|testing)$|^\$`)

// isNotFalse is how Flask reads a switch.
func isNotFalse(value string) bool {
	return !slices.Contains([]string{"", "0", "false", "no"}, strings.ToLower(value))
}

// developmentSettings matches a module of Django's settings. No value can stand in for it, so the app's own default does.
var developmentSettings = regexp.MustCompile(`[._](dev|develop|development|local|test|testing)(_settings)?$`)

// turnOffDevelopment takes the switches that are on out of dotenv, which is usually a developer's own, and returns what stands in their place.
func turnOffDevelopment(dotenv, onPurpose map[string]string, file string) (off map[string]string) {
	off = map[string]string{}
	const notice, django = "Ignoring %s=%s in %s, since it is for development: give -e %[1]s=%[2]s if it is meant.\n", "DJANGO_SETTINGS_MODULE"
	if developmentSettings.MatchString(dotenv[django]) {
		fmt.Fprintf(os.Stderr, notice, django, dotenv[django], file)
		delete(dotenv, django)
	}
	for _, name := range slices.Sorted(maps.Keys(dotenv)) {
		for _, s := range developmentSwitches {
			if value, isSet := dotenv[name]; !isSet || !s.name.MatchString(name) || !s.isOn(value) {
				continue
			}
			if _, isMeant := onPurpose[name]; !isMeant {
				fmt.Fprintf(os.Stderr, notice, name, dotenv[name], file)
				off[name] = s.off
			}
			delete(dotenv, name)
		}
	}
	return off
}

// takeDebugFlags takes those that are on out of dotenv, and returns the ones that the owner has given no value.
func takeDebugFlags(dotenv, onPurpose map[string]string) (undecided []string) {
	for _, name := range slices.Sorted(maps.Keys(dotenv)) {
		if !isOwnSwitchOn(name, dotenv[name]) {
			continue
		}
		if _, isMeant := onPurpose[name]; !isMeant {
			undecided = append(undecided, name)
		}
		delete(dotenv, name)
	}
	return undecided
}

// checkDebugFlags asks for a value once, since the app then keeps it. It asks too if the value so far is the file's, which has changed.
func checkDebugFlags(undecided []string, current app.Release) error {
	for _, name := range undecided {
		value, isSet := current.Env[name]
		if fromFile, isKnown := current.EnvFromFile[name]; !isSet || isOwnSwitchOn(name, value) && (fromFile || !isKnown) || fromFile && !plainDebug.MatchString(name) {
			return fmt.Errorf("the file of variables turns %s on, which can show visitors the app's secrets, and apps differ in what turns it off: "+
				"give this one's value once, as in -e %[1]s=False, -e %[1]s=0, -e %[1]s=production or -e %[1]s=", name)
		}
		fmt.Fprintf(os.Stderr, "Keeping the app's value of %s, which the file of variables would turn on: give -e %[1]s=VALUE to change it.\n", name)
	}
	return nil
}
