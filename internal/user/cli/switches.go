package cli

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
)

// developmentSwitches are the variables by which runtimes and frameworks show their insides to visitors.
// A flag is turned off by an empty value, since to many apps any other text is true.
var developmentSwitches = []struct {
	name, on *regexp.Regexp
	off      string
}{
	{regexp.MustCompile(`^((NODE|BABEL|RAILS|RACK|APP|SINATRA|HANAMI|JEKYLL|FLASK|DJANGO|FASTAPI|PYTHON|GO|ELEVENTY)_ENV|ENVIRONMENT|ENV)$`), development, "production"},
	{regexp.MustCompile(`^GIN_MODE$`), development, "release"},
	{regexp.MustCompile(`^((APP|FLASK|DJANGO|QUART|SANIC|FASTAPI)_)?DEBUG$|^PYTHONDEVMODE$`), regexp.MustCompile(`(?i)^(1|t|true|y|yes|on)$`), ""},
}

var development = regexp.MustCompile(`(?i)^(|dev|develop|development|local|debug|test|testing)$`)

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
			if value, isSet := dotenv[name]; !isSet || !s.name.MatchString(name) || !s.on.MatchString(value) {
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
