package detect

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// migrator is a package whose program brings a database's schema up to date. See journal/design/node-migrations.md.
type migrator struct {
	program, verb string
	// record matches the file in which it notes its kind of database. Without one, the package pg tells.
	record string
	// usual is the folder in which such a file shows that the program needs no options. Other migrators may be only
	// libraries to their apps, so a script must show that the program is set up.
	usual string
}

var migrators = []migrator{
	{"prisma", "migrate deploy", `/migration_lock\.toml$`, "prisma/"},
	{"drizzle-kit", "migrate", `/meta/_journal\.json$|/\d{14}_[^/]+/snapshot\.json$`, ""},
	{"knex", "migrate:latest", "", ""},
}

var (
	forPostgres  = regexp.MustCompile(`(provider\s*=|"dialect"\s*:)\s*"(postgres(ql)?|pg)"`)
	notForUsers  = regexp.MustCompile(`(?i)(^|[^a-z])(dev|development|local|test|tests|testing|e2e|ci|staging|preview|shadow|reset)([^a-z]|$)`)
	changeSchema = regexp.MustCompile(`(?i)migrat|\b(db|drizzle-kit) push\b`)
	plainWords   = regexp.MustCompile(`^[\w ./:=@-]+$`)
	scriptWord   = regexp.MustCompile(`[\w:.-]+`)
)

// migrateNode fills in Release if that is safe, and otherwise names the line that would run the migrations.
func migrateNode(f *folder, p packageJSON, given Given, found *App, usesPnP bool) {
	web := given.Web + found.Web
	if web == "" || given.isSecond || given.HasReleaseLine || p.migratesBy(web) {
		return
	}
	if prismaMajor(f, p) >= 8 {
		if strings.Contains(given.MigratedBy, "prisma") && given.Web == "" { // the new code may need its tables
			f.fail("package.json", fmt.Errorf(`Prisma 8 has no migrate deploy, which each deploy has run so far: add a Procfile with the lines "web: %s" and "release: prisma db migrate"`, web)) //nolint:staticcheck // a name
		}
		if given.Web == "" || given.MayMigrate {
			found.Notices = append(found.Notices, fmt.Sprintf(`Not running the migrations of Prisma 8 or later. Unless the app runs them by itself, give a Procfile the lines "web: %s" and "release: prisma db migrate".`, web))
		}
		return
	}
	var commands, suggested []string
	for _, m := range migrators {
		ofOne, isUsed := m.commands(f, p)
		if commands = append(commands, ofOne...); isUsed {
			suggested = append(suggested, m.program+" "+m.verb)
		}
	}
	if at := slices.IndexFunc(commands, func(command string) bool { return strings.HasSuffix(given.MigratedBy, command) }); at >= 0 {
		commands = commands[at : at+1]
	}
	if len(suggested) == 0 {
		return
	}
	line := slices.Concat(commands, suggested)[0]
	program, _, _ := strings.Cut(line, " ")
	if usesPnP {
		line = "yarn " + line
	}
	reason := ""
	switch {
	case given.Web != "" && !given.MayMigrate:
		return
	case given.Web != "":
		found.Notices = append(found.Notices, fmt.Sprintf(`The Procfile runs no migrations: add "release: %s" unless the app runs them by itself.`, line))
		return
	case len(commands) != 1:
		reason = "package.json has no single script for them"
	case !given.MayMigrate && !slices.Contains(strings.Fields(given.MigratedBy), program):
		reason = "the database may have got its tables in another way"
	default:
		found.Release = line
		found.Notices = append(found.Notices, fmt.Sprintf("Each deploy first runs: %s. A Procfile would replace that.", line))
		return
	}
	found.Notices = append(found.Notices, fmt.Sprintf(`Not running the migrations, since %s. Unless the app runs them by itself, add a Procfile with the lines "web: %s" and "release: %s".`, reason, web, line))
}

// prismaMajor returns the line of Prisma that will be installed, or zero. From 8 on it has no migrate deploy.
func prismaMajor(f *folder, p packageJSON) int {
	if !p.uses("prisma") {
		return 0
	}
	asked := cmp.Or(textIn(p.DevDependencies, "prisma"), textIn(p.Dependencies, "prisma"))
	locked := find(`(?m)(?:"node_modules/prisma":\s*\{\s*"version":\s*"|^  '?/?prisma[@/]|^"?prisma@.*:\s+version:? "?)(\d+)`, f.scan("package-lock.json", "pnpm-lock.yaml", "yarn.lock"))
	if locked == "" && matches(`^(latest|next|\*|>[^<]*)$`, asked) {
		return math.MaxInt
	}
	major, _ := strconv.Atoi(cmp.Or(locked, find(`^[\s^~=>v]*(\d+)`, asked)))
	return major
}

// commands returns the ways in which the project runs the migrator, and whether it has that for PostgreSQL at all.
func (m migrator) commands(f *folder, p packageJSON) (commands []string, isUsed bool) {
	if !p.uses(m.program) {
		return nil, false
	}
	record, isUsed := "", p.uses("pg")
	if m.record != "" {
		record = f.uploaded().locate(m.record, 5, ".git", "node_modules")
		isUsed = forPostgres.MatchString(f.scan(record))
	}
	if !isUsed {
		return nil, false
	}
	isScripted := false
	for _, name := range slices.Sorted(maps.Keys(p.Scripts)) {
		line := p.script(name)
		command := strings.Join(strings.Fields(find(`(?:^|[\s&;/])(`+m.program+`\s(?:[^&;|]*\s)?`+m.verb+`(?:\s[^&;|]*)?)(?:$|[&;|])`, line)), " ")
		if command == "" || notForUsers.MatchString(name+" "+line) {
			continue
		}
		if isScripted = true; plainWords.MatchString(command) && !matches(`(^|[\s&;(])cd\s|--(filter|workspace|prefix)\b|\s-[wC]\s`, line) && !slices.Contains(commands, command) {
			commands = append(commands, command)
		}
	}
	if !isScripted && m.usual != "" && strings.HasPrefix(record, m.usual) {
		commands = []string{m.program + " " + m.verb}
	}
	return commands, true
}

// migratesBy reports whether a command, or any script that it may come to run, changes the schema.
func (p packageJSON) migratesBy(command string) bool {
	seen := map[string]bool{}
	for lines := []string{command}; len(lines) > 0; lines = lines[1:] {
		if changeSchema.MatchString(lines[0]) {
			return true
		}
		for _, word := range scriptWord.FindAllString(find(`\b(?:npm|pnpm|yarn|run-s|npm-run-all)\s(.*)`, lines[0]), -1) {
			if !seen[word] {
				seen[word], lines = true, append(lines, p.script("pre"+word), p.script(word), p.script("post"+word))
			}
		}
	}
	return false
}
